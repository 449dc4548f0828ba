package audit

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// newOpeningStateReader returns a function that rebuilds a shard's opening state from the genesis and the source.
func (a *auditor) newOpeningStateReader(ctx context.Context) (func(context.Context, block.ShardID) (*state.State, error), error) {
	shards, uniformBalance := a.genesis.GetShards(), a.genesis.GetUniformBalance()
	imported := make([]openingAccounts, len(shards))
	var err error
	switch count := genesis.CountAccounts(a.genesis); {
	case uniformBalance == 0 && a.readOpeningState != nil:
		return a.readOpeningState, nil
	case uniformBalance == 0:
		_, err = a.visitAccounts(ctx, "Reading opening balances", 0, func(accounts []client.Account) error {
			for position := range accounts {
				imported[block.AccountID(accounts[position].ID).Shard(len(shards))].appendAccount(&accounts[position])
			}
			return nil
		})
	case count != a.genesis.GetSupply()/uniformBalance:
		err = fmt.Errorf("%d opening balances of %d do not sum to the supply of %d", count, uniformBalance, a.genesis.GetSupply())
	}
	return func(_ context.Context, shard block.ShardID) (*state.State, error) {
		defer func() { imported[shard] = openingAccounts{} }()
		return state.NewState(state.SaltKey(a.genesis.GetSaltKey()), shard, len(shards), shards[shard].GetAccountCount(), func(index uint64) state.Account {
			if uniformBalance != 0 {
				return state.Account{Balance: uniformBalance}
			}
			return imported[shard].getAccount(index)
		}), nil
	}, err
}

// loadGenesis checks each shard's opening state against its root and the supply.
func (a *auditor) loadGenesis(ctx context.Context) error {
	readOpeningState, err := a.newOpeningStateReader(ctx)
	if err != nil {
		return err
	}
	shards := a.genesis.GetShards()
	a.shards = make([]*shardAuditor, len(shards))
	reportStart := func(shard int) { a.reportProgress("Hashing the genesis of shard", uint64(shard), uint64(len(shards))) }
	err = runInParallel(ctx, len(shards), reportStart, func(shard int) error {
		var err error
		if a.shards[shard], err = a.loadBaseShard(ctx, block.ShardID(shard)); err != nil || a.shards[shard] != nil {
			return err
		}
		shardState, err := readOpeningState(ctx, block.ShardID(shard))
		if err != nil {
			return err
		}
		builder := state.NewBuilder(shardState, a.chainID, 0, 0, block.Hash{})
		if expected := shards[shard]; builder.Root() != block.Hash(expected.GetStateRoot()) || shardState.TotalMoney() != expected.GetTotalMoney() {
			return fmt.Errorf("the opening balances of shard %d have root %s and sum %d, but the genesis has %x and %d",
				shard, builder.Root(), shardState.TotalMoney(), expected.GetStateRoot(), expected.GetTotalMoney())
		}
		a.shards[shard] = &shardAuditor{builder: builder, facts: a.facts}
		return nil
	})
	if err != nil {
		return err
	}
	return a.delivery.checkSupply()
}

// openingAccounts holds one shard's imported accounts, at 16 bytes for each that has no limit.
type openingAccounts struct {
	short   []state.ShortWords
	limited map[uint64]state.Account
}

func (o *openingAccounts) appendAccount(served *client.Account) {
	var account state.Account
	account.Balance, account.OverdraftLimit, account.Code = served.Balance, served.OverdraftLimit, served.Code
	account.FreezeCauses, account.Treasury = served.FreezeCauses, served.Treasury
	if served.HasDailyDebitLimit || served.HasMonthlyDebitLimit || served.HasDailyCreditLimit || served.HasMonthlyCreditLimit || served.HasMaxBalance {
		account.Limits, _ = block.ParseLimits(served.GetLimits().ListAmounts()) // A limit that is out of range leads to another root.
	}
	if !account.IsShort() {
		if o.limited == nil {
			o.limited = make(map[uint64]state.Account)
		}
		o.limited[uint64(len(o.short))] = account
	}
	o.short = append(o.short, account.EncodeShort())
}

func (o *openingAccounts) getAccount(index uint64) state.Account {
	if account, isLimited := o.limited[index]; isLimited {
		return account
	}
	return o.short[index].Decode()
}

// visitAccounts exports the accounts at height, which the replay must have reached. It checks each batch with an exportChecker
// before visit gets it.
func (a *auditor) visitAccounts(ctx context.Context, activity string, height uint64, visit func([]client.Account) error) (systemAccountCount uint64, _ error) {
	checker := newExportChecker(a.delivery, height)
	_, err := a.source.ExportAccounts(ctx, &height, func(accounts []client.Account) error {
		for position := range accounts {
			if err := checker.addAccount(&accounts[position]); err != nil {
				return cmp.Or(visit(accounts[:position]), err)
			}
		}
		a.reportProgress(activity, checker.visitedCount, checker.totalCount)
		return visit(accounts)
	})
	if err != nil {
		return 0, err
	}
	return checker.systemAccountCount, checker.checkTotals()
}
