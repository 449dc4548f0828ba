package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	maxBatchSize    = 12
	maxSplitCredits = 4
	maxHoldDuration = 3 * time.Second
)

// runWrite makes one random submission. Failures are in the record, so it returns none.
func (w *Workload) runWrite(ctx context.Context, node int) {
	wait := drawElement([]api.Wait{api.Wait_WAIT_FINAL, api.Wait_WAIT_ACCEPTED, api.Wait_WAIT_ACCEPTED})
	switch percentile := rand.IntN(100); {
	case percentile < 8 && w.record.CappedAccount != 0:
		w.useCappedAccount(ctx, node, wait)
	case percentile < 50:
		_, _ = w.createTransfers(ctx, node, wait, w.drawBatch()...)
	case percentile < 52 && w.hasGroupScenarios():
		drawElement([]func(context.Context, int){w.submitBehindGroup, w.submitDependentGroups, w.submitInvalidGroup})(ctx, node)
	case percentile < 68:
		w.submitOnStream(ctx, node, w.drawBatch())
	case percentile < 70:
		w.changeLimits(ctx, node, wait)
	case percentile < 72:
		w.closeOrUseAccount(ctx, node, wait)
	case percentile < 75:
		w.createUniqueAccount(ctx, node)
	case percentile < 85:
		w.spendAfterRead(ctx, node, wait)
	case percentile < 91:
		w.cancelTransfer(ctx, node, wait)
	case percentile < 92 && w.record.OpeningVersion >= firstAsOfVersion:
		w.changeCode(ctx, node, wait)
	case percentile < 96:
		w.changeFreeze(ctx, node, wait)
	default:
		w.createAccount(ctx, node)
	}
}

// newID returns a time-ordered or a random UUID, which the ledger indexes differently.
func newID() string {
	if rand.IntN(2) == 0 {
		return uuid.NewString()
	}
	return uuid.Must(uuid.NewV7()).String()
}

func newAccountRequest(shard uint32) *api.NewAccount {
	return &api.NewAccount{Id: newID(), Placement: &api.NewAccount_Shard{Shard: shard}}
}

func newExpiry(delay time.Duration) *timestamppb.Timestamp {
	return timestamppb.New(time.Now().Add(delay).Truncate(time.Microsecond))
}

// drawBatch returns new operations, resends and conflicts.
func (w *Workload) drawBatch() (batch []*api.Transfer) {
	for range 1 + rand.IntN(maxBatchSize) {
		transfer := w.drawKnownTransfer()
		switch percentile := rand.IntN(100); {
		case transfer == nil || percentile < 75:
			transfer = w.registerTransfer(w.drawTransfer())
		case percentile < 80:
			transfer = proto.CloneOf(transfer)
			// A capture's reference differs from that of its hold, which it would otherwise share with the original.
			transfer.Reference = "conflict " + transfer.Kind.String()
		case percentile < 87:
			w.mutex.Lock()
			transfer = drawElement(w.sent)
			w.mutex.Unlock()
		}
		batch = append(batch, transfer)
		if rand.IntN(25) == 0 {
			batch = append(batch, w.drawGroup().members...)
		}
	}
	return batch
}

// drawKnownTransfer returns an operation that was recently sent, executed or dropped, or nil.
func (w *Workload) drawKnownTransfer() *api.Transfer {
	return cmp.Or(drawRecent(w, drawElement([]*[]*api.Transfer{&w.sent, &w.pending, &w.dropped})), drawRecent(w, &w.sent))
}

func (w *Workload) drawPayee(payer uint64) uint64 {
	for {
		if payee := drawElement(w.accounts); payee != payer {
			return payee
		}
	}
}

