package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// checkNamedAccounts returns ResultAssetMismatch if a payee of the operation has another asset than its payer. No leader admits an
// operation for which FindSystemAccount finds one.
func (s *State) checkNamedAccounts(operation *block.Operation, resolved *block.Resolved) (block.Result, error) {
	if _, id := operation.FindSystemAccount(s.shardCount); id != 0 {
		return 0, fmt.Errorf("account %d is a system account, which no %s may name", id, operation.Kind)
	}
	resolved.ForeignPayee = operation.FindForeignPayee(s.shardCount)
	if resolved.ForeignPayee != 0 {
		return block.ResultAssetMismatch, nil
	}
	return block.ResultOK, nil
}

// getDebtLimit returns the most that the shard's accounts of asset may owe together.
func (s *State) getDebtLimit(asset block.AssetID) uint64 {
	if asset == block.GenesisAsset {
		return s.settings.DebtLimit
	}
	return block.ComputeDebtLimit(0, s.shardCount)
}

// appendAccount adds an account of the running generation to the range of asset, unless that is full.
func (s *State) appendAccount(asset block.AssetID) (index uint64, result block.Result, _ error) {
	count, generations := &s.accountCount, &s.ranges
	if asset != block.GenesisAsset {
		s.addUpperRanges(int(asset))
		count, generations = &s.upperRanges[asset].accountCount, &s.upperRanges[asset].generations
	}
	position := *count
	switch last := generations.getGeneration(position); {
	case s.generation < last || s.generation > block.GetMaxGeneration(s.shardCount):
		return 0, 0, fmt.Errorf("generation %d cannot create an account after generation %d", s.generation, last)
	case position == asset.GetMaxAccountCount():
		return 0, block.ResultAccountRangeFull, nil
	}
	*count, *generations = position+1, generations.addAccount(position, s.generation)
	return asset.GetFirstIndex() + position, block.ResultOK, nil
}
