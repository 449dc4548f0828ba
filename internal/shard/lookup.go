package shard

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Lookup calls done once, with the receipts that this replica is entitled to give. Any replica knows an
// outcome that cannot change. Every other answer needs a leader that has confirmed its epoch with the
// chain after the request arrived.
func (r *Replica) Lookup(lookups []receipt.Lookup, done func([]receipt.Update)) {
	updates := r.answerLookups(lookups, nil)
	l := r.leader
	if len(updates) == len(lookups) || l == nil {
		done(updates)
		return
	}
	finish := func(err error) {
		if err == nil && l.isCurrent() {
			updates = r.answerLookups(lookups, l)
		}
		done(updates)
	}
	r.Chain.ReadIndex(func(height block.Height, err error) {
		r.post(func() {
			if err != nil {
				finish(err)
			} else {
				r.waitForHeight(height, finish)
			}
		})
	})
}

// answerLookups leaves out the lookups that it cannot answer. confirmed is nil or a confirmed leader.
func (r *Replica) answerLookups(lookups []receipt.Lookup, confirmed *leader) []receipt.Update {
	if r.store == nil {
		return nil
	}
	keys, updates := make([]block.Key, len(lookups)), make([]receipt.Update, len(lookups))
	for index, lookup := range lookups {
		keys[index], updates[index].Index = lookup.Key, index
		if confirmed != nil {
			updates[index].Receipt = confirmed.describeUnordered(lookup)
		}
	}
	isHold := make([]bool, len(lookups))
	if !r.findRecords(keys, func(index int, record store.Record) {
		answer := &updates[index].Receipt
		if isOwnRecord(record, keys[index]) {
			ending := answer.HoldEnding
			*answer = r.newOrderedReceipt(record)
			answer.HoldEnding = ending
			isHold[index] = record.Operation.Kind == block.KindHold && answer.Status == receipt.StatusFinal
		} else if record.Operation != nil && record.Operation.Kind != block.KindRefund {
			answer.HoldEnding = record.Operation.Kind
		}
	}, func(index int) { updates[index].Receipt = r.newArchivedReceipt() }) {
		return nil
	}
	return slices.DeleteFunc(updates, func(update receipt.Update) bool {
		mayHaveEnded := isHold[update.Index] && update.HoldEnding == 0 && confirmed == nil
		return update.Receipt == receipt.Receipt{} || mayHaveEnded
	})
}

// describeUnordered answers a lookup of a key that is not in the store.
func (l *leader) describeUnordered(lookup receipt.Lookup) receipt.Receipt {
	if executed, number := l.findPending(lookup.Key); executed != nil {
		return l.newPendingReceipt(executed, number)
	}
	if lookup.Epoch != 0 && lookup.Epoch < l.epoch {
		return receipt.Receipt{Status: receipt.StatusDropped, Shard: l.Shard, Epoch: lookup.Epoch}
	}
	return receipt.Receipt{Status: receipt.StatusNotFound, Shard: l.Shard}
}

func (r *Replica) handleLookupRequest(from string, request *wire.LookupRequest) {
	lookups, err := receipt.DecodeLookups(request.GetLookups())
	if err != nil {
		r.Logger.Warn("ignored a malformed lookup", "from", from, "error", err)
		return
	}
	r.Lookup(lookups, func(updates []receipt.Update) {
		r.Network.Send(from, &wire.LookupReply{Shard: uint32(r.Shard), Id: request.GetId(), Updates: receipt.EncodeUpdates(updates)})
	})
}
