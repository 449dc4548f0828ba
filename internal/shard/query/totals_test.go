package query

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func areTotalsEqual(actual, expected []*wire.Total) bool {
	return slices.EqualFunc(actual, expected, func(a, b *wire.Total) bool { return proto.Equal(a, b) })
}

func TestTotalsSumTheAccountsAtEveryHeight(t *testing.T) {
	f := newFixture(t, 160)
	var expected Totals
	for height := range f.Height() + 1 {
		expected = make(Totals)
		for id, modelled := range f.Snapshots[height].Accounts {
			account := f.getExpectedAccount(id, height)
			total := &wire.Total{
				Asset: uint32(modelled.Asset), Code: uint32(account.Code), AccountCount: 1, Balance: account.Balance, Overdrawn: account.Overdrawn, Held: account.Held,
			}
			if id.IsSystem(shardCount) {
				total.AccountCount, total.SystemBalance = 0, account.Balance
			}
			expected.AddAll([]*wire.Total{total})
		}
		for _, asset := range []*uint32{nil, new(uint32(ledgertest.SecondAsset))} {
			actual := make(Totals)
			for shard := range block.ShardID(shardCount) {
				actual.AddAll(f.getAnswer(shard, height, &wire.ShardQuery{Query: &wire.ShardQuery_Totals{Totals: &wire.TotalsQuery{Asset: asset}}}).GetTotals())
			}
			selected := slices.DeleteFunc(expected.List(), func(total *wire.Total) bool { return asset != nil && total.GetAsset() != *asset })
			if !areTotalsEqual(actual.List(), selected) {
				t.Fatalf("the totals at height %d are %v, expected %v", height, actual.List(), selected)
			}
		}
	}
	if last := expected.List()[len(expected)-1]; last.GetAsset() != uint32(ledgertest.SecondAsset) || len(expected) < 4 {
		t.Errorf("the chain ends with the totals %v, expected several codes and both assets", expected.List())
	}
}

func TestTotalsKeepCodesAndSystemAccountsApart(t *testing.T) {
	const collidingCode = 0x0101 // It has the cache slot of code 0.
	totals := make(Totals)
	totals.addAccounts(1, []state.Balance{{Net: 5, Held: block.MaxAmount}, {Net: -7, Code: collidingCode}, {Held: block.MaxAmount}, {Held: block.MaxAmount}})
	totals.addSystemAccounts(block.AssetID(1).GetOverflowIndex(), []state.Balance{{Net: 2}, {}})
	totals.addSystemAccounts(block.AssetID(2).GetOverflowIndex(), []state.Balance{{}, {}})
	expected := []*wire.Total{
		{Asset: 1, AccountCount: 3, Balance: 7, SystemBalance: 2, Held: block.MaxAmount}, {Asset: 1, Code: collidingCode, AccountCount: 1, Overdrawn: 7},
	}
	if !areTotalsEqual(totals.List(), expected) {
		t.Errorf("the totals are %v, expected %v", totals.List(), expected)
	}
}
