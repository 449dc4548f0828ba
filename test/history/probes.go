package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// The probe pair is one of Record.Pairs, with account i on shard i. No client of the workload uses it, so a scenario knows its balances.

// NewProbeTransfer returns a payment from the probe account of payerShard to the other one.
func (w *Workload) NewProbeTransfer(payerShard int, amount uint64) *api.Transfer {
	return &api.Transfer{Id: newID(), From: w.probePair[payerShard], To: w.probePair[1-payerShard], Amount: amount}
}

// ReadProbePair records a read of both probe accounts.
func (w *Workload) ReadProbePair(ctx context.Context, node int) (*api.GetAccountsResponse, error) {
	return w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.probePair[:]})
}

// SubmitTransfer records one submission. If the call fails, the receipt has only the key.
func (w *Workload) SubmitTransfer(ctx context.Context, node int, wait api.Wait, transfer *api.Transfer) (*api.Receipt, error) {
	receipts, err := w.createTransfers(ctx, node, wait, transfer)
	if err != nil {
		return &api.Receipt{Id: transfer.Id, From: transfer.From}, err
	}
	return receipts[0], nil
}

// CloseProbeAccount empties the account of shard 0 with index, which is below ProbeClosureCount, and returns the first receipt of its
// closure. debit is a payment from that account, and credit one to it from shard 1. Neither has been sent.
func (w *Workload) CloseProbeAccount(ctx context.Context, node, index int) (closure *api.Receipt, debit, credit *api.Transfer, _ error) {
	account, other := w.probeClosables[index], w.markerPayers[1]
	if _, err := w.resendUntilOrdered(ctx, &api.Transfer{Id: newID(), From: account, To: other, Amount: openingBalance}); err != nil {
		return nil, nil, nil, err
	}
	change := &api.FreezeChange{Id: newID(), Account: account}
	response, err := callUnary(ctx, w.recorder, node, service.CloseAccounts, &api.CloseAccountsRequest{Changes: []*api.FreezeChange{change}, Wait: api.Wait_WAIT_ACCEPTED})
	w.observeReceipts([]*api.Transfer{{Id: change.Id, From: account}}, response.GetReceipts())
	if err != nil {
		return nil, nil, nil, err
	}
	return response.Receipts[0], &api.Transfer{Id: newID(), From: account, To: other, Amount: 1}, &api.Transfer{Id: newID(), From: other, To: account, Amount: 1}, nil
}

// LookUpOldestPayments requires one recorded call to settle up to a page of payments that are known to be ordered.
func (w *Workload) LookUpOldestPayments(ctx context.Context) error {
	w.mutex.Lock()
	page := slices.Clone(w.payments[:min(len(w.payments), pageSize)])
	w.mutex.Unlock()
	receipts, err := w.lookUpTransfers(ctx, w.drawNode(), page)
	unknownCount := len(page)
	for _, receipt := range receipts {
		if isOrdered(receipt.Status) {
			unknownCount--
		}
	}
	if unknownCount > 0 {
		return fmt.Errorf("one lookup left %d of %d ordered payments unsettled (error: %v)", unknownCount, len(page), err)
	}
	return nil
}

// recordFirstPayment pays on a stream before the clients start, so that its credit is alone in an outbox segment.
func (w *Workload) recordFirstPayment(ctx context.Context) error {
	payment := w.NewProbeTransfer(0, 1)
	streamContext, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	w.submitOnStream(streamContext, w.drawNode(), []*api.Transfer{payment})
	return getError(w.resendUntilOrdered(ctx, payment))
}

// RecordEveryResponse causes a response for each rule to check. It repeats a step that a failover interrupts.
func (w *Workload) RecordEveryResponse(ctx context.Context) error {
	var steps errgroup.Group
	for _, step := range []func(context.Context, int) error{w.recordAcceptedBatch, w.recordFailedGroup, w.recordOpenHold, w.recordCreations, w.recordReads} {
		steps.Go(func() error {
			return w.retryOnAnyNode(ctx, func(node int) error { return step(withoutAttemptTimeout(ctx), node) })
		})
	}
	return steps.Wait()
}

