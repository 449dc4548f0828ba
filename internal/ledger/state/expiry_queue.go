package state

import (
	"container/heap"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// expiryQueue is a min-heap of the open holds that have an expiry, ordered by expiry and then slot.
type expiryQueue struct {
	entries   []expiry
	positions map[uint64]int // from slot to index in entries
}

type expiry struct {
	at   block.Timestamp
	slot uint64
	key  block.Key
}

func (q *expiryQueue) addHold(slot uint64, open hold) {
	if open.expiresAt != 0 {
		heap.Push(q, expiry{at: open.expiresAt, slot: slot, key: open.key})
	}
}

func (q *expiryQueue) removeHold(slot uint64) {
	if position, ok := q.positions[slot]; ok {
		heap.Remove(q, position)
	}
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
