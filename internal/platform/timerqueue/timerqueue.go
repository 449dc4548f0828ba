// Package timerqueue finds the items that are due at a tick, without reading the others. A tick that reads every open request
// takes longer the further its process falls behind: see journal/cost-between-processes.md.
package timerqueue

import "time"

// Queue is a binary heap. The zero value is empty. It reads no clock, and is not safe for concurrent use.
type Queue[T any] struct {
	// origin is the time of the first Push into the empty queue.
	origin  time.Time
	entries []entry[T]
}

type entry[T any] struct {
	// dueTime counts from origin.
	dueTime time.Duration
	item    T
}

// Len returns the number of entries.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Push adds an entry. An item may have several.
func (q *Queue[T]) Push(dueTime time.Time, item T) {
	if len(q.entries) == 0 {
		q.origin = dueTime
	}
	added, index := entry[T]{dueTime.Sub(q.origin), item}, len(q.entries)
	q.entries = append(q.entries, entry[T]{})
	for ; index > 0 && added.dueTime < q.entries[(index-1)/2].dueTime; index = (index - 1) / 2 {
		q.entries[index] = q.entries[(index-1)/2]
	}
	q.entries[index] = added
}

// PopDue removes the entries that are due at or before now, and returns their items, the earliest first.
func (q *Queue[T]) PopDue(now time.Time) (items []T) {
	for elapsed := now.Sub(q.origin); len(q.entries) > 0 && q.entries[0].dueTime <= elapsed; {
		items = append(items, q.entries[0].item)
		q.removeFirst()
	}
	return items
}

func (q *Queue[T]) removeFirst() {
	count := len(q.entries) - 1
	moved, index := q.entries[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.entries[child+1].dueTime < q.entries[child].dueTime {
			child++
		}
		if q.entries[child].dueTime >= moved.dueTime {
			break
		}
		q.entries[index], index = q.entries[child], child
	}
	q.entries[index] = moved
	q.entries[count] = entry[T]{}
	q.entries = q.entries[:count]
}
