// Package timerqueue finds the items that are due at a tick, without reading the others. A tick that reads every open request
// takes longer the further its process falls behind: see journal/cost-between-processes.md.
package timerqueue

import "time"

// Queue is a binary heap. The zero value is empty. It reads no clock, and is not safe for concurrent use.
type Queue[T any] struct{ entries []entry[T] }

type entry[T any] struct {
	dueTime time.Time
	item    T
}

// Len returns the number of entries.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Push adds an entry. An item may have several.
func (q *Queue[T]) Push(dueTime time.Time, item T) {
	index := len(q.entries)
	q.entries = append(q.entries, entry[T]{})
	for ; index > 0 && dueTime.Before(q.entries[(index-1)/2].dueTime); index = (index - 1) / 2 {
		q.entries[index] = q.entries[(index-1)/2]
	}
	q.entries[index] = entry[T]{dueTime, item}
}

// PopDue removes the entries that are due at or before now, and returns their items, the earliest first.
func (q *Queue[T]) PopDue(now time.Time) (items []T) {
	for len(q.entries) > 0 && !now.Before(q.entries[0].dueTime) {
		items = append(items, q.entries[0].item)
		q.removeFirst()
	}
	return items
}

func (q *Queue[T]) removeFirst() {
	count := len(q.entries) - 1
	moved, index := q.entries[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.entries[child+1].dueTime.Before(q.entries[child].dueTime) {
			child++
		}
		if !q.entries[child].dueTime.Before(moved.dueTime) {
			break
		}
		q.entries[index], index = q.entries[child], child
	}
	q.entries[index] = moved
	q.entries[count] = entry[T]{}
	q.entries = q.entries[:count]
}
