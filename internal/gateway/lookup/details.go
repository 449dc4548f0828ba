package lookup

import (
	"context"
	"slices"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	// detailsTimeout bounds how long a known outcome waits for its details, as when a payee's shard is down.
	detailsTimeout = time.Second
	// creditBytes is the memory that one credit of a receipt's transfer takes, with the query of its refunds.
	creditBytes = 256
)

// addDetails sets Transfer, Caller and RefundedAmount in the ordered ones of receipts, as far as it can read them.
// receipts[indexes[i]] is about keys[i].
func (s *Service) addDetails(ctx context.Context, keys []block.Key, indexes []uint32, receipts []*pollardv1.Receipt) error {
	var ordered []*pollardv1.Receipt
	var orderedKeys []backend.ShardKey
	var height block.Height
	for position, key := range keys {
		if answer := receipts[indexes[position]]; answer.GetHeight() != 0 {
			ordered, height = append(ordered, answer), max(height, block.Height(answer.GetHeight()))
			orderedKeys = append(orderedKeys, backend.ShardKey{Key: key, Shard: key.From.Shard(s.ledger.ShardCount)})
		}
	}
	if len(ordered) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, detailsTimeout))
	defer cancel()
	view := s.ledger.Chain.View()
	operations, _ := s.ledger.ReadOperations(ctx, max(height, view.Height), orderedKeys) // A failed read leaves nil.
	var builder convert.ReceiptBuilder
	names := convert.CallerNames(chain.ListCallerNames(s.ledger.GetConfig()))
	operations, err := reserveDetails(ctx, operations)
	if err != nil {
		return err
	}
	for index, operation := range operations {
		if operation == nil {
			continue
		}
		ordered[index].Transfer = builder.BuildRequest(operation)
		ordered[index].AccountCode, ordered[index].Cause = convert.BuildControlFields(operation)
		if operation.Kind == block.KindSetLimits {
			change := convert.BuildLimitChange(operation)
			ordered[index].Limits = &pollardv1.ChangedLimits{
				OverdraftLimit: change.OverdraftLimit, DailyDebitLimit: change.DailyDebitLimit, RemoveDailyDebitLimit: change.RemoveDailyDebitLimit,
			}
		}
		if int(operation.Caller) <= len(names) {
			ordered[index].Caller = new(names.GetName(operation.Caller))
		}
	}
	s.addRefundedAmounts(ctx, operations, ordered)
	return nil
}

// reserveDetails returns the prefix of operations whose details fit the token's share of memory. It fails only if none
// does: those of a whole request can exceed the share, and no retry would help.
func reserveDetails(ctx context.Context, operations []*block.Operation) ([]*block.Operation, error) {
	hasReserved := false
	for index, operation := range operations {
		if operation == nil {
			continue
		}
		if err := admission.Reserve(ctx, int64(operation.Weight())*creditBytes); err != nil && hasReserved {
			return operations[:index], nil
		} else if err != nil {
			return nil, err
		}
		hasReserved = true
	}
	return operations, nil
}

// refundedPayment is one refundable part of the operation at index.
type refundedPayment struct {
	block.Payment
	index int
	// amount is nil until the payee's shard has answered.
	amount *uint64
}

// addRefundedAmounts reads at a linearizable height, so that the sum includes every refund that was final before the call.
func (s *Service) addRefundedAmounts(ctx context.Context, operations []*block.Operation, receipts []*pollardv1.Receipt) {
	payments := listRefundablePayments(operations)
	if len(payments) == 0 || !s.ledger.Chain.Health().Healthy {
		return
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return
	}
	getShard := func(index int) block.ShardID { return payments[index].Payee.Shard(s.ledger.ShardCount) }
	_ = backend.ForEachShard(len(payments), getShard, func(shard block.ShardID, indexes []int) error { // A failed read leaves nil.
		request := new(wire.RefundsQuery)
		for _, index := range indexes {
			request.Keys, request.Payees = append(request.Keys, query.EncodeKey(payments[index].Key)), append(request.Payees, uint64(payments[index].Payee))
		}
		answer, err := s.ledger.QueryShard(ctx, shard, height, &wire.ShardQuery{Query: &wire.ShardQuery_Refunds{Refunds: request}})
		if amounts := answer.GetRefundedAmounts(); err == nil && len(amounts) == len(indexes) {
			for position, index := range indexes {
				payments[index].amount = &amounts[position]
			}
		}
		return err
	})
	for _, payment := range payments {
		if payment.amount != nil {
			receipts[payment.index].RefundedAmount = new(receipts[payment.index].GetRefundedAmount() + *payment.amount)
		}
	}
	for _, payment := range payments {
		if payment.amount == nil {
			receipts[payment.index].RefundedAmount = nil
		}
	}
}

func listRefundablePayments(operations []*block.Operation) (payments []refundedPayment) {
	for index, operation := range operations {
		if operation == nil {
			continue
		}
		start := len(payments)
		operation.VisitPaymentTotals(func(payment block.Payment, totals block.PaymentTotals) {
			if next := (refundedPayment{Payment: payment, index: index}); totals.Paid != 0 && !slices.Contains(payments[start:], next) {
				payments = append(payments, next)
			}
		})
	}
	return payments
}
