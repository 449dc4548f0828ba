package store

import (
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// balanceWindowAccounts is the number of accounts for which VisitBalancesAt scans the later history at a time.
const balanceWindowAccounts = 1 << 18

var balanceWindowPool = sync.Pool{New: func() any { return new([balanceWindowAccounts]state.Balance) }}

// VisitBalancesAt calls visit with consecutive accounts of one asset as they were after block number, until it has passed every
// account of each selected asset. An asset's system accounts get a call of their own. visit may modify balances, and must not keep it.
func (s *Store) VisitBalancesAt(number block.Number, isSelected func(block.AssetID) bool, visit func(firstIndex uint64, balances []state.Balance)) error {
	var assetCount int
	if err := s.readState(number, func(current *state.State) { assetCount = len(current.ListAssets()) }); err != nil {
		return err
	}
	window := balanceWindowPool.Get().(*[balanceWindowAccounts]state.Balance)
	defer balanceWindowPool.Put(window)
	return s.visitLaterState(number, func(later laterState) error {
		visitRange := func(firstIndex, count uint64) error {
			for end := firstIndex + count; firstIndex < end; firstIndex += balanceWindowAccounts {
				balances := window[:min(end-firstIndex, balanceWindowAccounts)]
				if err := readAccountRange(later, firstIndex, balances, (*state.State).ReadBalances, (*state.Account).GetBalance); err != nil {
					return err
				}
				visit(firstIndex, balances)
			}
			return nil
		}
		for asset := range block.AssetID(assetCount) {
			if !isSelected(asset) {
				continue
			}
			count, err := s.CountAccountsAt(asset, number)
			if err == nil {
				err = visitRange(asset.GetFirstIndex(), count)
			}
			if err == nil {
				err = visitRange(asset.GetOverflowIndex(), block.SystemAccountsPerAsset)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
