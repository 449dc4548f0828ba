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
	next := &b.transfers[0].payment
	handler := &transferHandler{caller: s, onUpdates: onUpdates}
	handler.update[0].ID, handler.update[0].From = next.id, next.from
	request := &pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{next.createMessage()}}
	s.startCall(pollardv1connect.LedgerServiceCreateTransfersProcedure, request, next.from, handler)
}

// transferHandler resends a transfer under its ID until it has an outcome, by the SDK's rules.
type transferHandler struct {
	caller    *singleCaller
	onUpdates func([]client.Update)
	// update has the receipt to report if the call ends now.
	update [1]client.Update
	// isInDoubt is set once an attempt may have executed the transfer. A refusal describes one attempt, so from then on none is reported.
	isInDoubt bool
}

func (h *transferHandler) handleAnswer(call *singleCall, response []byte, err error) {
	key := h.update[0].Key()
	answer := client.Receipt{ID: key.ID, From: key.From}
	if isRefusal(err) {
		answer.Status, answer.Reason, answer.RetryAfter = client.StatusRefused, receipt.RefusalOverloaded.String(), overloadRetryDelay
	} else if err == nil {
		if err := h.caller.decodeReceipt(response, new(pollardv1.CreateTransfersResponse), &answer); err != nil {
			h.handleAbort(fmt.Errorf("the answer to transfer %s of account %d: %w", key.ID, key.From, err))
			return
		}
	}
	isRefused := answer.Status == client.StatusRefused
	switch {
	case answer.IsOrdered(), isRefused && !h.isInDoubt && (answer.RetryAfter == 0 || !h.caller.options.RetryRefusals):
		h.reportReceipt(&answer, true)
		return
	case isRefused && h.isInDoubt && answer.RetryAfter == 0:
		h.handleAbort(context.DeadlineExceeded)
		return
	case answer.IsPending(), answer.Status == client.StatusDropped, isRefused && !h.isInDoubt:
		h.reportReceipt(&answer, false)
	}
	if !isRefused && answer.Status != client.StatusDropped {
		h.isInDoubt = true
	}
	if err == nil && (answer.Status == client.StatusUnknown || answer.Reason == receipt.RefusalUnavailable.String() || call.isIndirect && !isRefused) {
		call.failedNode = call.node
	}
	call.scheduleResend(answer.RetryAfter)
}

func (h *transferHandler) handleAbort(err error) {
	if !errors.Is(err, context.DeadlineExceeded) {
		h.caller.stop(err)
	}
	last := h.update[0].Receipt
	if h.isInDoubt || last.Status != client.StatusRefused {
		last = client.Receipt{ID: last.ID, From: last.From}
	}
	h.reportReceipt(&last, true)
}

func (h *transferHandler) reportReceipt(answer *client.Receipt, isLast bool) {
	h.update[0].Receipt, h.update[0].Last = *answer, isLast
	h.onUpdates(h.update[:])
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
	accounts := make([]client.Account, 1)
	s.startRead(pollardv1connect.LedgerServiceGetAccountsProcedure, &pollardv1.GetAccountsRequest{Ids: ids}, ids[0],
		func(response []byte) error { return s.decodeAccount(response, &accounts[0]) }, func(err error) { done(accounts, err) })
}

func (s *singleCaller) readReceipts(keys []client.Key, done func([]client.Receipt, error)) {
	key := keys[0]
	receipts := []client.Receipt{{ID: key.ID, From: key.From}}
	request := &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: key.ID.String(), From: key.From}}, StatusOnly: true}
	s.startRead(pollardv1connect.LedgerServiceGetTransfersProcedure, request, key.From,
		func(response []byte) error {
			return s.decodeReceipt(response, new(pollardv1.GetTransfersResponse), &receipts[0])
		},
		func(err error) { done(receipts, err) })
}

func (s *singleCaller) readEntries(request *pollardv1.ListEntriesRequest, done func(*pollardv1.ListEntriesResponse, error)) {
	page := new(pollardv1.ListEntriesResponse)
	s.startRead(pollardv1connect.LedgerServiceListEntriesProcedure, request, request.GetAccount(),
		func(response []byte) error { return s.encoding.Unmarshal(response, page) }, func(err error) { done(page, err) })
}

// decodeAccount sets the fields of account that the checks use.
func (s *singleCaller) decodeAccount(encoded []byte, account *client.Account) error {
	response := new(pollardv1.GetAccountsResponse)
	if err := s.encoding.Unmarshal(encoded, response); err != nil {
		return err
	}
	accounts := response.GetAccounts()
	if len(accounts) != 1 {
		return fmt.Errorf("the response has %d accounts, expected 1", len(accounts))
	}
	account.ID, account.Height, account.Balance = accounts[0].GetId(), response.GetHeight(), accounts[0].GetBalance()
	return nil
}

// decodeReceipt completes answer, whose ID and From the receipt must have.
func (s *singleCaller) decodeReceipt(encoded []byte, response interface{ GetReceipts() []*pollardv1.Receipt }, answer *client.Receipt) error {
	if err := s.encoding.Unmarshal(encoded, response); err != nil {
		return err
	}
	receipts := response.GetReceipts()
	if len(receipts) != 1 {
		return fmt.Errorf("the response has %d receipts, expected 1", len(receipts))
	}
	message := receipts[0]
	if id, _ := syntax.ParseUUID(message.GetId()); id != answer.ID || message.GetFrom() != answer.From {
		return fmt.Errorf("the receipt is about transfer %q of account %d, expected %s of %d", message.GetId(), message.GetFrom(), answer.ID, answer.From)
	}
	answer.Status, answer.Shard, answer.Reason, answer.Message = message.GetStatus(), message.GetShard(), message.GetReason(), message.GetMessage()
	answer.Epoch, answer.Number, answer.Height = message.GetEpoch(), message.GetNumber(), message.GetHeight()
	answer.RetryAfter = time.Duration(message.GetRetryAfterMs()) * time.Millisecond
	return nil
}
