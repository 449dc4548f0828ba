package audit

import (
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// exportChecker checks that an export has each created account once, and that each asset's balances less its debts sum to its
// supply. Only an empty system account can therefore be missing.
type exportChecker struct {
	expected *deliveryChecker
	height   uint64
	// counts has the number of created accounts so far, by shard and asset.
	counts [][block.MaxAssetCount]uint64
	// sums has no account counts.
	sums [block.MaxAssetCount]block.AssetTotals
	// codes has the code of each asset so far. No block has the codes, so the audit only requires one for each asset.
	codes                                        [block.MaxAssetCount]*string
	lastSystemAccount                            block.AccountID
	visitedCount, totalCount, systemAccountCount uint64
}

func newExportChecker(expected *deliveryChecker, height uint64) *exportChecker {
	c := &exportChecker{expected: expected, height: height, counts: make([][block.MaxAssetCount]uint64, len(expected.shards))}
	for _, assets := range expected.shards {
		c.totalCount += assets.CountAccounts()
	}
	return c
}

func (c *exportChecker) addAccount(account *client.Account) error {
	id, shardCount := block.AccountID(account.ID), len(c.counts)
	shard, index, asset := id.Shard(shardCount), id.Index(shardCount), id.Asset(shardCount)
	switch {
	case id.IsSystem(shardCount) && id > c.lastSystemAccount && c.height > 0:
		c.lastSystemAccount = id
		c.systemAccountCount++
	case index == asset.GetFirstIndex()+c.counts[shard][asset] && c.expected.shards[shard].HasIndex(index):
		c.counts[shard][asset]++
		c.visitedCount++
	default:
		return fmt.Errorf("the export at height %d has account %d out of sequence", c.height, id)
	}
	if err := c.checkCode(asset, account); err != nil {
		return err
	}
	sum := &c.sums[asset]
	if account.Balance > block.MaxAmount-sum.Money || account.Overdrawn > block.MaxAmount-sum.Debt {
		return fmt.Errorf("the balances at height %d overflow at account %d", c.height, id)
	}
	sum.Money, sum.Debt = sum.Money+account.Balance, sum.Debt+account.Overdrawn
	return nil
}

func (c *exportChecker) checkCode(asset block.AssetID, account *client.Account) error {
	if code := c.codes[asset]; code != nil && *code == account.Asset {
		return nil
	}
	for other, code := range c.codes {
		if code != nil && (block.AssetID(other) == asset || *code == account.Asset) {
			return fmt.Errorf("account %d of asset %d is served with the code %q, but asset %d has the code %q", account.ID, asset, account.Asset, other, *code)
		}
	}
	c.codes[asset] = new(account.Asset)
	return nil
}

func (c *exportChecker) checkTotals() error {
	for asset, sum := range c.sums {
		if supply := min(c.expected.supplies[asset], block.MaxAmount); c.visitedCount != c.totalCount || sum.Money != supply+sum.Debt {
			return fmt.Errorf("the export at height %d has %d of %d accounts, with %d less %d of debt, expected the supply of %d, in asset %d",
				c.height, c.visitedCount, c.totalCount, sum.Money, sum.Debt, supply, asset)
		}
	}
	return nil
}
