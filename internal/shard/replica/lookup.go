package replica

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// lookupRequest is a LookupRequest in progress. Any replica knows an outcome that cannot change. Every other answer needs a
// leader that has confirmed its epoch with the chain after the request arrived.
//
// The keys that need the disk, that confirmation or the history location continue as branches of their own. The
// request may join the keys of many calls, so the other answers do not wait for those.
type lookupRequest struct {
	*readRequest
	reader  *reader
	message *wire.LookupRequest
	// updates are not yet sent.
	updates     []receipt.Update
	branchCount int
}

// lookupItem is the lookup at index of a request, with what is known about it.
type lookupItem struct {
	receipt.Lookup
	index int
	// unordered is nil, or a confirmed leader's answer for the case that the store lacks the key.
	unordered *receipt.Receipt
	stored    storedOutcome
}

// handleLookupRequest replies with the receipts that this replica is entitled to give.
func (r *reader) handleLookupRequest(from string, message *wire.LookupRequest) {
	lookups, err := receipt.DecodeLookups(message.GetLookups())
	if err != nil {
		r.env.Logger.Warn("ignored a malformed lookup", "from", from, "error", err)
		return
	}
	request := &lookupRequest{
		readRequest: r.startRequest(from, message.GetId(), message.GetCaller()), reader: r, message: message,
		updates: make([]receipt.Update, 0, len(lookups)), branchCount: 1,
	}
	if items := request.readMemory(lookups); len(items) > 0 {
		request.readStore(items, false)
	}
	request.finishBranch()
}

// readMemory answers the lookups of recent operations whose outcome cannot change, and returns the others.
func (l *lookupRequest) readMemory(lookups []receipt.Lookup) (others []lookupItem) {
	r := l.reader
	r.env.Loop.RecordWork(len(lookups))
	var operation block.Operation
	for index, lookup := range lookups {
		if r.storage.isInService() {
			record, isFound := r.storage.store.FindRecentOperation(lookup.Key, &operation)
			if isFound && operation.Kind != block.KindHold {
				l.updates = append(l.updates, receipt.Update{Index: index, Receipt: newOrderedReceipt(r.env.Shard, record)})
				continue
			}
		}
		others = append(others, lookupItem{Lookup: lookup, index: index})
	}
	return others
}

// readStore starts a branch that reads one slice of items after another from the same opening of the store.
func (l *lookupRequest) readStore(items []lookupItem, isCold bool) {
	l.branchCount++
	r, storeID := l.reader, l.reader.storage.id
	var readFrom func(first int)
	readFrom = func(first int) {
		end := min(len(items), first+lookupSliceKeys)
		read := func(source *store.Store) error { return readOutcomes(source, r.env.Shard, items[first:end], isCold) }
		done := func(err error) {
			switch isRead := (err == nil || errors.Is(err, store.ErrUnavailable)) && r.storage.id == storeID; {
			case !isRead:
				l.finishBranch()
			case end < len(items):
				readFrom(end)
			default:
				l.handleOutcomes(items, isCold)
				l.finishBranch()
			}
		}
		if isCold {
			r.startColdRead(l.readRequest, pointReads, read, done)
		} else {
			r.startRead(l.readRequest, pointReads.local, pointReads.timeout, read, done)
		}
	}
	readFrom(0)
}

// handleOutcomes answers what it can of items, which the store has just been asked about, and starts branches for the rest.
func (l *lookupRequest) handleOutcomes(items []lookupItem, isCold bool) {
	var cold, unconfirmed []lookupItem
	for index := range items {
		item := &items[index]
		answer, isStored := item.stored.receipt, item.stored.receipt != receipt.Receipt{}
		switch {
		case item.stored.isUnavailable:
			cold = append(cold, *item)
		case item.unordered == nil && (!isStored || item.stored.isHold && answer.HoldEnding == 0):
			unconfirmed = append(unconfirmed, *item)
		case isStored:
			l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: answer})
		default:
			l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: *item.unordered})
		}
	}
	if len(cold) > 0 && !isCold {
		l.readStore(cold, true)
	}
	if len(unconfirmed) > 0 && l.reader.tenure.current != nil {
		l.askLeader(unconfirmed)
	}
}

// askLeader starts a branch that answers items if this replica still leads once the chain's height is confirmed.
func (l *lookupRequest) askLeader(items []lookupItem) {
	l.branchCount++
	r, current := l.reader, l.reader.tenure.current
	r.confirmHeight(l.readRequest, func(err error) {
		if err == nil && r.tenure.current == current && current.leader != nil {
			unordered := make([]receipt.Receipt, len(items))
			for index := range items {
				unordered[index] = current.leader.Describe(items[index].Lookup)
				items[index].unordered = &unordered[index]
			}
			r.env.Loop.RecordWork(len(items))
			// The store is read afterwards, so it has every block that has left the leader by now.
			l.readStore(items, false)
		}
		l.finishBranch()
	})
}

func (l *lookupRequest) finishBranch() {
	l.branchCount--
	isPartial := l.branchCount > 0
	if isPartial && (len(l.updates) == 0 || !l.message.GetAcceptsPartialReplies()) {
		return
	}
	reply := &wire.LookupReply{
		Shard: uint32(l.reader.env.Shard), Id: l.message.GetId(), Updates: receipt.EncodeUpdates(l.updates), Destination: l.message.GetOrigin(), IsPartial: isPartial,
	}
	for index := range l.updates {
		reply.HoldEndingHeight = max(reply.HoldEndingHeight, uint64(l.updates[index].HoldEndingHeight))
	}
	l.updates = l.updates[:0]
	if isPartial {
		l.reader.sendReply(l.readRequest, reply)
	} else {
		l.reader.finishRequest(l.readRequest, reply)
	}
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
