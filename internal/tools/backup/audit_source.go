package backup

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/audit"
)

type archivedSource struct {
	audit.Source
	height block.Height
	reader *location.Reader
}

// WrapSource returns a source that reads blocks from head as far as it reaches, and all else from cluster.
func WrapSource(head *location.Head, cluster audit.Source) audit.Source {
	return archivedSource{Source: cluster, height: head.Height, reader: head.NewReader()}
}

func (s archivedSource) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	if first := block.Height(fromHeight); first <= s.height {
		return s.reader.ListBlocks(ctx, first, first+block.Height(limit)-1)
	}
	return s.Source.ListRawBlocks(ctx, fromHeight, limit)
}

// FindAuditBase returns nil if head has every block, and otherwise the oldest snapshot above its lost ranges that has all states.
func FindAuditBase(ctx context.Context, head *location.Head) (*audit.Base, error) {
	if len(head.LostRanges) == 0 {
		return nil, nil
	}
	var base *wire.HistorySnapshot
	for name := head.Snapshot; name != ""; {
		snapshot, err := head.ReadSnapshot(ctx, name)
		if err != nil {
			return nil, err
		}
		if block.Height(snapshot.GetHeight()) < head.GetLastLostHeight() {
			break
		}
		if !location.IsIncomplete(snapshot) {
			base = snapshot
		}
		name = snapshot.GetPrevious()
	}
	if base == nil {
		return nil, head.CheckRestorable(ctx)
	}
	chainState, err := head.ReadChainState(ctx, base.GetChainState())
	if err != nil {
		return nil, err
	}
	result, reader := &audit.Base{EndHeight: block.Height(location.GetEndHeight(base))}, head.NewReader()
	result.ReadShard = func(ctx context.Context, shard block.ShardID) (*state.State, block.Entry, error) {
		if exported := base.GetShards()[shard]; exported.GetNumber() > 0 {
			return store.ReadSnapshotState(ctx, reader, chainState.ChainID, exported)
		}
		return nil, block.Entry{}, nil
	}
	result.Chain, err = chain.DecodeSnapshot(chainState.Encode())
	return result, err
}