func (w *Workload) drawTransfer() *api.Transfer {
	payer := drawElement(w.accounts)
	transfer := &api.Transfer{From: payer, To: w.drawPayee(payer), Amount: drawAmount()}
	hold, payment := drawRecent(w, &w.holds), drawRecent(w, &w.payments)
	switch percentile := rand.IntN(100); {
	case percentile < 10:
		transfer = &api.Transfer{Kind: api.Kind_KIND_SPLIT, From: payer}
		w.addCredits(transfer, maxAmount)
	case percentile < 16:
		transfer.Kind, transfer.Amount, transfer.ExpiresAt = api.Kind_KIND_HOLD, 1+drawAmount()/5, newExpiry(rand.N(maxHoldDuration))
	case percentile < 22 && hold != nil:
		transfer = &api.Transfer{Kind: api.Kind_KIND_CAPTURE, From: hold.From, HoldId: hold.Id, Amount: rand.N(hold.Amount + 3)}
		if rand.IntN(3) == 0 {
			transfer.Amount = 0
			w.addCredits(transfer, hold.Amount)
		} else if transfer.Amount == 0 {
			transfer.WholeHold = new(true)
		}
		if w.record.OpeningVersion >= firstAsOfVersion && transfer.Amount > 0 && rand.IntN(2) == 0 {
			transfer.KeepOpen, transfer.Force = new(true), rand.IntN(3) == 0
		}
	case percentile < 25 && hold != nil:
		transfer = &api.Transfer{Kind: api.Kind_KIND_VOID, From: hold.From, HoldId: hold.Id}
	case percentile < 35 && payment != nil:
		credit := drawElement(listCredits(payment))
		transfer = &api.Transfer{Kind: api.Kind_KIND_REFUND, From: credit.To, To: payment.From, PaymentId: payment.Id, Amount: 1 + rand.N(credit.Amount)}
		if credit.To == payment.Refunder {
			transfer.Amount = 1 + rand.N(payment.Amount)
		}
		transfer.Force = rand.IntN(10) == 0
	case percentile < 36:
		transfer.Force = true
	case percentile < 40:
		transfer.ExpiresAt = newExpiry(rand.N(time.Second) - time.Second/2)
	case percentile < 41 && w.record.OpeningVersion >= firstAsOfVersion:
		transfer.To = unknownPayee
	case percentile < 47 && len(w.record.AssetAccounts) > 0:
		transfer = w.drawAssetTransfer()
	case percentile < 51 && hold != nil && w.record.OpeningVersion >= firstAsOfVersion:
		transfer = &api.Transfer{Kind: api.Kind_KIND_ADJUST_HOLD, From: hold.From, HoldId: hold.Id, Amount: 1 + rand.N(2*hold.Amount)}
	case percentile < 53 && w.record.OpeningVersion >= firstAsOfVersion:
		transfer.Amount, transfer.UpTo = 3*transfer.Amount, new(true)
	}
	transfer.Id, transfer.Reference = newID(), drawElement([]string{"", "order"})
	if w.record.OpeningVersion >= firstAsOfVersion {
		addLabels(transfer)
	}
	return transfer
}

// addCredits adds credits of about maxSum in all, and sometimes a refunder.
func (w *Workload) addCredits(transfer *api.Transfer, maxSum uint64) {
	creditCounts := map[uint64]int{}
	for range 1 + rand.IntN(maxSplitCredits) {
		credit := &api.Credit{To: w.drawPayee(transfer.From), Amount: 1 + rand.N(maxSum+1)/maxSplitCredits}
		transfer.Credits = append(transfer.Credits, credit)
		transfer.Amount += credit.Amount
		creditCounts[credit.To]++
	}
	if payee := transfer.Credits[0].To; creditCounts[payee] == 1 && rand.IntN(3) == 0 {
		transfer.Refunder = payee
	}
}

// registerTransfer offers a new operation to the other clients before it is sent, so that resends, cancels
// and lookups race with it.
func (w *Workload) registerTransfer(transfer *api.Transfer) *api.Transfer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sent = append(w.sent, transfer)
	w.createdAt[getKey(transfer)] = w.GetTime()
	if transfer.Kind == api.Kind_KIND_HOLD {
		w.holds = append(w.holds, transfer)
	}
	return transfer
}

// observeReceipts updates the state from which later requests are drawn. receipts is empty after a failed call.
func (w *Workload) observeReceipts(transfers []*api.Transfer, receipts []*api.Receipt) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, transfer := range transfers {
		key, receipt := getKey(transfer), &api.Receipt{}
		if index < len(receipts) {
			receipt = receipts[index]
		}
		epoch := w.epochs[key]
		// An account's change is known by its key only, and a linked transfer cannot be resent alone.
		_, isOpen := w.createdAt[key]
		if isPending(receipt.Status) && receipt.Epoch > epoch {
			epoch = receipt.Epoch
			if isOpen {
				w.pending = append(w.pending, transfer)
			}
		} else if receipt.Status == api.Status_STATUS_DROPPED && isOpen {
			w.dropped = append(w.dropped, transfer)
		}
		w.epochs[key] = epoch
		if isOrdered(receipt.Status) {
			w.height = max(w.height, receipt.Height)
			if createdAt, ok := w.createdAt[key]; ok {
				delete(w.createdAt, key)
				w.progress[receipt.Shard] = max(w.progress[receipt.Shard], createdAt)
				if transfer.Kind == api.Kind_KIND_TRANSFER && transfer.To != unknownPayee || len(transfer.Credits) > 0 {
					w.payments = append(w.payments, transfer)
				}
			}
		}
	}
}

func (w *Workload) createTransfers(ctx context.Context, node int, wait api.Wait, transfers ...*api.Transfer) ([]*api.Receipt, error) {
	response, err := callUnary(ctx, w.recorder, node, service.CreateTransfers, &api.CreateTransfersRequest{Transfers: transfers, Wait: wait})
	w.observeReceipts(transfers, response.GetReceipts())
	return response.GetReceipts(), err
}

func (w *Workload) resendUntilOrdered(ctx context.Context, transfer *api.Transfer) (receipt *api.Receipt, err error) {
	err = w.retryOnAnyNode(ctx, func(node int) error {
		receipts, err := w.createTransfers(ctx, node, api.Wait_WAIT_FINAL, transfer)
		if err != nil {
			return err
		}
		if len(receipts) != 1 || !isOrdered(receipts[0].Status) {
			return fmt.Errorf("the receipts are %v, expected one outcome", receipts)
		}
		receipt = receipts[0]
		return nil
	})
	return receipt, err
}

