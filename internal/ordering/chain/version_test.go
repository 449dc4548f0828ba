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
