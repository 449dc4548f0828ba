package submission

import (
	"context"
	"slices"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// captureLookupTimeout bounds how long empty captures delay their batch.
const captureLookupTimeout = time.Second

var (
	// errAmountMissing does not have the reason "invalid", which tells a caller that every earlier attempt was refused too.
	errAmountMissing = &convert.RefusalError{
		Reason:  "amount_missing",
		Message: "the capture has amount 0 and no credits: set wholeHold to capture the whole hold, or void the hold to capture nothing",
	}
	errCaptureUnsettled = convert.NewRefusalError(receipt.RefusalUnavailable,
		"a capture of this payer has no amount, credits or wholeHold, and the outcome of its id is not known yet")
)

type transferParser = func(*pollardv1.Transfer, *block.Operation) error

// isEmptyCapture reports whether transfer is a capture that does not say what it pays. No encoding distinguishes an
// omitted amount from 0: generated clients omit zeros in JSON too.
func isEmptyCapture(transfer *pollardv1.Transfer) bool {
	return transfer.GetKind() == pollardv1.Kind_KIND_CAPTURE && transfer.GetAmount() == 0 && len(transfer.GetCredits()) == 0 && !transfer.GetWholeHold()
}

// mayParserWait reports whether the parsers of transfers may block.
func (s *Service) mayParserWait(transfers []*pollardv1.Transfer) bool {
	return !s.hasVersion5() || slices.ContainsFunc(transfers, isEmptyCapture)
}

// newTransferParser returns a parser of transfers. A shard would pay the whole hold for an empty capture, so one passes
// only if its ID has ended: the shard then answers with the recorded outcome, or a conflict.
func (s *Service) newTransferParser(ctx context.Context, transfers []*pollardv1.Transfer) transferParser {
	parse := convert.ParseTransfer
	if !s.hasVersion5() {
		parse = newVersion4TransferParser(s.newViewChecker(ctx))
	}
	if !slices.ContainsFunc(transfers, isEmptyCapture) {
		return parse
	}
	var lookups []receipt.Lookup
	for _, transfer := range transfers {
		var operation block.Operation
		if isEmptyCapture(transfer) && convert.ParseTransfer(transfer, &operation) == nil && operation.Validate() == nil &&
			auth.GetCaller(ctx).HasPayer(operation.From) {
			lookups = append(lookups, receipt.Lookup{Key: operation.Key()})
		}
	}
	outcomes := s.lookUpOutcomes(ctx, lookups, min(captureLookupTimeout, computeParseTimeout(ctx)))
	return func(transfer *pollardv1.Transfer, operation *block.Operation) error {
		if err := parse(transfer, operation); err != nil || !isEmptyCapture(transfer) {
			return err
		}
		switch outcome, wasLookedUp := outcomes[operation.Key()]; {
		case !wasLookedUp || outcome.Status == receipt.StatusNotFound:
			return errAmountMissing
		case !outcome.Status.IsOrdered():
			return errCaptureUnsettled
		}
		return nil
	}
}

// newVersion4TransferParser refuses a credit of 0 while a node of the previous release may run, which would refuse its resend.
func newVersion4TransferParser(views *backend.ViewChecker) transferParser {
	return func(transfer *pollardv1.Transfer, operation *block.Operation) error {
		err := convert.ParseTransfer(transfer, operation)
		if err == nil && len(transfer.GetCredits()) > len(operation.GetDetails().Legs) {
			return requireVersion5(views, "a credit of amount 0")
		}
		return err
	}
}

// lookUpOutcomes returns the receipt of each key of lookups, which is unknown if ctx ends.
func (s *Service) lookUpOutcomes(ctx context.Context, lookups []receipt.Lookup, timeout time.Duration) map[block.Key]receipt.Receipt {
	answers, err := s.ledger.LookUpReceipts(ctx, lookups, timeout)
	if err != nil {
		answers = make([]receipt.Receipt, len(lookups))
	}
	outcomes := make(map[block.Key]receipt.Receipt, len(lookups))
	for index, lookup := range lookups {
		outcomes[lookup.Key] = answers[index]
	}
	return outcomes
}
