package replica

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// The functions in this file read the disk, so they run off the loop. An error is store.ErrUnavailable, or means that the
// store has failed.

// findRecords is store.FindRecords, and calls onArchived for each key whose records are in an archive that cannot be read.
func findRecords(source *store.Store, keys []block.Key, visit func(index int, record store.Record), onArchived func(index int)) error {
	err := source.FindRecords(keys, visit)
	switch {
	case !errors.Is(err, store.ErrArchived):
		return err
	case len(keys) == 1:
		onArchived(0)
		return nil
	}
	for index := range keys {
		err := findRecords(source, keys[index:index+1], func(_ int, record store.Record) { visit(index, record) }, func(int) { onArchived(index) })
		if err != nil {
			return err
		}
	}
	return nil
}

// isOwnRecord reports whether record is the operation with the identity key, and not one that refers to it.
func isOwnRecord(record store.Record, key block.Key) bool {
	return record.Operation != nil && record.Operation.Key() == key
}

func newOrderedReceipt(shard block.ShardID, record store.Record) receipt.Receipt {
	answer := receipt.NewPending(record.Operation, shard, record.Epoch, record.Number)
	answer.MarkOrdered(record.Height)
	return answer
}

func newArchivedReceipt(shard block.ShardID) receipt.Receipt {
	return receipt.Receipt{Status: receipt.StatusUnknown, Refusal: receipt.RefusalArchived, Shard: shard}
}

// readInputs sets read.Inputs.
func readInputs(source *store.Store, shard block.ShardID, read *leader.Read) error {
	keys, inputs := make([]block.Key, len(read.Operations)), make([]leader.Input, len(read.Operations))
	for index, operation := range read.Operations {
		keys[index] = operation.Key()
	}
	read.Inputs = inputs
	err := findRecords(source, keys, func(index int, record store.Record) {
		if isOwnRecord(record, keys[index]) {
			inputs[index] = leader.Input{Recorded: record.Operation, Outcome: newOrderedReceipt(shard, record)}
		}
	}, func(index int) { inputs[index] = leader.Input{Outcome: newArchivedReceipt(shard)} })
	for index := 0; index < len(inputs) && err == nil; index++ {
		switch operation, input := read.Operations[index], &inputs[index]; {
		case input.Recorded != nil:
		case operation.Kind == block.KindRefund:
			if input.Totals, err = source.GetPaymentTotals(operation.GetRefundedPayment(), read.Number); errors.Is(err, store.ErrArchived) {
				input.PaymentRefusal, err = receipt.RefusalArchived, nil
			}
		case operation.Kind == block.KindCapture && operation.Reference == "":
			if input.HoldReference, err = source.GetHoldReference(operation.Details.Target); errors.Is(err, store.ErrArchived) {
				input.PaymentRefusal, err = receipt.RefusalArchived, nil
			}
		}
	}
	return err
}

// storedOutcome is what the store knows about one lookup. Its receipt is zero if the key has no record.
type storedOutcome struct {
	receipt          receipt.Receipt
	holdEnding       block.Kind
	holdEndingHeight block.Height
	isHold           bool
	// isUnavailable means that the history location has failed the lookup.
	isUnavailable bool
}

// readOutcomes sets one element of outcomes for each lookup.
func readOutcomes(source *store.Store, shard block.ShardID, lookups []receipt.Lookup, outcomes []storedOutcome) error {
	keys := make([]block.Key, len(lookups))
	for index := range lookups {
		keys[index] = lookups[index].Key
	}
	return findRecords(source, keys, func(index int, record store.Record) {
		if outcome := &outcomes[index]; isOwnRecord(record, keys[index]) {
			outcome.receipt = newOrderedReceipt(shard, record)
			outcome.isHold = record.Operation.Kind == block.KindHold && outcome.receipt.Status == receipt.StatusFinal
		} else if record.Operation != nil {
			outcome.holdEnding, outcome.holdEndingHeight = record.Operation.Kind, record.Height
		}
	}, func(index int) { outcomes[index] = storedOutcome{receipt: newArchivedReceipt(shard)} })
}
