package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestBlockLossKeepsTheMoneyAndTheAccountsAndEndsTheEpoch(t *testing.T) {
	c := newTestChain(t)
	tip, inFlight, root := c.state.Shards[0], newRun(c.buildBlock(0, nil, 2)), block.Hash{7}
	newLoss := func(lastNumber block.Number, totals block.AssetTotals) *wire.Command {
		loss := block.Loss{FirstNumber: 2, FirstHeight: 2, FirstAssets: block.ShardAssets{{AccountCount: tip.AccountCount - 1}}}
		return c.newChange(func(config *wire.Config) {
			RecordBlockLoss(config, &block.Body{Number: lastNumber, Substitute: &block.Substitute{Loss: loss, Root: root, Assets: block.ShardAssets{totals}}})
		})
	}
	totals := block.AssetTotals{AccountCount: tip.AccountCount, Money: tip.TotalMoney + 5, Debt: 5}
	c.setActiveVersion(version.V4)
	c.expectRefusal("version 4", newLoss(tip.Number, totals), ErrInvalid)
	c.setActiveVersion(version.V5)
	c.expectRefusal("earlier tip", newLoss(tip.Number-1, totals), ErrConflict)
	c.expectRefusal("new money", newLoss(tip.Number, block.AssetTotals{AccountCount: tip.AccountCount, Money: totals.Money}), ErrInvalid)
	c.expectRefusal("fewer accounts", newLoss(tip.Number, block.AssetTotals{AccountCount: tip.AccountCount - 1, Money: tip.TotalMoney}), ErrInvalid)
	c.expectEvents(newLoss(tip.Number, totals), 1)
	if actual := c.state.Shards[0]; actual.Root != root || actual.Hash != tip.Hash || actual.GetAssetTotals(block.GenesisAsset) != totals || !IsSuspended(c.state.Config, 0) {
		t.Fatalf("the shard is %+v, expected it to be suspended with the same tip, root %s and the totals %+v", actual, root, totals)
	}
	c.expectRefusal("block of the ended epoch", inFlight, ErrConflict)
	c.expectRefusal("repetition", newLoss(tip.Number, totals), ErrConflict)
	c.expectRefusal("removal", c.newChange(func(config *wire.Config) { config.BlockLosses = nil }), ErrInvalid)

	// The record stays in the configuration, and must end no later epoch.
	c.expectEvents(newClaim(0, uint64(c.state.Shards[0].Epoch), "node-2", 2), 1)
	epoch := c.state.Shards[0].Epoch
	c.expectEvents(c.newChange(func(config *wire.Config) { config.SuspendedShards = nil }), 1)
	if c.state.Shards[0].Epoch != epoch {
		t.Errorf("the reopening has started epoch %d, expected %d to continue", c.state.Shards[0].Epoch, epoch)
	}
}
