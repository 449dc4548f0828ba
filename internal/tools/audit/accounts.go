package audit

import (
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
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
		err = a.visitAccounts(ctx, "Reading opening balances", 0, func(shard block.ShardID, _ uint64, account *client.Account) error {
			imported[shard].appendAccount(account)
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

// compareBalances checks that the cluster serves, at the audited height, the accounts that the replay gives.
func (a *auditor) compareBalances(ctx context.Context) error {
	incoming := a.delivery.sumIncoming()
	projections := a.projectInboxes(incoming)
	return a.visitAccounts(ctx, "Comparing balances", a.height, func(shard block.ShardID, index uint64, served *client.Account) error {
		replayed, id := a.shards[shard].builder.GetAccount(index), a.shards[shard].builder.State().GetAccountID(index)
		expected := describeAccount(id, a.height, replayed, incoming[id], projections[shard].GetExcess(id))
		if block.IsSystemIndex(index) {
			a.systemAccountCount++
		}
		expected.Generation, expected.Asset = served.Generation, served.Asset
		if served.PendingOverflow == 0 && chain.GetActiveVersion(a.chain.policy) < version.V6 {
			expected.PendingOverflow = 0 // A node of the previous release lacks the field.
		}
		if *served != expected {
			return fmt.Errorf("the cluster serves account %+v, but the blocks give %+v", *served, expected)
		}
		return nil
	})
}

// projectInboxes returns each shard's projection of its unconsumed credits, whose sums are incoming.
func (a *auditor) projectInboxes(incoming map[block.AccountID]uint64) (projections []*state.Projection) {
	for _, shard := range a.shards {
		projections = append(projections, shard.builder.State().NewProjection())
	}
	for id := range incoming {
		shard := id.Shard(len(a.shards))
		projections[shard].AddPayee(id, id.Asset(len(a.shards)), new(a.shards[shard].builder.GetAccount(id.Index(len(a.shards)))))
	}
	for shard, inbox := range a.delivery.inboxes {
		for _, segment := range inbox {
			projections[shard].AddSegment(segment)
		}
	}
	return projections
}

// describeAccount returns what a read shows of an account with unconsumed credits of incoming, of which it will not keep excess.
func describeAccount(id block.AccountID, height uint64, account state.Account, incoming, excess uint64) client.Account {
	account.AddCredit(incoming)
	described := client.Account{
		ID: uint64(id), Height: height, Balance: account.Balance, Overdrawn: account.Overdrawn, Incoming: incoming, Held: account.Held,
		Available: account.GetAvailableWithout(excess), Frozen: account.IsFrozen(), Treasury: account.Treasury, Closed: account.Closed,
		OverdraftLimit: account.OverdraftLimit, Code: account.Code, FreezeCauses: account.FreezeCauses, PendingOverflow: excess,
	}
	if account.IsShort() {
		return described
	}
	described.SetLimits(client.NewLimits(account.Limits.ListAmounts()))
	described.DailyDebits, described.DailyDebitsDay = account.DescribeCounter(block.DailyDebitLimit)
	described.MonthlyDebits, described.MonthlyDebitsMonth = account.DescribeCounter(block.MonthlyDebitLimit)
	described.DailyCredits, described.DailyCreditsDay = account.DescribeCounter(block.DailyCreditLimit)
	described.MonthlyCredits, described.MonthlyCreditsMonth = account.DescribeCounter(block.MonthlyCreditLimit)
	return described
}

// openingAccounts holds one shard's imported accounts, at 16 bytes for each that has no limit.
type openingAccounts struct {
	short   []state.ShortWords
	limited map[uint64]state.Account
}

func (o *openingAccounts) appendAccount(served *client.Account) {
	account := state.Account{
		Balance: served.Balance, FreezeCauses: served.FreezeCauses, Treasury: served.Treasury, OverdraftLimit: served.OverdraftLimit, Code: served.Code,
	}
	account.Limits, _ = block.ParseLimits(served.GetLimits().ListAmounts()) // A limit that is out of range leads to another root.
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

// visitAccounts exports the accounts at height, which the replay must have reached. It checks them with an exportChecker.
func (a *auditor) visitAccounts(ctx context.Context, activity string, height uint64,
	visit func(shard block.ShardID, index uint64, account *client.Account) error,
) error {
	checker, shardCount := newExportChecker(a.delivery, height), len(a.delivery.shards)
	_, err := a.source.ExportAccounts(ctx, &height, func(accounts []client.Account) error {
		for position := range accounts {
			account, id := &accounts[position], block.AccountID(accounts[position].ID)
			if err := checker.addAccount(account); err != nil {
				return err
			}
			if err := visit(id.Shard(shardCount), id.Index(shardCount), account); err != nil {
				return err
			}
		}
		a.reportProgress(activity, checker.visitedCount, checker.totalCount)
		return nil
	})
	if err != nil {
		return err
	}
	return checker.checkTotals()
}
