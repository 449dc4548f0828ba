package query

import (
	"maps"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxTotals limits the totals of one call. One asset cannot have more. An answer has at most one total above it.
const MaxTotals = math.MaxUint16 + 1

// Totals has sums of accounts. The key is the asset above the code.
type Totals map[uint32]*wire.Total

func (t Totals) getTotal(asset, code uint32) *wire.Total {
	key := asset<<16 | code
	if t[key] == nil {
		t[key] = &wire.Total{Asset: asset, Code: code}
	}
	return t[key]
}

// AddAll adds the totals of one answer.
func (t Totals) AddAll(totals []*wire.Total) {
	for _, added := range totals {
		sum := t.getTotal(added.GetAsset(), added.GetCode())
		sum.AccountCount += added.GetAccountCount()
		sum.Balance += added.GetBalance()
		sum.Overdrawn += added.GetOverdrawn()
		sum.SystemBalance += added.GetSystemBalance()
		sum.Held = min(sum.Held+added.GetHeld(), block.MaxAmount)
	}
}

// List returns the totals in ascending order of assets and codes.
func (t Totals) List() (totals []*wire.Total) {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		totals = append(totals, t[key])
	}
	return totals
}

// addAccounts adds created accounts of one asset.
func (t Totals) addAccounts(asset block.AssetID, balances []state.Balance) {
	// This direct-mapped cache spares most accounts the map.
	var recent [256]*wire.Total
	for _, balance := range balances {
		cached := &recent[uint8(balance.Code^balance.Code>>8)]
		if *cached == nil || (*cached).Code != uint32(balance.Code) {
			*cached = t.getTotal(uint32(asset), uint32(balance.Code))
		}
		sum := *cached
		sum.AccountCount++
		sum.Balance += uint64(max(balance.Net, 0))
		sum.Overdrawn += uint64(max(-balance.Net, 0))
		sum.Held = min(sum.Held+balance.Held, block.MaxAmount)
	}
}

// addSystemAccounts adds the system accounts from firstIndex, which have no debt and no hold.
func (t Totals) addSystemAccounts(firstIndex uint64, balances []state.Balance) {
	for position, balance := range balances {
		if balance.Net != 0 {
			sum := t.getTotal(uint32(block.GetIndexAsset(firstIndex+uint64(position))), 0)
			sum.Balance += uint64(balance.Net)
			sum.SystemBalance += uint64(balance.Net)
		}
	}
}

func (r *reader) sumTotals(query *wire.TotalsQuery) ([]*wire.Total, error) {
	incoming, err := r.sumIncoming(nil)
	if err != nil {
		return nil, err
	}
	payees, totals := slices.Sorted(maps.Keys(incoming)), make(Totals)
	isSelected := func(asset block.AssetID) bool {
		return (query.Asset == nil || query.GetAsset() == uint32(asset)) && len(totals) <= MaxTotals
	}
	// An escrow may be the first that the shard sees of an asset.
	for _, payee := range payees {
		if block.IsSystemIndex(payee) && isSelected(block.GetIndexAsset(payee)) {
			totals.addSystemAccounts(payee, []state.Balance{{Net: int64(incoming[payee])}})
		}
	}
	err = r.view.Store.VisitBalancesAt(r.number, isSelected, func(firstIndex uint64, balances []state.Balance) {
		if block.IsSystemIndex(firstIndex) {
			totals.addSystemAccounts(firstIndex, balances)
			return
		}
		position, _ := slices.BinarySearch(payees, firstIndex)
		for ; position < len(payees) && payees[position]-firstIndex < uint64(len(balances)); position++ {
			balances[payees[position]-firstIndex].Net += int64(incoming[payees[position]])
		}
		totals.addAccounts(block.GetIndexAsset(firstIndex), balances)
	})
	return totals.List()[:min(len(totals), MaxTotals+1)], err
}
