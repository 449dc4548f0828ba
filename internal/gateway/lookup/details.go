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
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

const (
	// detailsTimeout bounds how long a known outcome waits for its details, as when a payee's shard is down.
	detailsTimeout = time.Second
	// creditBytes is the memory that one credit of a receipt's transfer takes, with the query of its refunds.
	creditBytes = 256
)

// detailsRead sets Transfer, Caller and RefundedAmount in the ordered receipts of a call, as far as it can read them.
type detailsRead struct {
	*transfersCall
	ordered  []*pollardv1.Receipt
	keys     reads.OrderedKeys
	deadline time.Time
}

func (c *transfersCall) readDetails(answers []receipt.Receipt) {
	d := &detailsRead{transfersCall: c, deadline: time.Now().Add(detailsTimeout)}
	for position, key := range c.batch.Keys {
		if answers[position].Height != 0 {
			d.ordered = append(d.ordered, c.response.Receipts[c.batch.Indexes[position]])
			d.keys.AddKey(key, &answers[position])
		}
	}
	if len(d.ordered) == 0 {
		c.finish()
		return
	}
	c.ledger.Reader.ReadOrderedRequests(&d.keys, d.getOptions(), func(operations []*block.Operation) {
		if len(operations) > maxLoopElements {
			go d.handleOperations(operations)
		} else {
			d.handleOperations(operations)
		}
	})
}

func (d *detailsRead) getOptions() query.Options {
	return backend.NewReadOptions(d.ctx, time.Until(d.deadline))
}

func (d *detailsRead) handleOperations(operations []*block.Operation) {
	operations, err := reserveDetails(d.ctx, operations)
	if err != nil {
		d.done(nil, err)
		return
	}
	var builder convert.ReceiptBuilder
	ordered, names := d.ordered, d.getCallerNames()
	for index, operation := range operations {
		if operation == nil {
			continue
		}
		ordered[index].Transfer = builder.BuildRequest(operation)
		ordered[index].AccountCode, ordered[index].Cause = convert.BuildControlFields(operation)
		if operation.Kind == block.KindSetLimits {
			ordered[index].Limits = convert.BuildChangedLimits(operation)
		}
		if int(operation.Caller) <= len(names) {
			ordered[index].Caller = new(names.GetName(operation.Caller))
		}
	}
	d.readRefundedAmounts(operations)
}

// callerNames has the names of the callers in config.
type callerNames struct {
	config *wire.Config
	names  convert.CallerNames
}

func (s *Service) getCallerNames() convert.CallerNames {
	config, cached := s.ledger.GetConfig(), s.callerNames.Load()
	if cached == nil || cached.config != config {
		cached = &callerNames{config: config, names: chain.ListCallerNames(config)}
		s.callerNames.Store(cached)
	}
	return cached.names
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

// readRefundedAmounts leaves out the amount of an operation unless the shards of all its payees answer.
func (d *detailsRead) readRefundedAmounts(operations []*block.Operation) {
	payments, indexes := listRefundablePayments(operations)
	if len(payments) == 0 || !d.ledger.Chain.Health().Healthy {
		d.finish()
		return
	}
	d.ledger.Reader.ReadRefunds(payments, &d.keys, d.getOptions(), func(amounts []*uint64, height block.Height) {
		for position, amount := range amounts {
			if answer := d.ordered[indexes[position]]; amount != nil {
				answer.RefundedAmount = new(answer.GetRefundedAmount() + *amount)
			}
		}
		for position, amount := range amounts {
			if amount == nil {
				d.ordered[indexes[position]].RefundedAmount = nil
			}
		}
		d.laterHeight = max(d.laterHeight, height)
		d.finish()
	})
}

// listRefundablePayments also returns the index of each payment's operation.
func listRefundablePayments(operations []*block.Operation) (payments []block.Payment, indexes []int) {
	for index, operation := range operations {
		if operation == nil {
			continue
		}
		start := len(payments)
		operation.VisitPaymentTotals(func(payment block.Payment, totals block.PaymentTotals) {
			if totals.Paid != 0 && !slices.Contains(payments[start:], payment) {
				payments, indexes = append(payments, payment), append(indexes, index)
			}
		})
	}
	return payments, indexes
}
