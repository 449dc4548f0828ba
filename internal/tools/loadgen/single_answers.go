package loadgen

import (
	"context"
	"errors"
	"fmt"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// overloadRetryDelay is a node's hint with resource_exhausted.
const overloadRetryDelay = 250 * time.Millisecond

func (s *singleCaller) submitBatch(b *batch, onUpdates func([]client.Update)) {
	handler := &transferHandler{caller: s, batch: b, onUpdates: onUpdates, open: make([]openTransfer, len(b.transfers))}
	for index := range b.transfers {
		update := &handler.open[index].update
		update.Index, update.ID, update.From = index, b.transfers[index].id, b.transfers[index].from
	}
	s.startCall(pollardv1connect.LedgerServiceCreateTransfersProcedure, handler.createRequest(), b.transfers[0].from, handler)
}

// transferHandler resends each transfer of a call under its ID until it has an outcome, by the SDK's rules.
type transferHandler struct {
	caller    *singleCaller
	batch     *batch
	onUpdates func([]client.Update)
	// open has the transfers of the call's newest attempt, in its order.
	open []openTransfer
}

type openTransfer struct {
	// update has the receipt to report if the call ends now.
	update client.Update
	// isInDoubt is set once an attempt may have executed the transfer. A refusal describes one attempt, so from then on none is reported.
	isInDoubt bool
}

func (h *transferHandler) createRequest() *pollardv1.CreateTransfersRequest {
	transfers := make([]*pollardv1.Transfer, len(h.open))
	for position := range h.open {
		transfers[position] = h.batch.transfers[h.open[position].update.Index].createMessage()
	}
	return &pollardv1.CreateTransfersRequest{Transfers: transfers}
}

func (h *transferHandler) handleAnswer(call *singleCall, response []byte, err error) {
	answers := make([]client.Receipt, len(h.open))
	for position := range answers {
		answer := &answers[position]
		answer.ID, answer.From = h.open[position].update.ID, h.open[position].update.From
		if isRefusal(err) {
			answer.Status, answer.Reason, answer.RetryAfter = client.StatusRefused, receipt.RefusalOverloaded.String(), overloadRetryDelay
		}
	}
	if err == nil {
		if err := h.caller.decodeReceipts(response, new(pollardv1.CreateTransfersResponse), answers); err != nil {
			h.handleAbort(fmt.Errorf("the answer to transfer %s of account %d: %w", answers[0].ID, answers[0].From, err))
			return
		}
	}
	var retryAfter time.Duration
	updates, remaining := make([]client.Update, 0, len(answers)), h.open[:0]
	for position := range answers {
		transfer, answer := h.open[position], &answers[position]
		if transfer.applyAnswer(answer, h.caller.options.RetryRefusals) {
			updates = append(updates, transfer.update)
		}
		if transfer.update.Last {
			continue
		}
		remaining, retryAfter = append(remaining, transfer), max(retryAfter, answer.RetryAfter)
		if err == nil && (answer.Status == client.StatusUnknown || answer.Reason == receipt.RefusalUnavailable.String() || call.isIndirect && answer.Status != client.StatusRefused) {
			call.failedNode = call.node
		}
	}
	h.open = remaining
	if len(updates) > 0 {
		h.onUpdates(updates)
	}
	if len(remaining) == 0 {
		return
	}
	if len(remaining) < len(answers) {
		call.request, _ = h.caller.encoding.MarshalAppend(nil, h.createRequest()) // The generator's messages are valid.
	}
	call.scheduleResend(retryAfter)
}

// applyAnswer reports whether the answer to an attempt has changed update.
func (t *openTransfer) applyAnswer(answer *client.Receipt, retriesRefusals bool) bool {
	isRefused := answer.Status == client.StatusRefused
	t.isInDoubt = t.isInDoubt || !isRefused && answer.Status != client.StatusDropped
	switch {
	case answer.IsOrdered(), isRefused && !t.isInDoubt && (answer.RetryAfter == 0 || !retriesRefusals):
		t.update.Receipt, t.update.Last = *answer, true
	case isRefused && t.isInDoubt && answer.RetryAfter == 0:
		t.abort()
	case answer.IsPending(), answer.Status == client.StatusDropped, isRefused && !t.isInDoubt:
		t.update.Receipt = *answer
	default:
		return false
	}
	return true
}

// abort ends the transfer with an unknown outcome, unless every attempt was refused.
func (t *openTransfer) abort() {
	if t.isInDoubt || t.update.Status != client.StatusRefused {
		t.update.Receipt = client.Receipt{ID: t.update.ID, From: t.update.From}
	}
	t.update.Last = true
}

func (h *transferHandler) handleAbort(err error) {
	if !errors.Is(err, context.DeadlineExceeded) {
		h.caller.stop(err)
	}
	updates := make([]client.Update, len(h.open))
	for position := range h.open {
		h.open[position].abort()
		updates[position] = h.open[position].update
	}
	h.onUpdates(updates)
}

// readHandler resends a read after a temporary error. It gets the response or the error that ends the call.
type readHandler func(response []byte, err error)

func (h readHandler) handleAnswer(call *singleCall, response []byte, err error) {
	switch {
	case err == nil || isRefusal(err) && !call.caller.options.RetryRefusals:
		h(response, err)
	case isRefusal(err):
		call.scheduleResend(overloadRetryDelay)
	default:
		call.scheduleResend(0)
	}
}

func (h readHandler) handleAbort(err error) { h(nil, err) }

// startRead calls decode with the response, unless the read fails, and then done. A malformed response ends the run.
func (s *singleCaller) startRead(procedure string, request any, account uint64, decode func([]byte) error, done func(error)) {
	s.startCall(procedure, request, account, readHandler(func(response []byte, err error) {
		if err == nil {
			err = decode(response)
			if err != nil {
				s.stop(fmt.Errorf("the answer of %s for account %d: %w", procedure, account, err))
			}
		}
		done(err)
	}))
}

func (s *singleCaller) readAccounts(ids []uint64, done func([]client.Account, error)) {
	accounts := make([]client.Account, len(ids))
	s.startRead(pollardv1connect.LedgerServiceGetAccountsProcedure, &pollardv1.GetAccountsRequest{Ids: ids}, ids[0],
		func(response []byte) error { return s.decodeAccounts(response, accounts) }, func(err error) { done(accounts, err) })
}

func (s *singleCaller) readReceipts(keys []client.Key, done func([]client.Receipt, error)) {
	receipts, request := make([]client.Receipt, len(keys)), &pollardv1.GetTransfersRequest{Keys: make([]*pollardv1.TransferKey, len(keys)), StatusOnly: true}
	for index, key := range keys {
		receipts[index].ID, receipts[index].From = key.ID, key.From
		request.Keys[index] = &pollardv1.TransferKey{Id: key.ID.String(), From: key.From}
	}
	s.startRead(pollardv1connect.LedgerServiceGetTransfersProcedure, request, keys[0].From,
		func(response []byte) error {
			return s.decodeReceipts(response, new(pollardv1.GetTransfersResponse), receipts)
		},
		func(err error) { done(receipts, err) })
}

func (s *singleCaller) readEntries(request *pollardv1.ListEntriesRequest, done func(*pollardv1.ListEntriesResponse, error)) {
	page := new(pollardv1.ListEntriesResponse)
	s.startRead(pollardv1connect.LedgerServiceListEntriesProcedure, request, request.GetAccount(),
		func(response []byte) error { return s.encoding.Unmarshal(response, page) }, func(err error) { done(page, err) })
}

// decodeAccounts sets the fields of accounts that the checks use.
func (s *singleCaller) decodeAccounts(encoded []byte, accounts []client.Account) error {
	response := new(pollardv1.GetAccountsResponse)
	if err := s.encoding.Unmarshal(encoded, response); err != nil {
		return err
	}
	if count := len(response.GetAccounts()); count != len(accounts) {
		return fmt.Errorf("the response has %d accounts, expected %d", count, len(accounts))
	}
	for index, message := range response.GetAccounts() {
		account := &accounts[index]
		account.ID, account.Height, account.Balance = message.GetId(), response.GetHeight(), message.GetBalance()
	}
	return nil
}

// decodeReceipts completes answers, whose ID and From the receipts must have.
func (s *singleCaller) decodeReceipts(encoded []byte, response interface{ GetReceipts() []*pollardv1.Receipt }, answers []client.Receipt) error {
	if err := s.encoding.Unmarshal(encoded, response); err != nil {
		return err
	}
	if count := len(response.GetReceipts()); count != len(answers) {
		return fmt.Errorf("the response has %d receipts, expected %d", count, len(answers))
	}
	for index, message := range response.GetReceipts() {
		answer := &answers[index]
		if id, _ := syntax.ParseUUID(message.GetId()); id != answer.ID || message.GetFrom() != answer.From {
			return fmt.Errorf("the receipt is about transfer %q of account %d, expected %s of %d", message.GetId(), message.GetFrom(), answer.ID, answer.From)
		}
		answer.Status, answer.Shard, answer.Reason, answer.Message = message.GetStatus(), message.GetShard(), message.GetReason(), message.GetMessage()
		answer.Epoch, answer.Number, answer.Height = message.GetEpoch(), message.GetNumber(), message.GetHeight()
		answer.RetryAfter = time.Duration(message.GetRetryAfterMs()) * time.Millisecond
	}
	return nil
}
