package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// balanceComparer compares served accounts with the replayed ones.
type balanceComparer struct {
	*auditor
	incoming    map[block.AccountID]uint64
	projections []*state.Projection
	// records has an element for each account of a batch.
	records []replayedRecord
	// plain and plainServed have only the fields that isPlainMatch sets.
	plain       state.Account
	plainServed client.Account
}

type replayedRecord struct {
	id      block.AccountID
	words   state.ShortWords
	isShort bool
}

// compareBalances checks that the cluster serves, at the audited height, the accounts that the replay gives.
func (a *auditor) compareBalances(ctx context.Context) (err error) {
	c := &balanceComparer{auditor: a, incoming: a.delivery.sumIncoming()}
	c.projections = a.projectInboxes(c.incoming)
	a.systemAccountCount, err = a.visitAccounts(ctx, "Comparing balances", a.height, c.compareBatch)
	return err
}

func (c *balanceComparer) compareBatch(accounts []client.Account) error {
	// In a loop of their own, the cache misses of the records overlap.
	c.records = slices.Grow(c.records[:0], len(accounts))[:len(accounts)]
	for position := range accounts {
		id, record := block.AccountID(accounts[position].ID), &c.records[position]
		shardState, index := c.shards[id.Shard(len(c.shards))].builder.State(), id.Index(len(c.shards))
		record.id = shardState.GetAccountID(index)
		record.words, record.isShort = shardState.GetShortWords(index)
	}
	for position := range accounts {
		if c.isPlainMatch(&accounts[position], &c.records[position]) {
			continue
		}
		if err := c.compareAccount(&accounts[position]); err != nil {
			return err
		}
	}
	return nil
}

// isPlainMatch reports whether both sides have the same balance and code, and nothing else. That holds for most accounts, and
// takes a third of the time of compareAccount, which copies structs of hundreds of bytes.
func (c *balanceComparer) isPlainMatch(served *client.Account, replayed *replayedRecord) bool {
	c.plain.Balance, c.plain.Code = served.Balance, served.Code
	hasRecord := served.Balance <= block.MaxAmount && c.plain.IsShort()
	if !hasRecord || !replayed.isShort || c.plain.EncodeShort() != replayed.words || c.incoming[replayed.id] != 0 {
		return false
	}
	expected := &c.plainServed
	expected.ID, expected.Height, expected.Generation, expected.Asset = uint64(replayed.id), c.height, served.Generation, served.Asset
	expected.Balance, expected.Available, expected.Code = served.Balance, served.Balance, served.Code
	return *served == *expected
}

func (c *balanceComparer) compareAccount(served *client.Account) error {
	shard, index := block.AccountID(served.ID).Shard(len(c.shards)), block.AccountID(served.ID).Index(len(c.shards))
	replayed, id := c.shards[shard].builder.GetAccount(index), c.shards[shard].builder.State().GetAccountID(index)
	expected := describeAccount(id, c.height, replayed, c.incoming[id], c.projections[shard].GetExcess(id))
	expected.Generation, expected.Asset = served.Generation, served.Asset
	if served.PendingOverflow == 0 && chain.GetActiveVersion(c.chain.policy) < version.V6 {
		expected.PendingOverflow = 0 // A node of the previous release lacks the field.
	}
	if *served != expected {
		return fmt.Errorf("the cluster serves account %+v, but the blocks give %+v", *served, expected)
	}
	return nil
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
