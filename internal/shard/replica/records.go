package replica

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// The functions in this file read the disk, so they run off the loop. An error is store.ErrUnavailable, or means that the
// store has failed.

// isOwnRecord reports whether record is the operation with the identity key, and not one that refers to it.
func isOwnRecord(record store.Record, key block.Key) bool {
	return record.Operation != nil && record.Operation.Key() == key
}

func newOrderedReceipt(shard block.ShardID, record store.Record) receipt.Receipt {
	answer := receipt.NewPending(record.Operation, shard, record.Epoch, record.Number)
	answer.MarkOrdered(record.Height)
	return answer
}

// readInputs sets read.Inputs.
func readInputs(source *store.Store, shard block.ShardID, read *leader.Read) error {
	keys, inputs := make([]block.Key, len(read.Operations)), make([]leader.Input, len(read.Operations))
	for index, operation := range read.Operations {
		keys[index] = operation.Key()
	}
	read.Inputs = inputs
	err := source.FindRecords(keys, func(index int, record store.Record) {
		if isOwnRecord(record, keys[index]) {
			inputs[index] = leader.Input{Recorded: record.Operation, Outcome: newOrderedReceipt(shard, record)}
		}
	})
	for index := 0; index < len(inputs) && err == nil; index++ {
		switch operation, input := read.Operations[index], &inputs[index]; {
		case input.Recorded != nil:
		case operation.Kind == block.KindRefund:
			input.Totals, err = source.GetPaymentTotals(operation.GetRefundedPayment(), read.Number)
		case operation.Kind == block.KindCapture && operation.Reference == "":
			input.HoldReference, err = source.GetHoldReference(operation.Details.Target)
			input.IsHoldUnreadable = err != nil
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
	return source.FindRecords(keys, func(index int, record store.Record) {
		if outcome := &outcomes[index]; isOwnRecord(record, keys[index]) {
			outcome.receipt = newOrderedReceipt(shard, record)
			outcome.isHold = record.Operation.Kind == block.KindHold && outcome.receipt.Status == receipt.StatusFinal
		} else if record.Operation != nil {
			outcome.holdEnding, outcome.holdEndingHeight = record.Operation.Kind, record.Height
		}
	})
}
