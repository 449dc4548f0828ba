package restore

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestRestoreKeepsTheFirstHeightOfVersion4(t *testing.T) {
	r := &restorer{
		Options: Options{Head: new(location.Head)}, genesis: &wire.Genesis{Config: new(wire.Config)},
		state: chain.NewState(&wire.Genesis{Config: &wire.Config{FirstVersion4Height: 7}}),
	}
	r.startGeneration(1)
	if actual := r.state.Config.GetFirstVersion4Height(); actual != 7 {
		t.Errorf("first_version4_height is %d, expected 7", actual)
	}
}
