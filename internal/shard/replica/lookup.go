package replica

import (
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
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
	// coldItems wait for their turn to read the location.
	coldItems         []lookupItem
	isReadingLocation bool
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
	items := make([]lookupItem, len(lookups))
	for index, lookup := range lookups {
		items[index].Lookup, items[index].index = lookup, index
	}
	request := &lookupRequest{
		readRequest: r.startRequest(from, message.GetId(), message.GetCaller()), reader: r, message: message,
		updates: make([]receipt.Update, 0, min(len(lookups), lookupSliceKeys)), branchCount: 1,
	}
	request.readStore(items)
	request.finishBranch()
}

// readStore answers the first slice of items from memory or in a branch that reads the local files, and then continues with
// the rest. So the shard's other tasks get their turns during a large lookup. It must be called within a branch.
func (l *lookupRequest) readStore(items []lookupItem) {
	count := min(len(items), lookupSliceKeys)
	missing, rest := l.readMemory(items[:count]), items[count:]
	switch {
	case len(missing) > 0:
		l.readSlice(missing, false, func(isRead bool) {
			if isRead && len(rest) > 0 {
				l.readStore(rest)
			}
		})
	case len(rest) > 0 && !l.isCancelled:
		l.branchCount++
		l.reader.env.post(func() {
			l.readStore(rest)
			l.finishBranch()
		})
	}
}

// readMemory answers the lookups of recent operations whose outcome cannot change, and returns the others.
func (l *lookupRequest) readMemory(items []lookupItem) []lookupItem {
	r := l.reader
	if !r.storage.isInService() {
		return items
	}
	r.env.Loop.RecordWork(len(items))
	r.storage.store.PrefetchRecentOperations(len(items), func(index int) block.Key { return items[index].Key })
	var operation block.Operation
	return slices.DeleteFunc(items, func(item lookupItem) bool {
		record, isFound := r.storage.store.FindRecentOperation(item.Key, &operation)
		if !isFound || operation.Kind == block.KindHold || operation.Kind == block.KindCancel && operation.GetStage() == block.StagePayout { // See findOutcomes.
			return false
		}
		l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: newOrderedReceipt(r.env.Shard, record)})
		return true
	})
}

// maybeReadLocation starts a branch for the next slice of coldItems. One slice at a time bounds the goroutines of a lookup, and one that times out
// has the answers that were read by then.
func (l *lookupRequest) maybeReadLocation() {
	if l.isReadingLocation || len(l.coldItems) == 0 {
		return
	}
	count := min(len(l.coldItems), lookupSliceKeys)
	slice := l.coldItems[:count]
	l.coldItems, l.isReadingLocation = l.coldItems[count:], true
	l.readSlice(slice, true, func(isRead bool) {
		l.isReadingLocation = false
		if isRead {
			l.maybeReadLocation()
		}
	})
}

// readSlice starts a branch that reads items off the loop, and calls next before it ends.
func (l *lookupRequest) readSlice(items []lookupItem, isCold bool, next func(isRead bool)) {
	l.branchCount++
	r, storeID := l.reader, l.reader.storage.id
	read := func(source *store.Store) error { return readOutcomes(source, r.env.Shard, items, isCold) }
	done := func(err error) {
		isRead := (err == nil || errors.Is(err, store.ErrUnavailable)) && r.storage.id == storeID
		if isRead {
			l.handleOutcomes(items, isCold)
		}
		next(isRead)
		l.finishBranch()
	}
	if isCold {
		r.startColdRead(l.readRequest, pointReads, read, done)
	} else {
		r.startRead(l.readRequest, pointReads.local, pointReads.timeout, read, done)
	}
}

// handleOutcomes answers what it can of items, which the store has just been asked about, and starts branches for the rest.
func (l *lookupRequest) handleOutcomes(items []lookupItem, isCold bool) {
	var unconfirmed []lookupItem
	for index := range items {
		item := &items[index]
		answer, isStored := item.stored.receipt, item.stored.receipt != receipt.Receipt{}
		switch {
		case item.stored.isUnavailable && isCold:
		case item.stored.isUnavailable:
			l.coldItems = append(l.coldItems, *item)
		case item.unordered == nil && !isStored:
			unconfirmed = append(unconfirmed, *item)
		case item.unordered == nil && item.stored.isHold && answer.HoldEnding == 0:
			unconfirmed = append(unconfirmed, *item)
			if l.message.GetAcceptsPartialReplies() && chain.GetActiveVersion(l.reader.env.view.Config) >= version.V5 {
				answer.Status = receipt.StatusUnknown // See IsHoldWithUnknownEnding.
				l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: answer})
			}
		case isStored:
			l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: answer})
		default:
			l.updates = append(l.updates, receipt.Update{Index: item.index, Receipt: *item.unordered})
		}
	}
	l.maybeReadLocation()
	if len(unconfirmed) > 0 && l.reader.leadership.current != nil {
		l.askLeader(unconfirmed)
	}
}

// askLeader starts a branch that answers items if this replica still leads once the chain's height is confirmed.
func (l *lookupRequest) askLeader(items []lookupItem) {
	l.branchCount++
	r, current := l.reader, l.reader.leadership.current
	r.confirmHeight(l.readRequest, func(err error) {
		if err == nil && r.leadership.current == current && current.leader != nil {
			unordered := make([]receipt.Receipt, len(items))
			for index := range items {
				unordered[index] = current.leader.Describe(items[index].Lookup)
				items[index].unordered = &unordered[index]
			}
			r.env.Loop.RecordWork(len(items))
			// The store is read afterwards, so it has every block that has left the leader by now.
			l.readStore(items)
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
