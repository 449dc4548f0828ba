package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// expiryIndex has the open holds that have an expiry: all in one queue, and again in one queue per payer.
type expiryIndex struct {
	all     expiryQueue
	byPayer map[block.AccountID]*expiryQueue
	// allPositions belongs to all, and the queues of byPayer share payerPositions.
	allPositions, payerPositions slotPositions
	// escrowCount counts the escrows among the holds. Each has an expiry.
	escrowCount int
}

// slotPositions has, at the index of a hold's slot, its position in its queue plus 1, or else 0.
type slotPositions []uint32

// expiryQueue is a binary min-heap of holds, ordered by expiry and then slot.
type expiryQueue struct {
	entries []expiry
	// firstEntry is the initial memory of entries, since most payers have one hold.
	firstEntry [1]expiry
}

type expiry struct {
	at   block.Timestamp
	slot uint64
	key  block.Key
}

func (e *expiry) isBefore(other *expiry) bool {
	return e.at < other.at || e.at == other.at && e.slot < other.slot
}

func newExpiryIndex() *expiryIndex {
	return &expiryIndex{byPayer: make(map[block.AccountID]*expiryQueue)}
}

func (x *expiryIndex) addHold(slot uint64, open hold) {
	if open.expiresAt == 0 {
		return
	}
	if open.isEscrow() {
		x.escrowCount++
	}
	for uint64(len(x.allPositions)) <= slot {
		x.allPositions, x.payerPositions = append(x.allPositions, 0), append(x.payerPositions, 0)
	}
	queue := x.byPayer[open.key.From]
	if queue == nil {
		queue = new(expiryQueue)
		queue.entries, x.byPayer[open.key.From] = queue.firstEntry[:0], queue
	}
	entry := expiry{at: open.expiresAt, slot: slot, key: open.key}
	x.all.addEntry(entry, x.allPositions)
	queue.addEntry(entry, x.payerPositions)
}

func (x *expiryIndex) removeHold(slot uint64, open hold) {
	if slot >= uint64(len(x.allPositions)) || x.allPositions[slot] == 0 {
		return
	}
	if open.isEscrow() {
		x.escrowCount--
	}
	payer := open.key.From
	x.all.removeSlot(slot, x.allPositions)
	queue := x.byPayer[payer]
	queue.removeSlot(slot, x.payerPositions)
	if queue.Len() == 0 {
		delete(x.byPayer, payer)
	}
}

// hasExpiryBy reports whether the first hold expires at or before cutoff. The queue may be nil.
func (q *expiryQueue) hasExpiryBy(cutoff block.Timestamp) bool {
	return q != nil && len(q.entries) > 0 && q.entries[0].at <= cutoff
}

func (q *expiryQueue) Len() int { return len(q.entries) }

func (q *expiryQueue) addEntry(entry expiry, positions slotPositions) {
	q.entries = append(q.entries, entry)
	q.fillPosition(len(q.entries)-1, entry, positions)
}

func (q *expiryQueue) removeSlot(slot uint64, positions slotPositions) {
	position, last := int(positions[slot]-1), q.entries[len(q.entries)-1]
	q.entries, positions[slot] = q.entries[:len(q.entries)-1], 0
	if position < len(q.entries) {
		q.fillPosition(position, last, positions)
	}
}

// fillPosition moves the vacant position up or down until entry belongs there, and stores entry.
func (q *expiryQueue) fillPosition(position int, entry expiry, positions slotPositions) {
	storeEntry := func(stored expiry, nextPosition int) {
		q.entries[position], positions[stored.slot] = stored, uint32(position+1)
		position = nextPosition
	}
	for parent := (position - 1) / 2; position > 0 && entry.isBefore(&q.entries[parent]); parent = (position - 1) / 2 {
		storeEntry(q.entries[parent], parent)
	}
	for child := 2*position + 1; child < len(q.entries); child = 2*position + 1 {
		if child+1 < len(q.entries) && q.entries[child+1].isBefore(&q.entries[child]) {
			child++
		}
		if !q.entries[child].isBefore(&entry) {
			break
		}
		storeEntry(q.entries[child], child)
	}
	storeEntry(entry, position)
}
