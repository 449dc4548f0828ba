package lookup

import (
	"context"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// transfersCall is a call of GetTransfers in progress. Each step starts the next.
type transfersCall struct {
	*Service
	ctx     context.Context
	request *pollardv1.GetTransfersRequest
	done    func(*pollardv1.GetTransfersResponse, error)

	batch    convert.Batch
	response pollardv1.GetTransfersResponse
	// laterHeight includes every ending of a hold and every refund that the receipts show.
	laterHeight block.Height
}

// StartGetTransfers serves GetTransfers. It never blocks, and calls done once, on any goroutine.
func (s *Service) StartGetTransfers(ctx context.Context, request *pollardv1.GetTransfersRequest, done func(*pollardv1.GetTransfersResponse, error)) {
	keys := request.GetKeys()
	if err := admission.AdmitElements(ctx, "keys", len(keys)); err != nil {
		done(nil, err)
		return
	}
	c := &transfersCall{Service: s, ctx: ctx, request: request, done: done}
	c.batch, _ = convert.ParseBatch(s.ledger.ShardCount, keys, newKeyParser(auth.GetCaller(ctx)), len(keys), nil)
	lookups := make([]receipt.Lookup, len(c.batch.Keys))
	for position, index := range c.batch.Indexes {
		lookups[position] = receipt.Lookup{Key: c.batch.Keys[position], Epoch: block.Epoch(keys[index].GetEpoch())}
	}
	s.ledger.Reader.LookUpReceipts(lookups, backend.NewReadOptions(ctx, reads.MaxTimeoutWithClosures), func(answers []receipt.Receipt) {
		if len(answers) > maxLoopElements {
			go c.handleAnswers(answers)
		} else {
			c.handleAnswers(answers)
		}
	})
}

func (c *transfersCall) handleAnswers(answers []receipt.Receipt) {
	var unknownEndings []uint32
	for position := range answers {
		switch answer := &answers[position]; {
		case !answer.IsHoldWithUnknownEnding():
			c.laterHeight = max(c.laterHeight, answer.HoldEndingHeight)
		case c.request.GetAllowUnknownHoldEnding():
			answer.Status, unknownEndings = receipt.StatusFinal, append(unknownEndings, c.batch.Indexes[position])
		default:
			*answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
		}
	}
	c.response.Receipts = c.batch.MergeReceipts(answers)
	for _, index := range unknownEndings {
		c.response.Receipts[index].HoldEndingUnknown = new(true)
	}
	if c.request.GetStatusOnly() {
		c.finish()
	} else {
		c.readDetails(answers)
	}
}

func (c *transfersCall) finish() {
	if slices.ContainsFunc(c.response.Receipts, showsLaterOperation) {
		c.response.Height = new(uint64(max(c.laterHeight, c.ledger.Chain.View().Height)))
	}
	c.done(&c.response, nil)
}

func showsLaterOperation(answer *pollardv1.Receipt) bool {
	return answer.HoldEnding != nil || answer.GetRefundedAmount() > 0
}

// newKeyParser accepts a key if its cancellation is valid. Without the read scope, caller must also have its payer.
func newKeyParser(caller *auth.Caller) func(*pollardv1.TransferKey, *block.Operation) error {
	return func(key *pollardv1.TransferKey, operation *block.Operation) error {
		if err := convert.ParseCancellation(key, operation); err != nil || caller.HasScope(auth.ScopeRead) || caller.HasPayer(operation.From) {
			return err
		}
		return convert.NewRefusalError(receipt.RefusalPermissionDenied,
			fmt.Sprintf("account %d is not among the payers of token %q, so its lookup needs the scope read", operation.From, caller.Name))
	}
}
