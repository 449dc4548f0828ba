package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// installNewestSnapshot starts the stores and state from the newest intact snapshot within Height. It leaves
// r.snapshot nil if there is none.
func (r *restorer) installNewestSnapshot(ctx context.Context) error {
	for name := r.Head.Snapshot; name != ""; {
		snapshot, err := r.Head.ReadSnapshot(ctx, name)
		// An incomplete snapshot may lack the orderers' state.
		if err == nil && snapshot.GetChainState() != "" && location.GetEndHeight(snapshot) <= uint64(r.Height) {
			if err = r.installSnapshot(ctx, snapshot); r.snapshot != nil {
				return nil
			}
		}
		if location.IsUnreadable(err) || errors.Is(err, store.ErrInvalidSnapshot) {
			r.Warn(fmt.Sprintf("Starting from an earlier snapshot, or else from the genesis: %v", err))
			err = r.clearWorkDirectory()
		}
		if err != nil {
			return err
		}
		name = snapshot.GetPrevious()
	}
	return nil
}

// installSnapshot sets r.snapshot, unless it fails or the location lacks blocks that snapshot would make cold.
func (r *restorer) installSnapshot(ctx context.Context, snapshot *wire.HistorySnapshot) error {
	chainState, err := r.Head.ReadChainState(ctx, snapshot.GetChainState())
	if err != nil {
		return err
	}
	if isIntact, err := r.checkColdBlocks(ctx, snapshot, chainState.Config); !isIntact {
		return err
	}
	if r.coldRecord, r.coldParentHash, err = r.Head.ReadRecord(ctx, block.Height(snapshot.GetHeight())); err != nil {
		if last := block.Height(location.GetEndHeight(snapshot)); location.IsUnreadable(err) && r.coldDamage == nil {
			r.coldDamage = &coldDamage{intactHeight: last, snapshotHeight: last}
		}
		return err
	}
	err = r.runForShards(ctx, func(shard block.ShardID) error {
		return r.installShard(ctx, shard, snapshot.GetShards()[shard])
	})
	if last := block.Height(location.GetEndHeight(snapshot)); errors.Is(err, store.ErrInvalidSnapshot) && location.IsIncomplete(snapshot) &&
		r.coldDamage == nil && !r.DiscardLostHistory {
		r.coldDamage = &coldDamage{intactHeight: last, snapshotHeight: last, isIndexLost: true}
	}
	if err == nil {
		r.state, r.snapshot = chainState, snapshot
	}
	return err
}

func (r *restorer) installShard(ctx context.Context, shard block.ShardID, snapshot *wire.ShardSnapshot) error {
	err := store.InstallSnapshot(ctx, r.newStoreOptions(shard), snapshot)
	if !errors.Is(err, store.ErrInvalidSnapshot) || !snapshot.GetIsIncomplete() || !r.DiscardLostHistory {
		return err
	}
	if err := store.InstallState(ctx, r.newStoreOptions(shard), snapshot); err != nil {
		return err
	}
	lostIDTime, readErr := store.FindLostIDTime(ctx, r.newStoreOptions(shard), snapshot)
	if readErr != nil {
		return readErr
	}
	r.Warn(fmt.Sprintf("Shard %d %s%s (%v)", shard, lostIndexConsequence, describeLostIDTime(lostIDTime, time.Now()), err))
	return nil
}

// continueHistory makes the new cluster use the location, from the manifest verifiedNumber. All that its snapshot covers is cold from the start.
func (r *restorer) continueHistory(verifiedNumber uint64) {
	head, config := r.Head, r.genesis.GetConfig()
	history := &wire.HistoryConfig{Location: head.Objects().String(), RetentionMicros: uint64(cmp.Or(r.settings.LocalRetention, head.Settings.LocalRetention).Microseconds())}
	config.History = history
	if r.snapshot == nil {
		return
	}
	history.VerifiedManifest, history.VerifiedHeight, history.Snapshot = verifiedNumber, uint64(r.Height), r.snapshot
	history.VerifiedChainHash, history.LostRanges = r.state.ChainHash.String(), head.ListLostRanges()
	if r.Height > head.Height { // The new cluster uploads the blocks that only data directories had.
		history.VerifiedHeight, history.VerifiedChainHash = uint64(head.Height), head.ChainHash
	}
	history.ColdHeight, history.ColdTimestamp, history.ColdParentHash = r.snapshot.GetHeight(), r.snapshot.GetTimestamp(), r.coldParentHash[:]
	// Each store starts after its own part of the snapshot, which may end above the cold height.
	config.ArchiveLocation, config.ArchivedHeight = history.GetLocation(), location.GetEndHeight(r.snapshot)
}
