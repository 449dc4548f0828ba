package audit

import (
	"fmt"
	"sort"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// rejectionChecker checks, in global order, what leaders have recorded in rejections and shortfalls, and execution cannot check.
type rejectionChecker struct {
	// accountCounts has each shard's count of each asset at the genesis, and after each block that changed it. It is thus smaller than
	// the state.
	accountCounts [][block.MaxAssetCount][]accountCount
	// isAccountID reports whether an account has this ID at the height of the block that is checked, or at a later one.
	isAccountID func(block.AccountID) bool
}

type accountCount struct {
	height block.Height
	count  uint64
}

func newRejectionChecker(genesis *wire.Genesis, isAccountID func(block.AccountID) bool) *rejectionChecker {
	c := &rejectionChecker{isAccountID: isAccountID}
	for _, shard := range genesis.GetShards() {
		c.accountCounts = append(c.accountCounts, [block.MaxAssetCount][]accountCount{{{count: shard.GetAccountCount()}}})
	}
	return c
}

func (c *rejectionChecker) checkBlock(ordered *orderedBlock) error {
	for _, rejected := range ordered.rejections {
		resolved := &rejected.GetDetails().Resolved
		asOfHeight, isRecorded := resolved.AsOfHeight.Get()
		switch payee := resolved.UnknownPayee; {
		case isRecorded && asOfHeight >= ordered.entry.Height:
			return fmt.Errorf("operation %s from %d is rejected as of height %d, which is not below its block's", rejected.ID, rejected.From, asOfHeight)
		case !isRecorded && rejected.Result == block.ResultOK:
			return fmt.Errorf("operation %s from %d has a shortfall without a height", rejected.ID, rejected.From)
		case payee != 0 && (!isRecorded || c.hasAccountAt(payee, asOfHeight)):
			return fmt.Errorf("operation %s from %d is rejected for the unknown payee %d, without a height that lacks that account", rejected.ID, rejected.From, payee)
		}
	}
	header := &ordered.entry.Header
	header.VisitAssets(func(asset block.AssetID, totals block.AssetTotals) {
		if counts := c.accountCounts[header.Shard][asset]; len(counts) == 0 || counts[len(counts)-1].count != totals.AccountCount {
			c.accountCounts[header.Shard][asset] = append(counts, accountCount{ordered.entry.Height, totals.AccountCount})
		}
	})
	return nil
}

func (c *rejectionChecker) hasAccountAt(id block.AccountID, height block.Height) bool {
	shardCount := len(c.accountCounts)
	counts := c.accountCounts[id.Shard(shardCount)][id.Asset(shardCount)]
	next := sort.Search(len(counts), func(index int) bool { return counts[index].height > height })
	return next > 0 && block.AssetTotals{AccountCount: counts[next-1].count}.HasIndex(id.Index(shardCount)) && c.isAccountID(id)
}