// recordAcceptedBatch has two transfers of one payer accepted in one block, and looks them up after they are known to be final.
func (w *Workload) recordAcceptedBatch(ctx context.Context, node int) error {
	batch := []*api.Transfer{w.NewProbeTransfer(0, 1), w.NewProbeTransfer(0, 1)}
	accepted, err := w.createTransfers(ctx, node, api.Wait_WAIT_ACCEPTED, batch...)
	if err != nil {
		return err
	}
	if _, err := w.resendUntilOrdered(ctx, w.NewProbeTransfer(0, 1)); err != nil {
		return err
	}
	outcomes, err := w.lookUpTransfers(ctx, node, batch)
	if err == nil && (accepted[0].Status != api.Status_STATUS_ACCEPTED || outcomes[0].Status != api.Status_STATUS_FINAL || outcomes[0].Height != outcomes[1].Height) {
		err = fmt.Errorf("the receipts %v became %v, expected both final in one block", accepted, outcomes)
	}
	return err
}

func (w *Workload) recordFailedGroup(ctx context.Context, node int) error {
	var group []*api.Transfer
	for index, amount := range []uint64{1, openingBalance + 1} {
		group = append(group, &api.Transfer{Id: newID(), From: w.scriptedPayer, To: w.accounts[1], Amount: amount, Linked: index == 0})
	}
	receipts, err := w.createTransfers(ctx, node, api.Wait_WAIT_FINAL, group...)
	if err == nil && (receipts[0].Status != api.Status_STATUS_REJECTED || receipts[0].Reason != linkedFailure) {
		err = fmt.Errorf("a group has the receipts %v, expected %s", receipts, linkedFailure)
	}
	return err
}

// recordOpenHold leaves no hold open, since Finish waits for all holds to end.
func (w *Workload) recordOpenHold(ctx context.Context, node int) error {
	hold := &api.Transfer{Kind: api.Kind_KIND_HOLD, Id: newID(), From: w.scriptedPayer, To: w.accounts[1], Amount: 1, ExpiresAt: newExpiry(time.Hour)}
	return errors.Join(
		getError(w.resendUntilOrdered(ctx, hold)),
		getError(callUnary(ctx, w.recorder, node, service.ListHolds, &api.ListHoldsRequest{Account: hold.From})),
		getError(w.resendUntilOrdered(ctx, &api.Transfer{Kind: api.Kind_KIND_VOID, Id: newID(), From: hold.From, HoldId: hold.Id})))
}

func (w *Workload) recordCreations(ctx context.Context, node int) error {
	unique := &api.NewAccount{Reference: newID(), Unique: true, Placement: &api.NewAccount_Shard{}}
	return errors.Join(
		getError(w.createAllAccounts(ctx, node, &api.CreateAccountsRequest{Accounts: []*api.NewAccount{newAccountRequest(0)}})),
		getError(w.createAllAccounts(ctx, node, &api.CreateAccountsRequest{Accounts: []*api.NewAccount{unique}})),
		getError(callUnary(ctx, w.recorder, node, service.FindAccounts, &api.FindAccountsRequest{References: []string{unique.Reference}})))
}

func (w *Workload) recordReads(ctx context.Context, node int) error {
	receipt, err := w.resendUntilOrdered(ctx, w.NewProbeTransfer(1, 1))
	if err != nil {
		return err
	}
	return errors.Join(
		getError(w.ReadProbePair(ctx, node)),
		w.findHeightOfBlock(ctx, node, receipt.Height),
		getError(callUnary(ctx, w.recorder, node, service.GetStatus, &api.GetStatusRequest{})),
		getError(callUnary(ctx, w.recorder, node, service.GetTotals, &api.GetTotalsRequest{})),
		getError(callUnary(ctx, w.recorder, node, service.ListEntries, &api.ListEntriesRequest{Account: receipt.From, FromHeight: receipt.Height, Limit: statementPageSize})),
		getError(callUnary(ctx, w.recorder, node, service.GetTransferEvidence, &api.GetTransferEvidenceRequest{Id: receipt.Id, From: receipt.From})),
		getError(callUnary(ctx, w.recorder, node, service.GetBalanceEvidence, &api.GetBalanceEvidenceRequest{Account: receipt.From})))
}

func getError[T any](_ T, err error) error { return err }
