package audit

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// queuedBatchCount batches of served accounts may wait for their comparison.
const queuedBatchCount = 16

// servedBatch is a compact copy of consecutive accounts of an export. A client.Account has hundreds of bytes, and most are
// plain: they have only a balance and a code.
type servedBatch struct {
	accounts []servedAccount
	// detailed has those that are not plain, in order.
	detailed []client.Account
}

type servedAccount struct {
	id      block.AccountID
	balance uint64
	code    uint16
	isPlain bool
}

// setPlainFields sets the fields in which plain accounts of one height and asset differ.
func (s *servedAccount) setPlainFields(account *client.Account) {
	account.ID, account.Balance, account.Available, account.Code = uint64(s.id), s.balance, s.balance, s.code
}

func newServedBatch(accounts []client.Account, height uint64) servedBatch {
	batch, plain := servedBatch{accounts: make([]servedAccount, len(accounts))}, client.Account{Height: height}
	for position := range accounts {
		account, served := &accounts[position], &batch.accounts[position]
		served.id, served.balance, served.code = block.AccountID(account.ID), account.Balance, account.Code
		served.setPlainFields(&plain)
		plain.Generation, plain.Asset = account.Generation, account.Asset
		served.isPlain = *account == plain
		if !served.isPlain {
			batch.detailed = append(batch.detailed, *account)
		}
	}
	return batch
}

// balanceComparer compares served accounts with the replayed ones.
type balanceComparer struct {
	*auditor
	incoming    map[block.AccountID]uint64
	projections []*state.Projection
}

// compareBalances checks that the cluster serves, at the audited height, the accounts that the replay gives. It compares
// one batch while it receives the next.
func (a *auditor) compareBalances(ctx context.Context) error {
	c := &balanceComparer{auditor: a, incoming: a.delivery.sumIncoming()}
	c.projections = a.projectInboxes(c.incoming)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches := make(chan servedBatch, queuedBatchCount)
	var exportErr, mismatch error
	go func() {
		defer close(batches)
		a.systemAccountCount, exportErr = a.visitAccounts(ctx, "Comparing balances", a.height, func(accounts []client.Account) error {
			batches <- newServedBatch(accounts, a.height)
			return nil
		})
	}()
	for batch := range batches {
		if mismatch == nil {
			mismatch = c.compareBatch(batch)
		}
		if mismatch != nil {
			cancel()
		}
	}
	return cmp.Or(mismatch, exportErr)
}

func (c *balanceComparer) compareBatch(batch servedBatch) error {
	var scratch state.Account
	for position := range batch.accounts {
		var err error
		switch served := &batch.accounts[position]; {
		case served.isPlain && c.matchesRecord(served, &scratch):
		case served.isPlain:
			plain := client.Account{Height: c.height}
			served.setPlainFields(&plain)
			err = c.compareAccount(&plain)
		default:
			err, batch.detailed = c.compareAccount(&batch.detailed[0]), batch.detailed[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// matchesRecord is a quick test of a plain account. If it is true, compareAccount would pass. scratch has only a balance and a code.
func (c *balanceComparer) matchesRecord(served *servedAccount, scratch *state.Account) bool {
	shardState, index := c.shards[served.id.Shard(len(c.shards))].builder.State(), served.id.Index(len(c.shards))
	words, isShort := shardState.GetShortWords(index)
	scratch.Balance, scratch.Code = served.balance, served.code
	isEncodable := served.balance <= block.MaxAmount && scratch.IsShort()
	return isShort && isEncodable && scratch.EncodeShort() == words && shardState.GetAccountID(index) == served.id && c.incoming[served.id] == 0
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
