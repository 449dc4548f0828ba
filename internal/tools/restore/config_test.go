package restore

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestRestoreKeepsTheFirstHeightOfVersion4(t *testing.T) {
	for restoredHeight, expected := range map[block.Height]uint64{3: 4, 6: 7, 20: 7} {
		r := &restorer{
			Options: Options{Head: new(location.Head)}, genesis: &wire.Genesis{Config: new(wire.Config)},
			state: chain.NewState(&wire.Genesis{Config: &wire.Config{FirstVersion4Height: 7}}),
		}
		r.state.Height = restoredHeight
		r.startGeneration(1)
		if actual := r.state.Config.GetFirstVersion4Height(); actual != expected {
			t.Errorf("first_version4_height is %d at height %d, expected %d", actual, restoredHeight, expected)
		}
	}
}
