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

// isOwnRecord reports whether record is the operation with the identity key, and not one that refers to it.
func isOwnRecord(record store.Record, key block.Key) bool {
	return record.Operation != nil && record.Operation.Key() == key
}

func newOrderedReceipt(shard block.ShardID, record store.Record) receipt.Receipt {
	if record.Operation.IsPartlyLost() {
		return receipt.NewRefused(shard, receipt.RefusalPartlyLost)
	}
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
		if inputs[index].Recorded == nil && isOwnRecord(record, keys[index]) {
			inputs[index] = leader.Input{Recorded: record.Operation, Outcome: newOrderedReceipt(shard, record)}
		} else if inputs[index].Outcome == (receipt.Receipt{}) && endsLostHold(record) {
			inputs[index].Outcome = receipt.NewRefused(shard, receipt.RefusalPartlyLost)
		}
	})
	if err == nil && read.HasLostBlocks {
		err = findLostPayerRecords(source, shard, read)
	}
	for index := 0; index < len(inputs) && err == nil; index++ {
		switch operation, input := read.Operations[index], &inputs[index]; {
		case input.Recorded != nil:
		case operation.Kind == block.KindRefund:
			input.Totals, err = source.GetPaymentTotals(operation.GetRefundedPayment(), read.Number)
			if err == nil && input.Totals.Paid <= input.Totals.Refunded {
				err = refuseIfPartlyLost(source, shard, operation.Details.Target, input)
			}
		case operation.MayInheritFromHold():
			input.Hold, err = source.FindOperation(operation.Details.Target)
			input.IsHoldUnreadable = err != nil
		}
	}
	return err
}

// storedOutcome is what the store knows about one lookup. Its receipt is zero if the key has no record.
type storedOutcome struct {
	receipt receipt.Receipt
	isHold  bool
	// isUnavailable means that the lookup needs the history location, or that the location has failed it.
	isUnavailable bool
}

// readOutcomes sets the stored outcome of each of items. isCold says that source may read the history location.
func readOutcomes(source *store.Store, shard block.ShardID, items []lookupItem, isCold bool) (err error) {
	if !isCold {
		if err := findOutcomes(source, shard, items); !errors.Is(err, store.ErrUnavailable) {
			return err
		}
	}
	errs := make([]error, len(items))
	_ = source.ForEachRead(len(items), func(index int) error { // errs has the errors.
		errs[index] = findOutcomes(source, shard, items[index:index+1])
		return nil
	})
	for index, readErr := range errs {
		if errors.Is(readErr, store.ErrUnavailable) {
			items[index].stored, err = storedOutcome{isUnavailable: true}, readErr
		} else if readErr != nil {
			return readErr
		}
	}
	return err
}

// findOutcomes is readOutcomes, but fails as a whole.
func findOutcomes(source *store.Store, shard block.ShardID, items []lookupItem) error {
	keys := make([]block.Key, len(items))
	for index := range items {
		keys[index], items[index].stored = items[index].Key, storedOutcome{}
	}
	return source.FindRecords(keys, func(index int, record store.Record) {
		switch outcome := &items[index].stored; {
		case outcome.receipt.Refusal == receipt.RefusalPartlyLost: // The return of what remains of an escrow follows it.
		case outcome.receipt == receipt.Receipt{} && endsLostHold(record):
			outcome.receipt = receipt.NewRefused(shard, receipt.RefusalPartlyLost)
		case isOwnRecord(record, keys[index]):
			ending := outcome.receipt
			outcome.receipt = newOrderedReceipt(shard, record)
			outcome.receipt.HoldEnding, outcome.receipt.HoldEndingHeight = ending.HoldEnding, ending.HoldEndingHeight
			outcome.isHold = record.Operation.Kind == block.KindHold && outcome.receipt.Status == receipt.StatusFinal
		case record.Operation != nil && record.Operation.HasEndedHold():
			outcome.receipt.HoldEnding, outcome.receipt.HoldEndingHeight = record.Operation.Kind, record.Height
		}
	})
}
