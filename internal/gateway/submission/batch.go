package submission

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// reasonRateLimited is the one reason that no shard gives.
const reasonRateLimited = "rate_limited"

// countRefusals updates the metric once for each run of equal reasons.
func (s *Service) countRefusals(refusals []*pollardv1.Receipt) {
	start := 0
	for index, refusal := range refusals {
		if next := index + 1; next == len(refusals) || refusals[next].GetReason() != refusal.GetReason() {
			s.refusalCounts.WithLabelValues(refusal.GetReason()).Add(float64(next - start))
			start = next
		}
	}
}

// admitBatch is convert.ParseBatch under admission control. callerErr is the result of auth.ConfirmCaller.
func admitBatch[T convert.Element](ctx context.Context, s *Service, elements []T, parse func(T, *block.Operation) error, callerErr error, omitKeys bool,
) (b convert.Batch, operations []block.Operation) {
	admittedCount, denial := admitOperations(ctx, callerErr, len(elements), func(count int) int {
		for count > 0 && count < len(elements) && isLinked(elements[count-1]) {
			count++
		}
		return count
	})
	if !s.hasVersion5() {
		parse = requireLocalGroups(ctx, s, parse)
	}
	if transfers, areTransfers := any(elements).([]*pollardv1.Transfer); areTransfers && omitKeys && admittedCount == 0 {
		b = convert.RefuseBatch(s.ledger.ShardCount, transfers, denial)
	} else {
		b, operations = convert.ParseBatch(s.ledger.ShardCount, elements, authorizeParser(ctx, s, parse), admittedCount, denial)
	}
	b.SuspendedShards = s.ledger.GetConfig().GetSuspendedShards()
	s.countRefusals(b.Refusals)
	return b, operations
}

func isLinked(element any) bool {
	linkable, isLinkable := element.(interface{ GetLinked() bool })
	return isLinkable && linkable.GetLinked()
}

// admitOperations returns how many of count operations may enter, and the refusal of the others.
func admitOperations(ctx context.Context, callerErr error, count int, extendPrefix func(int) int) (admittedCount int, denial error) {
	if failure, hasFailed := errors.AsType[*connect.Error](callerErr); hasFailed {
		return 0, convert.NewRefusalError(receipt.RefusalUnavailable, failure.Message())
	}
	switch decision, caller := admission.AdmitOperations(ctx, count, extendPrefix), auth.GetCaller(ctx); {
	case decision.Count == count:
		return count, nil
	case decision.Cause == admission.CauseTokenRate:
		return decision.Count, &convert.RefusalError{
			Reason: reasonRateLimited, RetryAfter: max(decision.RetryAfter, time.Millisecond),
			Message: caller.GetAdmissionToken().DescribeRateLimit("operations"),
		}
	case decision.Cause == admission.CauseSurge:
		return 0, convert.NewRefusalError(receipt.RefusalOverloaded, "this token is far above its average rate")
	default:
		return decision.Count, convert.NewRefusalError(receipt.RefusalOverloaded, "this node is short of CPU")
	}
}

// runBatch is the body of every unary call that submits operations. field names elements in an error.
func runBatch[T convert.Element](ctx context.Context, s *Service, field string, elements []T, publicWait pollardv1.Wait,
	parse func(T, *block.Operation) error,
) ([]*pollardv1.Receipt, error) {
	return runBatchWith(ctx, s, field, elements, publicWait, parse, func(_ convert.Batch, operations []block.Operation, wait receipt.Wait) ([]receipt.Receipt, admission.WastedWork) {
		return s.collectAnswers(ctx, operations, wait)
	})
}

// runBatchWith is runBatch with collect in place of collectAnswers.
func runBatchWith[T convert.Element](ctx context.Context, s *Service, field string, elements []T, publicWait pollardv1.Wait,
	parse func(T, *block.Operation) error, collect func(convert.Batch, []block.Operation, receipt.Wait) ([]receipt.Receipt, admission.WastedWork),
) ([]*pollardv1.Receipt, error) {
	if err := cmp.Or(admission.CheckBatchSize(field, len(elements)), s.ledger.WaitUntilWritable(ctx)); err != nil {
		if connect.CodeOf(err) == connect.CodeFailedPrecondition && rpc.MayBeReplay(ctx) && mayHaveRun(ctx, s, elements, parse) {
			err = rpc.MarkRecentRefusal(err)
		}
		return nil, err
	}
	wait, err := convert.ParseWait(publicWait)
	if err != nil {
		return nil, err
	}
	b, operations := admitBatch(ctx, s, elements, parse, auth.ConfirmCaller(ctx, s.ledger), false)
	var answers []receipt.Receipt
	var waste admission.WastedWork
	if len(operations) > 0 {
		answers, waste = collect(b, operations, wait)
		s.hideFencedAnswers(ctx, answers)
	}
	return finishBatch(ctx, &b, answers, waste), nil
}

func (s *Service) hideFencedAnswers(ctx context.Context, answers []receipt.Receipt) {
	s.ledger.HideFencedOutcomes(ctx, len(answers), func(index int) *receipt.Receipt { return &answers[index] })
}

// finishBatch charges the waste of a unary call, and returns its receipts.
func finishBatch(ctx context.Context, b *convert.Batch, answers []receipt.Receipt, waste admission.WastedWork) []*pollardv1.Receipt {
	waste.RefusedCount += len(b.Refusals)
	waste.IsWholeCall = waste.RefusedCount+waste.ResentCount == len(b.Keys)+len(b.Refusals)
	admission.ChargeWaste(ctx, waste)
	return b.MergeReceipts(answers)
}
