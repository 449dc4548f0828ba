package state

import (
	"container/heap"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// expiryIndex has the open holds that have an expiry: all in one queue, and again in one queue per payer.
type expiryIndex struct {
	all     expiryQueue
	byPayer map[block.AccountID]*expiryQueue
	// payerPositions is the positions map that the queues of byPayer share.
	payerPositions map[uint64]int
}

// expiryQueue is a min-heap of holds, ordered by expiry and then slot.
type expiryQueue struct {
	entries   []expiry
	positions map[uint64]int // from slot to index in entries
}

type expiry struct {
	at   block.Timestamp
	slot uint64
	key  block.Key
}

func newExpiryIndex() *expiryIndex {
	return &expiryIndex{
		all:     expiryQueue{positions: make(map[uint64]int)},
		byPayer: make(map[block.AccountID]*expiryQueue), payerPositions: make(map[uint64]int),
	}
}

func (x *expiryIndex) addHold(slot uint64, open hold) {
	if open.expiresAt == 0 {
		return
	}
	queue := x.byPayer[open.key.From]
	if queue == nil {
		queue = &expiryQueue{positions: x.payerPositions}
		x.byPayer[open.key.From] = queue
	}
	entry := expiry{at: open.expiresAt, slot: slot, key: open.key}
	heap.Push(&x.all, entry)
	heap.Push(queue, entry)
}

func (x *expiryIndex) removeHold(slot uint64) {
	position, exists := x.all.positions[slot]
	if !exists {
		return
	}
	payer := x.all.entries[position].key.From
	heap.Remove(&x.all, position)
	queue := x.byPayer[payer]
	if heap.Remove(queue, x.payerPositions[slot]); queue.Len() == 0 {
		delete(x.byPayer, payer)
	}
}

// hasExpiryBy reports whether the first hold expires at or before cutoff. The queue may be nil.
func (q *expiryQueue) hasExpiryBy(cutoff block.Timestamp) bool {
	return q != nil && len(q.entries) > 0 && q.entries[0].at <= cutoff
}

func (q *expiryQueue) Len() int { return len(q.entries) }

func (q *expiryQueue) Less(i, j int) bool {
	a, b := &q.entries[i], &q.entries[j]
	return a.at < b.at || a.at == b.at && a.slot < b.slot
}

func (q *expiryQueue) Swap(i, j int) {
	q.entries[i], q.entries[j] = q.entries[j], q.entries[i]
	q.positions[q.entries[i].slot], q.positions[q.entries[j].slot] = i, j
}

func (q *expiryQueue) Push(value any) {
	entry := value.(expiry)
	q.positions[entry.slot] = len(q.entries)
	q.entries = append(q.entries, entry)
}

// Pop returns nil, because no caller uses the removed entry.
func (q *expiryQueue) Pop() any {
	last := len(q.entries) - 1
	delete(q.positions, q.entries[last].slot)
	q.entries = q.entries[:last]
	return nil
}
