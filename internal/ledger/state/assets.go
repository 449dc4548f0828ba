package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// checkNamedAccounts returns ResultAssetMismatch if a payee of the operation has another asset than its payer. No leader admits an
// operation that names a system account, since HasAccount is false for those.
func (s *State) checkNamedAccounts(operation *block.Operation) (result block.Result, err error) {
	asset := operation.From.Asset(s.shardCount)
	checkAccount := func(id block.AccountID) {
		if id.IsSystem(s.shardCount) {
			err = fmt.Errorf("account %d is a system account, which no %s may name", id, operation.Kind)
		} else if id != 0 && id.Asset(s.shardCount) != asset {
			result = block.ResultAssetMismatch
		}
	}
	checkAccount(operation.From)
	checkAccount(operation.To)
	for _, leg := range operation.GetDetails().Legs {
		checkAccount(leg.To)
	}
	return result, err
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
