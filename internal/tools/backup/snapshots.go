package backup

import (
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// VerifySnapshots reads back every snapshot that leads to head, newest first. The older ones still have the only copy
// of their blocks' index tables, and the states from which old balances are read.
func VerifySnapshots(ctx context.Context, head *location.Head, report ProgressFunc) error {
	genesis, err := head.ReadGenesis(ctx)
	if err != nil {
		return err
	}
	chainID, isVerified := chain.ComputeChainID(genesis), map[string]bool{"": true}
	for _, name := range []string{head.PendingSnapshot, head.Snapshot} {
		for !isVerified[name] {
			snapshot, err := head.ReadSnapshot(ctx, name)
			if err == nil {
				err = verifySnapshot(ctx, head, chainID, snapshot)
			}
			if err != nil {
				return fmt.Errorf("verify %s: %w", name, err)
			}
			report("Verified the snapshots of", head.Height-block.Height(snapshot.GetHeight()), head.Height)
			isVerified[name], name = true, snapshot.GetPrevious()
		}
	}
	_, err = head.ReadChainState(ctx, head.ChainState) // The next writer starts from it.
	return err
}

// verifySnapshot reads the objects that snapshot adds to the previous one.
func verifySnapshot(ctx context.Context, head *location.Head, chainID block.Hash, snapshot *wire.HistorySnapshot) error {
	var previous *wire.HistorySnapshot
	var err error
	if name := snapshot.GetPrevious(); name != "" {
		if previous, err = head.ReadSnapshot(ctx, name); err != nil {
			return err
		}
	}
	if err := verifyShards(ctx, head, chainID, snapshot, previous); err != nil {
		return err
	}
	_, err = head.ReadChainState(ctx, snapshot.GetChainState())
	return err
}

// verifyShards reads the shards' objects that snapshot adds to previous, which may be nil.
func verifyShards(ctx context.Context, head *location.Head, chainID block.Hash, snapshot, previous *wire.HistorySnapshot) error {
	reader := head.NewReader()
	for shard, next := range snapshot.GetShards() {
		if err := store.VerifySnapshot(ctx, reader, chainID, next, location.GetShardSnapshot(previous, shard)); err != nil {
			return err
		}
	}
	return nil
}
