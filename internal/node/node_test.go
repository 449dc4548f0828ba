package node

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestEveryConfigOfAnUpdateIsRecordedInOrder(t *testing.T) {
	var versions []uint64
	n := &Node{options: Options{RecordConfig: func(config *wire.Config) { versions = append(versions, config.GetVersion()) }}}
	// The first update has no event, like a snapshot.
	n.recordConfigs(client.Update{View: &chain.View{Config: &wire.Config{Version: 4}}})
	last := &wire.Config{Version: 6}
	n.recordConfigs(client.Update{View: &chain.View{Config: last}, Events: []chain.Event{{Config: &wire.Config{Version: 5}}, {}, {Config: last}}})
	if expected := []uint64{4, 5, 6}; !slices.Equal(slices.Compact(versions), expected) {
		t.Errorf("the recorded versions are %v, expected %v", versions, expected)
	}
}
