package convert

import (
	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// BuildAccount returns the public form of an existing account.
func BuildAccount(result query.AccountResult, assets chain.Assets, shardCount int) *pollardv1.Account {
	account := &pollardv1.Account{
		Asset: assets.Get(result.ID.Asset(shardCount)).GetCode(),
		Id:    uint64(result.ID), Balance: result.Balance, Incoming: result.Incoming, Held: result.Held, PendingOverflow: result.Excess,
		Available: result.GetAvailableWithout(result.Excess), Frozen: result.IsFrozen(), Treasury: result.Treasury, Closed: result.Closed,
		Overdrawn: result.Overdrawn, OverdraftLimit: result.OverdraftLimit, Code: uint32(result.Code), FreezeCauses: result.FreezeCauses.ListCauses(),
	}
	if !result.IsShort() {
		addLimits(account, &result.Account)
	}
	return account
}

func addLimits(account *pollardv1.Account, source *state.Account) {
	limits := source.Limits.ListAmounts()
	account.DailyDebitLimit, account.MonthlyDebitLimit = limits[block.DailyDebitLimit], limits[block.MonthlyDebitLimit]
	account.DailyCreditLimit, account.MonthlyCreditLimit = limits[block.DailyCreditLimit], limits[block.MonthlyCreditLimit]
	account.MaxBalance = limits[block.MaxBalanceLimit]
	account.DailyDebits, account.DailyDebitsDay = source.DescribeCounter(block.DailyDebitLimit)
	account.MonthlyDebits, account.MonthlyDebitsMonth = source.DescribeCounter(block.MonthlyDebitLimit)
	account.DailyCredits, account.DailyCreditsDay = source.DescribeCounter(block.DailyCreditLimit)
	account.MonthlyCredits, account.MonthlyCreditsMonth = source.DescribeCounter(block.MonthlyCreditLimit)
}

// ListClosedAccounts returns the IDs of those of accounts that are closed.
func ListClosedAccounts(accounts []*pollardv1.Account) (ids []block.AccountID) {
	for _, account := range accounts {
		if account.GetClosed() {
			ids = append(ids, block.AccountID(account.GetId()))
		}
	}
	return ids
}

// BuildAssets returns the public form of assets.
func BuildAssets(assets chain.Assets) (list []*pollardv1.Asset) {
	for id := range block.AssetID(assets.Count()) {
		list = append(list, &pollardv1.Asset{Code: assets.Get(id).GetCode(), Scale: assets.Get(id).GetScale(), Genesis: id == block.GenesisAsset})
	}
	return list
}
