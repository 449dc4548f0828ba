package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

type holdChange struct {
	height   block.Height
	reserved uint64
}

// getReservedAt returns what the hold reserves at height. That is 0 if r is nil or no successful hold.
func (r *record) getReservedAt(height block.Height) uint64 {
	if r == nil || r.operation.Kind != block.KindHold || r.operation.Result != block.ResultOK || r.entry.Height > height {
		return 0
	}
	reserved := r.operation.Amount
	for _, change := range r.changes {
		if change.height <= height {
			reserved = change.reserved
		}
	}
	return reserved
}

func (r *record) getReserved() uint64 { return r.getReservedAt(math.MaxUint64) }

// computeHoldChange returns what operation pays of a hold for payee that reserves reserved, and what then remains of it.
func computeHoldChange(operation *block.Operation, payee block.AccountID, reserved uint64) (legs []block.Leg, captured, remainder uint64) {
	switch operation.Kind {
	case block.KindAdjustHold:
		remainder = operation.Amount
	case block.KindCapture:
		legs, captured = operation.Details.Legs, cmp.Or(operation.Amount, reserved)
		if len(legs) == 0 {
			legs = []block.Leg{{To: payee, Amount: captured}}
		}
		if operation.Details.KeepOpen {
			remainder = reserved - captured
		}
	default:
	}
	return legs, captured, remainder
}

// changeHold applies a successful operation to the hold that it names, and returns what it pays.
func (m *model) changeHold(height block.Height, operation *block.Operation) []block.Leg {
	hold := m.records[operation.Details.Target]
	reserved := hold.getReserved()
	legs, captured, remainder := computeHoldChange(operation, hold.operation.To, reserved)
	if remainder == 0 {
		hold.holdEnding, hold.holdEndHeight = operation.Kind, height
	}
	hold.changes = append(slices.Clip(hold.changes), holdChange{height, remainder})
	m.updateAccount(operation.From, func(payer *modelAccount) { payer.held += remainder - reserved })
	if remainder <= reserved-captured {
		m.releaseDebit(hold, reserved-captured, remainder)
	}
	return legs
}

// getAvailable leaves out incoming, like getSpendable.
func (a modelAccount) getAvailable() uint64 {
	return uint64(max(a.balance-int64(a.incoming+a.held), 0))
}

// computeDebit returns what a debit, a new hold or an adjustment takes of its payer's funds.
func (m *model) computeDebit(operation *block.Operation) uint64 {
	switch details := operation.GetDetails(); {
	case operation.Kind == block.KindAdjustHold:
		return operation.Amount - min(m.records[details.Target].getReserved(), operation.Amount)
	case details.UpTo:
		return min(operation.Amount, m.accounts[operation.From].getAvailable())
	}
	return operation.Amount
}

// checkShortfall compares what a successful operation has recorded with the model, which has not applied it yet.
func (m *model) checkShortfall(operation *block.Operation) error {
	if details, paid := operation.GetDetails(), m.computeDebit(operation); details.UpTo && details.Resolved.Shortfall != operation.Amount-paid {
		return fmt.Errorf("expected a payment of %d", paid)
	}
	return nil
}

// checkShortfallHeight requires that a read at the recorded height shows no more available than the successful sweep has paid.
func (m *model) checkShortfallHeight(entry *block.Entry, sweep *block.Operation) error {
	details := sweep.Details
	height, isRecorded := details.Resolved.AsOfHeight.Get()
	switch paid := sweep.Amount - details.Resolved.Shortfall; {
	case isRecorded != (paid < sweep.Amount) || height >= entry.Height:
		return errors.New("expected an earlier height exactly with a shortfall")
	// Earlier members may have spent a part.
	case isRecorded && details.Link.Index == 0 && m.projections[height].accounts[sweep.From].getAvailable() > paid:
		return fmt.Errorf("a read at height %d shows more than was paid: the payer is %+v", height, m.states[height][sweep.From])
	}
	return nil
}
