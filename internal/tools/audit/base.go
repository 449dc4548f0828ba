package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// Base is a snapshot above lost blocks, from which an audit starts. The audit ties it to the later blocks by their hashes and
// roots, and checks that it sums to the supply. How it came about is the cluster's word.
type Base struct {
	// Chain has every inbox.
	Chain *chain.Snapshot
	// EndHeight is the newest block of any shard's state.
	EndHeight block.Height
	// ReadShard returns a shard's state and its newest block, which is at or after that of Chain, or no state for the genesis.
	ReadShard func(context.Context, block.ShardID) (*state.State, block.Entry, error)
}

// startFromBase replaces the genesis in the checkers that span shards.
func (a *auditor) startFromBase() error {
	view := a.base.Chain.View
	if a.height < uint64(a.base.EndHeight) {
		return fmt.Errorf("blocks are lost, so the first height that can be audited is %d, and not %d", a.base.EndHeight, a.height)
	}
	a.chain = chainChecker{height: view.Height, timestamp: view.Timestamp, hash: view.ChainHash, policy: view.Config}
	for shard := range view.Shards {
		status := &view.Shards[shard]
		a.delivery.shards[shard], a.delivery.inboxes[shard] = status.ListAssets(), slices.Clone(a.base.Chain.Inboxes[block.ShardID(shard)])
		a.delivery.sentCreditCount += status.InboxEnd
		a.delivery.consumedCreditCount += status.InboxCursor
		for asset, totals := range a.delivery.shards[shard] {
			a.rejections.accountCounts[shard][asset] = append(a.rejections.accountCounts[shard][asset], accountCount{view.Height, totals.AccountCount})
		}
	}
	for account, amount := range a.delivery.sumIncoming() {
		a.delivery.incomingMoney[account.Asset(len(view.Shards))] += amount
	}
	return nil
}

// loadBaseShard returns nil for a shard that starts from its genesis.
func (a *auditor) loadBaseShard(ctx context.Context, shard block.ShardID) (*shardAuditor, error) {
	if a.base == nil {
		return nil, nil
	}
	shardState, entry, err := a.base.ReadShard(ctx, shard)
	status, header := &a.base.Chain.View.Shards[shard], &entry.Header
	switch {
	case err != nil:
		return nil, err
	case header.Number < status.Number || header.Number == status.Number && header.Number > 0 && header.Hash() != status.Hash:
		return nil, fmt.Errorf("the snapshot of shard %d has block %d, which is not or does not follow block %d of the chain", shard, header.Number, status.Number)
	case shardState == nil:
		return nil, nil
	}
	builder := state.NewBuilder(shardState, a.chainID, 0, header.Number, header.Hash())
	// The chain has a substitute's root. executeBlock checks that of a later one.
	expected := header.NewRoot
	if header.Number == status.Number {
		expected = status.Root
	}
	if builder.Root() != expected && (header.Number == status.Number || shardState.GetLostHeight() == 0) {
		return nil, fmt.Errorf("the snapshot of shard %d has root %s, expected %s", shard, builder.Root(), expected)
	}
	return &shardAuditor{builder: builder, facts: a.facts, baseNumber: header.Number, baseHash: header.Hash()}, nil
}

// executeBlock re-executes the block. One that the base's state includes is only decoded.
func (s *shardAuditor) executeBlock(ordered *orderedBlock) (*block.Body, block.Outbox, error) {
	header, encoded := &ordered.entry.Header, ordered.raw.GetBody()
	if header.Number > s.baseNumber {
		replayed, err := s.replayBody(header, encoded)
		if err != nil {
			return nil, nil, err
		}
		return replayed.Body, replayed.Outbox, nil
	}
	if block.HashBody(encoded) != header.BodyHash || header.Number == s.baseNumber && header.Hash() != s.baseHash {
		return nil, nil, fmt.Errorf("block %d of shard %d does not match its body or the snapshot", header.Number, header.Shard)
	}
	body, err := block.DecodeBody(encoded)
	if err != nil {
		return nil, nil, err
	}
	if root := body.GetEffectiveHeader(header).NewRoot; header.Number == s.baseNumber && root != s.builder.Root() {
		return nil, nil, fmt.Errorf("the snapshot of shard %d has root %s, expected %s", header.Shard, s.builder.Root(), root)
	}
	outbox, err := state.BuildOutbox(body, s.builder.State().ShardCount())
	return body, outbox, err
}
