package shard

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/store"
)

// executeForward is the path of every operation. It looks for a duplicate, applies admission control,
// and executes. An operation that would fail waits until the leader is sure of its inputs.
func (l *leader) executeForward(forward *Forward, admission *admission) {
	updates, ok := l.findRecordedOutcomes(forward.Operations)
	if !ok {
		return
	}
	l.builder.State().PrefetchAccounts(&block.Body{Operations: forward.Operations})
	answered := updates[:0]
	for _, update := range updates {
		operation := &forward.Operations[update.Index]
		if update.Status == receipt.StatusNotFound {
			var isDecided bool
			update.Receipt, isDecided = l.decideOperation(operation, forward.Admin, admission)
			if !l.isCurrent() {
				return
			}
			if !isDecided {
				if l.deferOperation(forward, update.Index) {
					continue
				}
				update.Receipt = admission.refuse(operation, receipt.RefusalOverloaded, 0)
			}
		}
		answered = append(answered, update)
	}
	admission.recordRefusals()
	if len(answered) > 0 {
		forward.Reply(answered)
	}
}

// findRecordedOutcomes returns an update for each operation: its ordered outcome, a conflict, or
// StatusNotFound. The slice is valid until the next call. It returns false if the store failed.
func (l *leader) findRecordedOutcomes(operations []block.Operation) ([]receipt.Update, bool) {
	keys, updates := l.keyBuffer[:0], l.updateBuffer[:0]
	for index := range operations {
		keys = append(keys, operations[index].Key())
		updates = append(updates, receipt.Update{Index: index, Receipt: receipt.Receipt{Status: receipt.StatusNotFound}})
	}
	l.keyBuffer, l.updateBuffer = keys, updates
	ok := l.findRecords(keys, func(index int, record store.Record) {
		if isOwnRecord(record, keys[index]) {
			updates[index].Receipt = l.answerDuplicate(&operations[index], record.Operation, l.newOrderedReceipt(record))
		}
	}, func(index int) {
		updates[index].Receipt = l.newArchivedReceipt()
	})
	return updates, ok
}

// findRecords is store.FindRecords with error handling. It calls onArchived for each key whose records
// are in an archive that cannot be read, and returns false if the store failed.
func (r *Replica) findRecords(keys []block.Key, visit func(index int, record store.Record), onArchived func(index int)) bool {
	err := r.store.FindRecords(keys, visit)
	switch {
	case err == nil:
	case !errors.Is(err, store.ErrArchived):
		r.handleStoreError(r.storeID, err)
		return false
	case len(keys) == 1:
		onArchived(0)
	default:
		for index := range keys {
			if !r.findRecords(keys[index:index+1], func(_ int, record store.Record) { visit(index, record) }, func(int) { onArchived(index) }) {
				return false
			}
		}
	}
	return true
}

// isOwnRecord reports whether record is the operation with the identity key, and not one that refers to it.
func isOwnRecord(record store.Record, key block.Key) bool {
	return record.Operation != nil && record.Operation.Key() == key
}

func (l *leader) answerDuplicate(request, recorded *block.Operation, outcome receipt.Receipt) receipt.Receipt {
	if request.Kind == block.KindCancel || recorded.Kind == block.KindCancel || request.IsSameRequest(recorded) {
		return outcome
	}
	return receipt.NewRefused(l.Shard, receipt.RefusalConflict)
}

// decideOperation answers an operation that is not in the store. It returns false if the operation must
// wait behind its payer's earlier ones, or because it would fail on inputs that may be stale.
func (l *leader) decideOperation(operation *block.Operation, isAdmin bool, admission *admission) (receipt.Receipt, bool) {
	if recorded, number := l.findPending(operation.Key()); recorded != nil {
		answer := l.answerDuplicate(operation, recorded, l.newPendingReceipt(recorded, number))
		// If this leader is deposed, recorded is dropped and the request may be final in a later epoch.
		isInDoubt := answer.Refusal == receipt.RefusalConflict && !admission.isConfirmed
		if isInDoubt && admission.shardRefusal != receipt.RefusalNone {
			return admission.refuse(operation, admission.shardRefusal, 0), true
		}
		return answer, !isInDoubt
	}
	if refusal, account := admission.check(operation, isAdmin); refusal != receipt.RefusalNone {
		if refusal == receipt.RefusalUnknownAccount && !admission.isConfirmed {
			return receipt.Receipt{}, false
		}
		return admission.refuse(operation, refusal, account), true
	}
	if !admission.isConfirmed && l.deferred.payerCounts[operation.From] > 0 {
		return receipt.Receipt{}, false
	}
	if !l.prepareBlock(operation) {
		return admission.refuse(operation, receipt.RefusalOverloaded, 0), true
	}
	if operation.Kind == block.KindRefund {
		if operation = l.resolveRefund(operation); operation == nil {
			return receipt.NewRefused(l.Shard, receipt.RefusalArchived), true
		}
	}
	if !admission.isConfirmed && l.dependsOnNewCredits(operation) {
		return receipt.Receipt{}, false
	}
	executed := l.builder.Execute(operation)
	l.pending.add(operation.Key(), location{number: l.nextNumber, position: int32(len(l.builder.Operations()) - 1)})
	l.refunds.recordOperation(executed)
	return l.newPendingReceipt(executed, l.nextNumber), true
}

// dependsOnNewCredits reports whether the operation would now be rejected for a reason that a credit
// on its way to this leader could remove.
func (l *leader) dependsOnNewCredits(operation *block.Operation) bool {
	switch operation.Kind {
	case block.KindTransfer, block.KindSplit, block.KindHold, block.KindRefund:
		payer := l.builder.GetAccount(operation.From.Index(len(l.view.Shards)))
		return payer.Balance-payer.Held < operation.Amount ||
			operation.Kind == block.KindRefund && operation.Details.Resolved.PaidAmount == 0
	default:
		return false
	}
}

func (l *leader) newPendingReceipt(executed *block.Operation, number block.Number) receipt.Receipt {
	return receipt.NewPending(executed, l.Shard, l.epoch, number)
}

func (r *Replica) newOrderedReceipt(record store.Record) receipt.Receipt {
	answer := receipt.NewPending(record.Operation, r.Shard, record.Epoch, record.Number)
	answer.MarkOrdered(record.Height)
	return answer
}

func (r *Replica) newArchivedReceipt() receipt.Receipt {
	return receipt.Receipt{Status: receipt.StatusUnknown, Refusal: receipt.RefusalArchived, Shard: r.Shard}
}
