package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestNewestClusterVersionSelectsTheNewestBlockFormat(t *testing.T) {
	if format := GetBlockFormat(&wire.Config{ActiveVersion: version.Max}); format != block.NewestFormat {
		t.Errorf("cluster version %d has block format %s, expected %s: raise both together", version.Max, format, block.NewestFormat)
	}
}

func TestActivationOfVersion4RecordsTheNextHeight(t *testing.T) {
	chain := newTestChain(t)
	chain.state.Config.ActiveVersion, chain.follower.Config.ActiveVersion = 0, 0
	expected := uint64(chain.state.Height) + 2 // One block precedes the activation.
	for range 2 {
		chain.expectEvents(newRun(chain.buildBlock(0, nil, 5)), 1)
		chain.expectEvents(chain.buildConfigChange(func(c *wire.Config) { c.ActiveVersion = version.V4 }), 1)
		if actual := chain.state.Config.GetFirstVersion4Height(); actual != expected {
			t.Errorf("first_version4_height is %d at height %d, expected %d", actual, chain.state.Height, expected)
		}
	}
}
