package chain

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// GetAssetTotals returns the totals of asset at the shard's tip.
func (s *ShardStatus) GetAssetTotals(asset block.AssetID) block.AssetTotals {
	if asset == block.GenesisAsset {
		return block.AssetTotals{AccountCount: s.AccountCount, Money: s.TotalMoney, Debt: s.TotalDebt}
	}
	return s.assets.Get(asset)
}

// ListAssets returns the totals of every asset at the shard's tip.
func (s *ShardStatus) ListAssets() block.ShardAssets {
	return append(block.ShardAssets{s.GetAssetTotals(block.GenesisAsset)}, s.assets[min(1, len(s.assets)):]...)
}

// CountAccounts returns the number of created accounts of all assets.
func (s *ShardStatus) CountAccounts() uint64 { return s.AccountCount + s.assets.CountAccounts() }

// assetAmounts has an amount of each asset. Only a use of another asset than block.GenesisAsset allocates.
type assetAmounts struct {
	genesis uint64
	// others is indexed by asset.
	others []uint64
}

// getAmount returns a pointer that is valid until the next call.
func (a *assetAmounts) getAmount(asset block.AssetID) *uint64 {
	if asset == block.GenesisAsset {
		return &a.genesis
	}
	if int(asset) >= len(a.others) {
		a.others = slices.Grow(a.others, int(asset)+1-len(a.others))[:asset+1]
	}
	return &a.others[asset]
}

func (a *assetAmounts) addAll(other *assetAmounts) {
	a.genesis += other.genesis
	for asset, amount := range other.others {
		*a.getAmount(block.AssetID(asset)) += amount
	}
}

// checkAccountCounts checks the totals after a block against those before it.
func checkAccountCounts(header *block.Header, before, after block.ShardAssets) error {
	var createdCount uint64
	for asset, totals := range after {
		previous := before.Get(block.AssetID(asset)).AccountCount
		if totals.AccountCount < previous || totals.AccountCount-previous > uint64(header.Weight)-createdCount {
			return fmt.Errorf("%w: account count of asset %d changes from %d to %d in a block of weight %d",
				ErrInvalid, asset, previous, totals.AccountCount, header.Weight)
		}
		createdCount += totals.AccountCount - previous
	}
	if err := header.Closures.CheckIndexes(after); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// checkConservation requires that each asset's money changes by exactly the block's consumed credits, less its outbox, plus
// the change of its debt. It modifies consumed.
func (s *State) checkConservation(candidate *block.RunBlock, before, after block.ShardAssets, consumed *assetAmounts) error {
	money := consumed
	for asset, totals := range after {
		if err := s.checkDebt(block.AssetID(asset), totals.Debt); err != nil {
			return err
		}
		// All of an asset's money in shards and inboxes sums to its supply plus its debts, so this cannot overflow.
		*money.getAmount(block.AssetID(asset)) += before.Get(block.AssetID(asset)).Money + totals.Debt
	}
	if err := s.subtractOutbox(candidate, money); err != nil {
		return err
	}
	for asset := range block.AssetID(max(len(money.others), 1)) {
		sum, previousDebt, actual := *money.getAmount(asset), before.Get(asset).Debt, after.Get(asset).Money
		if sum < previousDebt || actual != sum-previousDebt {
			return fmt.Errorf("%w: total money of asset %d is %d, expected %d", ErrInvalid, asset, actual, int64(sum-previousDebt))
		}
	}
	return nil
}
