package merkle

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/batchhash"
)

// reducer hashes a sparse set of nodes up to the root, one batch per level. The siblings of a
// multiproof are ordered by level from the leaves, and then by index.
type reducer struct {
	indexes []uint32 // the known nodes of the current level, ascending
	hashes  []byte   // their hashes
	pairs   []byte   // the input of the next batch
	gaps    []uint32 // the slots of pairs that need a sibling
}

// reset starts at the nodes with indexes. The caller fills hashes.
func (r *reducer) reset(indexes []uint32) {
	r.indexes = append(r.indexes[:0], indexes...)
	r.hashes = resize(r.hashes, len(indexes)*hashBytes)
	r.pairs = resize(r.pairs, len(indexes)*max(pairBytes, LeafBytes))
}

// pairNodes arranges the known nodes of level in pairs, and returns the slots of the missing siblings.
// A sibling at or past nodeCount is empty, so it is not missing.
func (r *reducer) pairNodes(level, nodeCount int) []uint32 {
	indexes, gaps := r.indexes, r.gaps[:0]
	var parentCount uint32
	for position := 0; position < len(indexes); position++ {
		index := indexes[position]
		slot := 2*parentCount + index&1
		copyHash(getHash(r.pairs, slot), getHash(r.hashes, uint32(position)))
		switch {
		case position+1 < len(indexes) && indexes[position+1] == index^1:
			position++
			copyHash(getHash(r.pairs, slot^1), getHash(r.hashes, uint32(position)))
		case int(index^1) < nodeCount:
			gaps = append(gaps, slot^1)
		default:
			*getHash(r.pairs, slot^1) = emptyHashes[level]
		}
		indexes[parentCount] = index / 2
		parentCount++
	}
	r.indexes, r.gaps = indexes[:parentCount], gaps
	return gaps
}

// hashLevel completes the pairs with one hash of siblings per gap, and moves to the next level.
func (r *reducer) hashLevel(siblings []byte) {
	for position, gap := range r.gaps {
		copyHash(getHash(r.pairs, gap), getHash(siblings, uint32(position)))
	}
	batchhash.HashPairs(r.hashes, r.pairs[:len(r.indexes)*pairBytes])
}

func resize(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }
