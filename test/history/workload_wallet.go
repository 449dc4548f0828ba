package history

import (
	"context"
	"math/rand/v2"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const maxGroupSize = 4

// escrowLifetime bounds how long Finish waits for an abandoned group.
const escrowLifetime = 8 * time.Second

// linkedGroup is payments that succeed together.
type linkedGroup struct{ members []*api.Transfer }

// drawGroup returns a new or a recent group. A member's payer is often the previous one's payer or payee.
func (w *Workload) drawGroup() *linkedGroup {
	if group := drawRecent(w, &w.groups); group != nil && rand.IntN(3) == 0 {
		return group
	}
	group, payer, size := new(linkedGroup), drawElement(w.accounts), 2+rand.IntN(maxGroupSize-1)
	if len(w.record.AssetAccounts) > 0 && rand.IntN(5) == 0 {
		group.members, size = w.drawExchange(), 0
	}
	maySpanShards := w.record.OpeningVersion >= firstAsOfVersion && rand.IntN(2) == 0
	for index := range size {
		member := &api.Transfer{Id: newID(), From: payer, To: w.drawPayee(payer), Amount: 1 + drawAmount()/3, Linked: index < size-1}
		// changeLimits changes the last two accounts.
		if remote := drawElement(w.accounts[:len(w.accounts)-2]); index > 0 && maySpanShards && rand.IntN(3) > 0 {
			member.From, member.To, member.ExpiresAt = remote, w.drawPayee(remote), newExpiry(escrowLifetime)
		}
		if maySpanShards {
			member.Amount = 1 + member.Amount/4 // Every member must succeed for a payout.
		}
		group.members = append(group.members, member)
		if next := drawElement([]uint64{member.To, drawElement(w.accounts)}); next%w.record.ShardCount == payer%w.record.ShardCount {
			payer = next
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.groups = append(w.groups, group)
	return group
}

// changeLimits changes only the last two accounts, and leaves room for a few payments under a daily limit.
func (w *Workload) changeLimits(ctx context.Context, node int, wait api.Wait) {
	change := &api.LimitChange{Id: newID(), Account: w.accounts[len(w.accounts)-1-rand.IntN(2)]}
	read, _ := w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: []uint64{change.Account}})
	switch choice := rand.IntN(3); {
	case choice == 0 && len(read.GetAccounts()) > 0:
		change.DailyDebitLimit = new(read.Accounts[0].DailyDebits + 5*drawAmount())
	case choice == 1:
		change.OverdraftLimit = new(drawAmount() - 1)
	default:
		change.RemoveDailyDebitLimit = true
	}
	response, _ := callUnary(ctx, w.recorder, node, service.SetAccountLimits, &api.SetAccountLimitsRequest{Changes: []*api.LimitChange{change}, Wait: wait})
	w.observeReceipts([]*api.Transfer{{Id: change.Id, From: change.Account}}, response.GetReceipts())
}

func (w *Workload) changeCode(ctx context.Context, node int, wait api.Wait) {
	change := &api.CodeChange{Id: newID(), Account: drawElement(w.accounts), Code: rand.Uint32N(3)}
	response, _ := callUnary(ctx, w.recorder, node, service.SetAccountCodes, &api.SetAccountCodesRequest{Changes: []*api.CodeChange{change}, Wait: wait})
	w.observeReceipts([]*api.Transfer{{Id: change.Id, From: change.Account}}, response.GetReceipts())
}

// closeOrUseAccount pays a closable account, or empties it and asks to close it. So closures race with payments.
func (w *Workload) closeOrUseAccount(ctx context.Context, node int, wait api.Wait) {
	closable, other := drawElement(w.closable), drawElement(w.accounts)
	if rand.IntN(2) == 0 {
		_, _ = w.createTransfers(ctx, node, wait, &api.Transfer{Id: newID(), From: other, To: closable, Amount: 1})
		return
	}
	read, _ := w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: []uint64{closable}})
	for _, account := range read.GetAccounts() {
		_, _ = w.createTransfers(ctx, node, api.Wait_WAIT_ACCEPTED, &api.Transfer{Id: newID(), From: closable, To: other, Amount: max(1, account.Balance)})
	}
	changes := []*api.FreezeChange{{Id: newID(), Account: closable}}
	response, _ := callUnary(ctx, w.recorder, node, service.CloseAccounts, &api.CloseAccountsRequest{Changes: changes, Wait: wait})
	w.observeReceipts([]*api.Transfer{{Id: changes[0].Id, From: closable}}, response.GetReceipts())
}

// createUniqueAccount asks for a new or a recent reference on a random shard, and then searches for it through any node.
func (w *Workload) createUniqueAccount(ctx context.Context, node int) {
	creation := &api.NewAccount{Reference: newID(), Unique: true, Placement: &api.NewAccount_Shard{Shard: uint32(rand.N(w.record.ShardCount))}}
	w.mutex.Lock()
	if w.uniqueReference == "" || rand.IntN(3) == 0 {
		w.uniqueReference = creation.Reference
	}
	creation.Reference = w.uniqueReference
	w.mutex.Unlock()
	_, _ = callUnary(ctx, w.recorder, node, service.CreateAccounts, &api.CreateAccountsRequest{Accounts: []*api.NewAccount{creation}})
	_, _ = callUnary(ctx, w.recorder, w.drawNode(), service.FindAccounts, &api.FindAccountsRequest{References: []string{creation.Reference}})
}

func (w *Workload) listHolds(ctx context.Context, node int) {
	if hold := drawRecent(w, &w.holds); hold != nil {
		_, _ = callUnary(ctx, w.recorder, node, service.ListHolds, &api.ListHoldsRequest{Account: hold.From})
	}
}

// searchPayment searches a payee's statement for a payment's ID, external ID or reference.
func (w *Workload) searchPayment(ctx context.Context, node int) {
	payment := drawRecent(w, &w.payments)
	if payment == nil {
		return
	}
	request := &api.ListEntriesRequest{Account: drawElement(listCredits(payment)).To, FromHeight: w.record.OpeningHeight + 1, Limit: statementPageSize, Descending: true}
	if payment.ExternalId != "" {
		request.ExternalId = &payment.ExternalId
	} else if payment.Reference != "" {
		request.Reference = &payment.Reference
	} else {
		request.Id = &payment.Id
	}
	_, _ = callUnary(ctx, w.recorder, node, service.ListEntries, request)
}
