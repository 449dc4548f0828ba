package query

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// listPayments returns the payments of an operation that this shard's blocks record: all of them on the
// shard that decided it, and the consumed credits on any other. An escrow is no payment.
func (r *reader) listPayments(query *wire.OperationQuery) ([]*wire.RecordedPayment, error) {
	var payments []*wire.RecordedPayment
	err := r.visitOwnRecords(query, func(record store.Record) {
		addPayment := func(to block.AccountID, amount uint64) {
			payments = append(payments, &wire.RecordedPayment{To: uint64(to), Amount: amount, Height: uint64(record.Height)})
		}
		if record.Credit != nil && record.Credit.Kind != block.KindEscrow {
			addPayment(record.Credit.To, record.Credit.Amount)
		} else if record.Operation != nil && !record.Operation.HasFundedEscrow() {
			record.Operation.VisitPayments(addPayment)
		}
	})
	return payments, err
}
