package location_test

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestReclaimForgetsTheRestoredClusterConfiguration(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 4)
	requireNoError(t, upload(t, objects, chain, 4))
	head, err := openHead(t, objects).Amend(t.Context(), func(next *location.Manifest) {
		next.Owner, next.Settings.ConfigVersion, next.PendingSnapshot = new(block.Generation(7)), 20, "snapshots/restored"
	})
	requireNoError(t, err)
	head, err = head.Reclaim(t.Context(), location.Cluster{
		ChainID: chain.ChainID.String(), Height: chain.Height(),
		ReadChainHash: func(height block.Height) (string, error) { return chain.GetChainHash(height).String(), nil },
	})
	if requireNoError(t, err); head.Settings.ConfigVersion != 0 || head.PendingSnapshot != "" {
		t.Errorf("the manifest keeps config version %d and the pending snapshot %q, expected neither", head.Settings.ConfigVersion, head.PendingSnapshot)
	}
}
