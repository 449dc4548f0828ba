package replica

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// handleLookupRequest replies with the receipts that this replica is entitled to give. Any replica knows an outcome that
// cannot change. Every other answer needs a leader that has confirmed its epoch with the chain after the request arrived.
func (r *reader) handleLookupRequest(from string, message *wire.LookupRequest) {
	lookups, err := receipt.DecodeLookups(message.GetLookups())
	if err != nil {
		r.env.Logger.Warn("ignored a malformed lookup", "from", from, "error", err)
		return
	}
	request := r.startRequest(from, message.GetId(), message.GetCaller())
	finish := func(updates []receipt.Update) {
		reply := &wire.LookupReply{Shard: uint32(r.env.Shard), Id: message.GetId(), Updates: receipt.EncodeUpdates(updates), Destination: message.GetOrigin()}
		for index := range updates {
			reply.HoldEndingHeight = max(reply.HoldEndingHeight, uint64(updates[index].HoldEndingHeight))
		}
		r.finishRequest(request, reply)
	}
	r.answerLookups(request, lookups, nil, func(updates []receipt.Update) {
		current := r.tenure.current
		if len(updates) == len(lookups) || current == nil {
			finish(updates)
			return
		}
		r.confirmHeight(request, func(err error) {
			if err != nil || r.tenure.current != current || current.leader == nil {
				finish(updates)
				return
			}
			// The store is read afterwards, so it has every block that has left the leader by now.
			unordered := make([]receipt.Receipt, len(lookups))
			for index, lookup := range lookups {
				unordered[index] = current.leader.Describe(lookup)
			}
			r.env.Loop.RecordWork(len(lookups))
			r.answerLookups(request, lookups, unordered, finish)
		})
	})
}

// confirmHeight calls done once the store has everything that was ordered before the call.
func (r *reader) confirmHeight(request *readRequest, done func(error)) {
	r.env.Chain.ReadIndex(func(height block.Height, err error) {
		r.env.post(func() {
			if err != nil {
				done(err)
			} else {
				r.waitForHeight(request, height, done)
			}
		})
	})
}

// answerLookups leaves out the lookups that it cannot answer. unordered is nil, or has a confirmed leader's answers for
// the keys that the store lacks.
func (r *reader) answerLookups(request *readRequest, lookups []receipt.Lookup, unordered []receipt.Receipt, done func([]receipt.Update)) {
	outcomes := make([]storedOutcome, len(lookups))
	r.readOutcomes(request, r.storage.id, lookups, outcomes, func(isComplete bool) {
		var updates []receipt.Update
		for index := 0; index < len(outcomes) && isComplete; index++ {
			outcome := &outcomes[index]
			switch outcome.receipt.HoldEnding, outcome.receipt.HoldEndingHeight = outcome.holdEnding, outcome.holdEndingHeight; {
			case outcome.isUnavailable:
			case outcome.receipt == receipt.Receipt{} && unordered != nil:
				updates = append(updates, receipt.Update{Index: index, Receipt: unordered[index]})
			case outcome.receipt == receipt.Receipt{}, outcome.isHold && outcome.holdEnding == 0 && unordered == nil:
			default:
				updates = append(updates, receipt.Update{Index: index, Receipt: outcome.receipt})
			}
		}
		done(updates)
	})
}

// readOutcomes reads one slice of lookups after another from the store with storeID.
func (r *reader) readOutcomes(request *readRequest, storeID uint64, lookups []receipt.Lookup, outcomes []storedOutcome, done func(isComplete bool)) {
	count := min(len(lookups), lookupSliceKeys)
	r.startReadWithFallback(request, pointReads, func(source *store.Store) error {
		return readOutcomes(source, r.env.Shard, lookups[:count], outcomes)
	}, func(source *store.Store) error {
		return readColdOutcomes(source, r.env.Shard, lookups[:count], outcomes)
	}, func(err error) {
		if isRead := (err == nil || errors.Is(err, store.ErrUnavailable)) && r.storage.id == storeID; !isRead || count == len(lookups) {
			done(isRead)
		} else {
			r.readOutcomes(request, storeID, lookups[count:], outcomes[count:], done)
		}
	})
}