// submitOnStream sends batches on one stream. Each response is recorded as one for each of its batches.
func (w *Workload) submitOnStream(ctx context.Context, node int, batches ...[]*api.Transfer) {
	firstID, calls := 1+rand.Uint64()/2, make([]Call, len(batches))
	for index, transfers := range batches {
		calls[index] = w.beginCall(node, &api.SubmitTransfersRequest{Transfers: transfers, BatchId: firstID + uint64(index)})
		if index > 0 {
			calls[index].PreviousBatchID = firstID + uint64(index-1)
		}
		w.observeReceipts(transfers, nil)
	}
	stream, err := w.nodes[node].SubmitTransfers(ctx)
	if err != nil {
		return
	}
	defer stream.Close()
	// After a failed send, Receive returns the cause.
	for _, call := range calls {
		_ = stream.Send(call.Request.Message.(*api.SubmitTransfersRequest))
	}
	_ = stream.CloseSend()
	for err == nil {
		var response *api.SubmitTransfersResponse
		if response, err = stream.Receive(); err != nil {
			break
		}
		for _, batch := range response.Batches {
			number := batch.BatchId - firstID
			w.endCall(calls[number], &api.SubmitTransfersResponse{Batches: []*api.BatchReceipts{batch}}, nil)
			for position, index := range batch.Indexes {
				w.observeReceipts(batches[number][index:index+1], batch.Receipts[position:])
			}
		}
	}
	for _, call := range calls {
		w.endCall(call, &api.SubmitTransfersResponse{}, ignoreEOF(err))
	}
}

// spendAfterRead spends all the money that a read through any node has just shown.
func (w *Workload) spendAfterRead(ctx context.Context, node int, wait api.Wait) {
	payer := drawElement(w.accounts)
	response, _ := w.getAccounts(ctx, w.drawNode(), &api.GetAccountsRequest{Ids: []uint64{payer}})
	for _, account := range response.GetAccounts() {
		_, _ = w.createTransfers(ctx, node, wait, w.registerTransfer(&api.Transfer{Id: newID(), From: payer, To: w.drawPayee(payer), Amount: max(1, account.Available)}))
	}
}

func (w *Workload) cancelTransfer(ctx context.Context, node int, wait api.Wait) {
	transfer := drawRecent(w, &w.sent)
	if transfer == nil || rand.IntN(2) == 0 {
		transfer = w.registerTransfer(w.drawTransfer())
	} else if rand.IntN(4) == 0 {
		transfer = drawElement(w.drawGroup().members)
	}
	request := &api.CancelTransfersRequest{Keys: []*api.TransferKey{{Id: transfer.Id, From: transfer.From}}, Wait: wait}
	response, _ := callUnary(ctx, w.recorder, node, service.CancelTransfers, request)
	w.observeReceipts([]*api.Transfer{transfer}, response.GetReceipts())
}

// changeFreeze freezes or unfreezes the first account only, so that most debits can succeed.
func (w *Workload) changeFreeze(ctx context.Context, node int, wait api.Wait) {
	changes := []*api.FreezeChange{{Id: newID(), Account: w.accounts[0]}}
	if w.record.OpeningVersion >= firstAsOfVersion && rand.IntN(3) == 0 {
		changes[0].Cause = 15
	}
	var response receiptList
	if rand.IntN(3) == 0 {
		response, _ = callUnary(ctx, w.recorder, node, service.FreezeAccounts, &api.FreezeAccountsRequest{Changes: changes, Wait: wait})
	} else {
		response, _ = callUnary(ctx, w.recorder, node, service.UnfreezeAccounts, &api.UnfreezeAccountsRequest{Changes: changes, Wait: wait})
	}
	w.observeReceipts([]*api.Transfer{{Id: changes[0].Id, From: changes[0].Account}}, response.GetReceipts())
}

// createAccount sends a new or an earlier request, and reads the account through any node.
func (w *Workload) createAccount(ctx context.Context, node int) {
	creation := drawRecent(w, &w.creations)
	if creation == nil || rand.IntN(2) == 0 {
		creation = newAccountRequest(uint32(rand.N(w.record.ShardCount)))
		w.mutex.Lock()
		w.creations = append(w.creations, creation)
		w.mutex.Unlock()
	}
	if ids, err := w.createAllAccounts(ctx, node, &api.CreateAccountsRequest{Accounts: []*api.NewAccount{creation}}); err == nil {
		_, _ = w.getAccounts(ctx, w.drawNode(), &api.GetAccountsRequest{Ids: ids})
	}
}

// createAllAccounts makes one attempt, and fails unless every account of request is final.
func (w *Workload) createAllAccounts(ctx context.Context, node int, request *api.CreateAccountsRequest) ([]uint64, error) {
	response, err := callUnary(ctx, w.recorder, node, service.CreateAccounts, request)
	if index := slices.Index(response.GetIds(), 0); index >= 0 {
		err = fmt.Errorf("an account creation has the receipt {%v}, expected STATUS_FINAL", response.Receipts[index])
	}
	return response.GetIds(), err
}
