package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// lostLocationTimeout limits the check of a location that the operator has declared lost.
const lostLocationTimeout = 2 * time.Second

// startAfterLoss gives the location of empty a first manifest, in which all that the nodes may have deleted is lost.
func (s *BackupService) startAfterLoss(ctx context.Context, config *wire.Config, empty *location.Head) (*location.Head, error) {
	if s.hasVerifiedSnapshot(ctx, config.GetHistory()) {
		return nil, fmt.Errorf("%s still has its newest snapshot, so its history is not lost: copy its objects to %s, or run 'pollard backup --repair' on it",
			config.GetHistory().GetLocation(), empty.Objects())
	}
	lost := location.LostHistory{Origin: location.OriginSource{Genesis: s.Genesis, LoadState: s.LoadGenesis, ReadReferences: s.ReadReferences}}
	var err error
	if lost.ChainState, err = s.fetchChainState(ctx); err != nil {
		return nil, err
	}
	// The orderers keep the record at the cold height, and the configuration has the hash before it.
	height := block.Height(config.GetArchivedHeight())
	records, err := rpc.Await(ctx, func(done func([]client.ChainRecord, error)) { s.ListEntries(height, 1, true, done) })
	if len(records) != 1 {
		return nil, cmp.Or(err, client.ErrUnavailable)
	}
	lost.Entry, lost.Proof = records[0].Entry, records[0].Proof
	if height == chain.GetColdHeight(config) {
		lost.ParentHash = block.Hash(config.GetHistory().GetColdParentHash()).String()
	} else if lost.ParentHash, err = s.readChainHash(ctx, &lost.ChainState.View, height-1); err != nil {
		return nil, err
	}
	return empty.StartAfterLoss(ctx, lost)
}

// hasVerifiedSnapshot reports whether the location of history, which may be nil, now returns its verified manifest and snapshot.
func (s *BackupService) hasVerifiedSnapshot(ctx context.Context, history *wire.HistoryConfig) bool {
	if history.GetSnapshot() == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lostLocationTimeout)
	defer cancel()
	objects, err := s.OpenLocation(history.GetLocation())
	if err != nil {
		return false
	}
	head, err := location.OpenManifest(ctx, objects, history.GetVerifiedManifest())
	if err == nil {
		_, err = head.ReadSnapshot(ctx, history.GetSnapshot().GetName())
	}
	return err == nil
}
