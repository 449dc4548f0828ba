package audit

import (
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/genesis"
	"github.com/pollard-pay/pollard/internal/ledger"
)

// loadGenesis rebuilds each shard's opening state, and checks it against its root and the supply.
func (a *auditor) loadGenesis(ctx context.Context) error {
	shards := a.genesis.GetShards()
	imported := make([][]ledger.Account, len(shards))
	saltKey := ledger.SaltKey(a.genesis.GetSaltKey())
	uniformBalance := a.genesis.GetUniformBalance()
	if uniformBalance == 0 {
		err := a.visitAccounts(ctx, "Reading opening balances", 0, func(shard block.ShardID, _ uint64, account *client.Account) error {
			imported[shard] = append(imported[shard], ledger.Account{Balance: account.Balance, Frozen: account.Frozen, Treasury: account.Treasury})
			return nil
		})
		if err != nil {
			return err
		}
	} else if count := genesis.CountAccounts(a.genesis); count != a.genesis.GetSupply()/uniformBalance {
		return fmt.Errorf("%d opening balances of %d do not sum to the supply of %d", count, uniformBalance, a.genesis.GetSupply())
	}

	a.shards = make([]*shardAuditor, len(shards))
	reportStart := func(shard int) { a.reportProgress("Hashing the genesis of shard", uint64(shard), uint64(len(shards))) }
	err := runInParallel(ctx, len(shards), reportStart, func(shard int) error {
		state := ledger.NewState(saltKey, block.ShardID(shard), len(shards), shards[shard].GetAccountCount(), func(index uint64) ledger.Account {
			if uniformBalance != 0 {
				return ledger.Account{Balance: uniformBalance}
			}
			return imported[shard][index]
		})
		imported[shard] = nil
		builder := ledger.NewBuilder(state, a.chainID, 0, 0, block.Hash{})
		if expected := shards[shard]; builder.Root() != block.Hash(expected.GetStateRoot()) || state.TotalMoney() != expected.GetTotalMoney() {
			return fmt.Errorf("the opening balances of shard %d have root %s and sum %d, but the genesis has %x and %d",
				shard, builder.Root(), state.TotalMoney(), expected.GetStateRoot(), expected.GetTotalMoney())
		}
		a.shards[shard] = &shardAuditor{builder: builder, facts: a.facts}
		return nil
	})
	if err != nil {
		return err
	}
	return a.delivery.checkSupply()
}

// compareBalances checks that the cluster serves, at the audited height, the accounts that the replay gives.
func (a *auditor) compareBalances(ctx context.Context) error {
	incoming := a.delivery.sumIncoming()
	return a.visitAccounts(ctx, "Comparing balances", a.height, func(shard block.ShardID, index uint64, served *client.Account) error {
		replayed := a.shards[shard].builder.GetAccount(index)
		expected := client.Account{
			ID: served.ID, Height: a.height, Incoming: incoming[block.AccountID(served.ID)],
			Held: replayed.Held, Frozen: replayed.Frozen, Treasury: replayed.Treasury,
		}
		expected.Balance = replayed.Balance + expected.Incoming
		if expected.Available = expected.Balance - expected.Held; *served != expected {
			return fmt.Errorf("the cluster serves account %+v, but the blocks give %+v", *served, expected)
		}
		return nil
	})
}

// visitAccounts exports the accounts at height, which the replay must have reached. It checks that
// each appears once and that their balances sum to the supply.
func (a *auditor) visitAccounts(ctx context.Context, activity string, height uint64,
	visit func(shard block.ShardID, index uint64, account *client.Account) error,
) error {
	var totalCount, visitedCount uint64
	expectedCounts := a.delivery.accountCounts
	for _, count := range expectedCounts {
		totalCount += count
	}
	counts, remainingMoney := make([]uint64, len(expectedCounts)), min(a.genesis.GetSupply(), block.MaxAmount)
	_, err := a.source.ExportAccounts(ctx, &height, func(accounts []client.Account) error {
		for position := range accounts {
			account, id := &accounts[position], block.AccountID(accounts[position].ID)
			shard, index := id.Shard(len(counts)), id.Index(len(counts))
			if index != counts[shard] || index >= expectedCounts[shard] {
				return fmt.Errorf("the export at height %d has account %d out of sequence", height, id)
			}
			if err := visit(shard, index, account); err != nil {
				return err
			}
			if account.Balance > remainingMoney {
				return fmt.Errorf("the balances at height %d exceed the supply of %d at account %d", height, a.genesis.GetSupply(), id)
			}
			counts[shard]++
			remainingMoney -= account.Balance
		}
		visitedCount += uint64(len(accounts))
		a.reportProgress(activity, visitedCount, totalCount)
		return nil
	})
	if err == nil && (visitedCount != totalCount || remainingMoney != 0) {
		return fmt.Errorf("the export at height %d has %d of %d accounts, and lacks %d of the supply", height, visitedCount, totalCount, remainingMoney)
	}
	return err
}
