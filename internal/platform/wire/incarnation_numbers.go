package wire

import "slices"

// IncarnationNumbers has the greatest incarnation number that a process knows for each orderer, in the order of the
// configuration. An incarnation with a lower one is replaced. It is empty until one is known, and never modified.
type IncarnationNumbers []uint64

// Get returns 0 if the orderer at index has no known number.
func (n IncarnationNumbers) Get(index int) uint64 {
	if index >= len(n) {
		return 0
	}
	return n[index]
}

// Merge returns the greater number of each orderer.
func (n IncarnationNumbers) Merge(other IncarnationNumbers) IncarnationNumbers {
	if slices.Equal(n, other) || len(other) == 0 {
		return n
	}
	merged := make(IncarnationNumbers, max(len(n), len(other)))
	for index := range merged {
		merged[index] = max(n.Get(index), other.Get(index))
	}
	return merged
}
