// Package fairqueue shares a resource between callers by deficit round robin.
package fairqueue

import "slices"

// Queue keeps each caller's items in order, and lets the callers take turns of equal cost. A caller without
// items uses no memory. Queue is not safe for concurrent use.
type Queue[T any] struct {
	// Quantum is the cost that one caller may use before the next one's turn.
	Quantum int

	// flows are in the order of their turns. Callers are few, so a scan beats a map.
	flows []*flow[T]
	// spare is the last flow that became empty, whose memory the next one reuses.
	spare *flow[T]
}

type flow[T any] struct {
	caller string
	// The queued entries are entries[first:].
	entries []entry[T]
	first   int
	// queuedCost is the sum over the queued entries, and usedCost what the caller has used of its turn.
	queuedCost, usedCost int
}

type entry[T any] struct {
	item T
	cost int
}

func (q *Queue[T]) findFlow(caller string) *flow[T] {
	for _, current := range q.flows {
		if current.caller == caller {
			return current
		}
	}
	return nil
}

func (q *Queue[T]) ensureFlow(caller string) *flow[T] {
	current := q.findFlow(caller)
	if current == nil {
		current, q.spare = q.spare, nil
		if current == nil {
			current = new(flow[T])
		}
		*current = flow[T]{caller: caller, entries: current.entries[:0]}
		q.flows = append(q.flows, current)
	}
	return current
}

// Push adds item behind the caller's other items.
func (q *Queue[T]) Push(caller string, item T, cost int) {
	current := q.ensureFlow(caller)
	if current.first > len(current.entries)/2 {
		current.entries, current.first = slices.Delete(current.entries, 0, current.first), 0
	}
	current.entries = append(current.entries, entry[T]{item, cost})
	current.queuedCost += cost
}

// PushFront adds item ahead of the caller's other items.
func (q *Queue[T]) PushFront(caller string, item T, cost int) {
	current := q.ensureFlow(caller)
	if current.first == 0 {
		current.entries = slices.Insert(current.entries, 0, entry[T]{item, cost})
	} else {
		current.first--
		current.entries[current.first] = entry[T]{item, cost}
	}
	current.queuedCost += cost
}

// SortFunc reorders the caller's items by compare, which must be a total order. The callers' turns do not change.
func (q *Queue[T]) SortFunc(caller string, compare func(a, b T) int) {
	if current := q.findFlow(caller); current != nil {
		slices.SortFunc(current.entries[current.first:], func(a, b entry[T]) int { return compare(a.item, b.item) })
	}
}

// Pop removes the next item of the first caller in turn that isEligible accepts. A nil isEligible accepts all.
func (q *Queue[T]) Pop(isEligible func(caller string) bool) (item T, exists bool) {
	index := slices.IndexFunc(q.flows, func(current *flow[T]) bool { return isEligible == nil || isEligible(current.caller) })
	if index < 0 {
		return item, false
	}
	current := q.flows[index]
	next := current.entries[current.first]
	current.entries[current.first] = entry[T]{}
	current.first++
	current.queuedCost -= next.cost
	current.usedCost += next.cost
	switch {
	case current.first == len(current.entries):
		q.flows, q.spare = slices.Delete(q.flows, index, index+1), current
	case current.usedCost >= q.Quantum:
		q.flows, current.usedCost = append(slices.Delete(q.flows, index, index+1), current), 0
	}
	return next.item, true
}

// IsEmpty reports whether no caller has an item.
func (q *Queue[T]) IsEmpty() bool { return len(q.flows) == 0 }

// GetCost returns the sum of the costs of the caller's items.
func (q *Queue[T]) GetCost(caller string) int {
	if current := q.findFlow(caller); current != nil {
		return current.queuedCost
	}
	return 0
}
