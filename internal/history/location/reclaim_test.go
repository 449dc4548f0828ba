package location_test

import (
	"errors"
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
	cluster := location.Cluster{
		ChainID: chain.ChainID.String(), Height: chain.Height(),
		ReadChainHash: func(height block.Height) (string, error) { return chain.GetChainHash(height).String(), nil },
	}
	refusal := errors.New("injected refusal")
	if _, err = head.Reclaim(t.Context(), cluster, func(*location.Head) error { return refusal }); !errors.Is(err, refusal) || openHead(t, objects).Number != head.Number {
		t.Fatalf("a refused reclaim has the error %v at manifest %d, expected the refusal at manifest %d", err, openHead(t, objects).Number, head.Number)
	}
	head, err = head.Reclaim(t.Context(), cluster, func(*location.Head) error { return nil })
	if requireNoError(t, err); head.Settings.ConfigVersion != 0 || head.PendingSnapshot != "" {
		t.Errorf("the manifest keeps config version %d and the pending snapshot %q, expected neither", head.Settings.ConfigVersion, head.PendingSnapshot)
	}
}
