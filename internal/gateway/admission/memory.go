package admission

import "sync/atomic"

// memoryBudget is the memory of all open calls of a node.
type memoryBudget struct {
	limitBytes atomic.Int64
	usedBytes  atomic.Int64
	classBytes [classCount]atomic.Int64
	// isOverdrawn is set while one call holds memory outside the budget.
	isOverdrawn atomic.Bool
}

// memoryShare is the memory that one token holds for one purpose. It is safe for concurrent use.
//
// A share may grow while it is below a multiple of the budget's free bytes, as a queue does in a switch with
// dynamic thresholds. One token can so use most of an idle node, several busy ones converge on equal shares, and
// they always leave free memory for a token that holds little. No list of active tokens is needed.
type memoryShare struct {
	budget    *memoryBudget
	class     Class
	heldBytes atomic.Int64
}

// add changes the share without a check, and returns its previous size and the budget's free bytes.
func (s *memoryShare) add(bytes int64) (previousBytes, freeBytes int64) {
	s.budget.classBytes[s.class].Add(bytes)
	return s.heldBytes.Add(bytes) - bytes, s.budget.limitBytes.Load() - s.budget.usedBytes.Add(bytes)
}

func (s *memoryShare) tryAdd(bytes int64) bool {
	if s.isAllowed(s.add(bytes)) {
		return true
	}
	s.add(-bytes)
	return false
}

func (s *memoryShare) isAllowed(heldBytes, freeBytes int64) bool {
	limits := &classes[s.class]
	return float64(freeBytes) >= limits.minFreeRatio*float64(s.budget.limitBytes.Load()) && float64(heldBytes) <= limits.freeFactor*float64(freeBytes)
}

// canDouble reports whether the share is far enough from its limit for a stream to take its next message.
func (s *memoryShare) canDouble() bool {
	return s.isAllowed(2*s.heldBytes.Load(), s.budget.limitBytes.Load()-s.budget.usedBytes.Load())
}
