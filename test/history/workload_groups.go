package history

import (
	"context"
	"sync"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// These steps give check_order.go and check_escrow_use.go their cases. No other client resends or cancels their transfers.

// hasGroupScenarios is false while a node of release 5 may run, which breaks their rules.
func (w *Workload) hasGroupScenarios() bool {
	return w.record.OpeningVersion >= version.V6 && w.record.ShardCount > 1
}

// getGroupPayer returns an account of shard 0 or 1 that is never frozen and has no limits.
func (w *Workload) getGroupPayer(shard int) uint64 {
	return w.accounts[int(min(w.record.ShardCount, maxShards))+shard]
}

// newGroup returns linked payments of 1 from payers.
func (w *Workload) newGroup(payers ...uint64) (members []*api.Transfer) {
	for index, payer := range payers {
		member := &api.Transfer{Id: newID(), From: payer, To: w.drawPayee(payer), Amount: 1, Linked: index < len(payers)-1}
		if index > 0 {
			member.ExpiresAt = newExpiry(escrowLifetime)
		}
		members = append(members, member)
	}
	return members
}

// submitBehindGroup sends a group across shards, and then a payment of its first payer as the stream's next batch.
func (w *Workload) submitBehindGroup(ctx context.Context, node int) {
	w.submitOnStream(ctx, node, w.newGroup(w.getGroupPayer(0), w.getGroupPayer(1)), w.newGroup(w.getGroupPayer(0)))
}

// submitDependentGroups sends groups that must run one after the other. The last has a remote payer with no earlier transfer.
func (w *Workload) submitDependentGroups(ctx context.Context, node int) {
	var batch []*api.Transfer
	for index := range maxEscrowLead + 1 {
		batch = append(batch, w.newGroup(w.getGroupPayer(1-(maxEscrowLead-index)%2), w.getGroupPayer((maxEscrowLead-index)%2))...)
	}
	batch = append(batch, w.newGroup(w.getGroupPayer(0), w.getGroupPayer(1), w.accounts[1])...)
	_, _ = w.createTransfers(ctx, node, api.Wait_WAIT_FINAL, batch...)
}

// submitInvalidGroup links the return of a diversion, which is valid only alone, to a payment from another shard.
func (w *Workload) submitInvalidGroup(ctx context.Context, node int) {
	group := w.newGroup(w.record.getOverflowAccount(w.getGroupPayer(0)), w.getGroupPayer(1))
	group[0].Kind, group[0].PaymentId = api.Kind_KIND_RETURN_OVERFLOW, newID()
	_, _ = w.createTransfers(ctx, node, api.Wait_WAIT_FINAL, group...)
}

// RecordOrderCases repeats each case of check_order.go and check_escrow_use.go, which the random clients reach only now and then.
func (w *Workload) RecordOrderCases(ctx context.Context) error {
	const repetitionCount = 8
	for range repetitionCount {
		var steps sync.WaitGroup
		for _, step := range []func(context.Context, int){w.submitBehindGroup, w.submitInvalidGroup} {
			steps.Go(func() { step(ctx, w.drawNode()) })
		}
		// Both payers of the groups, and the one of the capped account, get what they need.
		for _, payee := range []uint64{w.getGroupPayer(0), w.getGroupPayer(1), w.accounts[1], w.scriptedPayer} {
			funding := &api.Transfer{Id: newID(), From: w.accounts[0], To: payee, Amount: maxAmount, Force: true}
			steps.Go(func() { _, _ = w.resendUntilOrdered(ctx, funding) })
		}
		steps.Wait()
		// The payment comes from another shard, and soon finds the account full.
		if _, err := w.resendUntilOrdered(ctx, &api.Transfer{Id: newID(), From: w.scriptedPayer, To: w.record.CappedAccount, Amount: maxAmount}); err != nil {
			return err
		}
		_, _ = w.createTransfers(ctx, w.drawNode(), api.Wait_WAIT_ACCEPTED, &api.Transfer{Id: newID(), From: w.record.CappedAccount, To: w.scriptedPayer, Amount: 1})
	}
	w.submitDependentGroups(ctx, w.drawNode())
	return ctx.Err()
}
