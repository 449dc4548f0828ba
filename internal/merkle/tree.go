// Package merkle implements a dense SHA-256 tree over an array of fixed-size leaves, and multiproofs
// that let a verifier without the array recompute the root before and after an update.
//
// Every tree has the same depth, and the leaves past the end of the array are zero. Appending a leaf
// is therefore an ordinary update, and an inner node cannot pass for a leaf although neither has a
// domain prefix. The package is pure.
package merkle

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
)

const (
	// LeafBytes is the size of a leaf, which is hashed like a pair of nodes. See journal/state-tree.md.
	LeafBytes = pairBytes
	// MaxLeafCount limits the leaves of a tree.
	MaxLeafCount = 1 << depth

	depth = 31
	// chunkLevel is the level of the subtrees that NewTree hashes one at a time, within the processor's cache.
	chunkLevel = 12
	// chunkTopLevel is the highest level at which a chunk still fills a vector of HashPairs.
	chunkTopLevel = chunkLevel - 4
)

// Hash is a node of a tree.
type Hash = [hashBytes]byte

// emptyHashes[level] is the root of 2^level zero leaves.
var emptyHashes = computeEmptyHashes()

func computeEmptyHashes() (hashes [depth + 1]Hash) {
	hashes[0] = sha256.Sum256(make([]byte, LeafBytes))
	for level := range depth {
		hashes[level+1] = sha256.Sum256(append(hashes[level][:], hashes[level][:]...))
	}
	return hashes
}

// LeafSource is an array of leaves, which it may compute on demand. Concurrent reads must be safe.
type LeafSource interface {
	LeafCount() int
	// ReadLeaves writes LeafBytes bytes to output for each of indexes, which ascend. A leaf past the end is zero.
	ReadLeaves(output []byte, indexes []uint32)
}

// Tree holds the hashes above a LeafSource.
type Tree struct {
	source LeafSource
	// leafCount is that of source at the last update.
	leafCount int
	// levels[depth] holds the root. Those below groupLevel are nil. A node past the end of its level is empty.
	levels  [depth + 1][]byte
	groups  groupHasher
	scratch reducer
}

// NewTree hashes every leaf of source, on up to workerCount goroutines that end before it returns.
func NewTree(source LeafSource, workerCount int) *Tree {
	t := &Tree{source: source, leafCount: source.LeafCount()}
	for level := groupLevel; level <= depth; level++ {
		t.levels[level] = AllocateArray(countNodes(t.leafCount, level) * hashBytes)
	}
	var nextChunk atomic.Int64
	hashChunks := func() {
		var groups groupHasher
		for {
			start := int(nextChunk.Add(1)-1) << chunkLevel
			if start >= t.leafCount {
				return
			}
			t.hashChunk(&groups, start, min(start+1<<chunkLevel, t.leafCount))
		}
	}
	var workers sync.WaitGroup
	for range min(workerCount, countNodes(t.leafCount, chunkLevel)) - 1 {
		workers.Go(hashChunks)
	}
	hashChunks()
	workers.Wait()
	t.hashLevels(chunkTopLevel, depth, 0, t.leafCount)
	return t
}

// countNodes returns the number of nodes of level that cover leafCount leaves.
func countNodes(leafCount, level int) int { return (leafCount + 1<<level - 1) >> level }

// hashChunk computes the nodes up to chunkTopLevel that cover the leaves from start to before end.
func (t *Tree) hashChunk(groups *groupHasher, start, end int) {
	groups.indexes = groups.indexes[:0]
	for index := start; index < end; index += groupSize {
		groups.addGroup(uint32(index))
	}
	groups.hashGroups(t.levels[groupLevel][start/groupSize*hashBytes:], t.source)
	t.hashLevels(groupLevel, chunkTopLevel, start, end)
}

// hashLevels computes the nodes above fromLevel, up to toLevel, that cover the leaves from start to before end.
func (t *Tree) hashLevels(fromLevel, toLevel, start, end int) {
	for level := fromLevel; level < toLevel; level++ {
		children := t.levels[level][start>>level*hashBytes : countNodes(end, level)*hashBytes]
		parents := t.levels[level+1][start>>(level+1)*hashBytes:]
		pairedBytes := len(children) / pairBytes * pairBytes
		HashPairs(parents, children[:pairedBytes])
		if pairedBytes < len(children) {
			last := Hash(children[pairedBytes:])
			*(*Hash)(parents[pairedBytes/2:]) = sha256.Sum256(append(last[:], emptyHashes[level][:]...))
		}
	}
}

// LeafCount returns the number of leaves at the last update.
func (t *Tree) LeafCount() int { return t.leafCount }

// Root returns the root hash.
func (t *Tree) Root() Hash {
	if len(t.levels[depth]) == 0 {
		return emptyHashes[depth]
	}
	return Hash(t.levels[depth])
}

// Update rehashes the leaves at indexes, and appends the sibling hashes of their multiproof to
// siblings. indexes ascend strictly and include every leaf of the source that changed or was
// appended. With no indexes, the only sibling is the root.
func (t *Tree) Update(indexes []uint32, siblings []byte) []byte {
	if len(indexes) == 0 {
		root := t.Root()
		return append(siblings, root[:]...)
	}
	r, groups := &t.scratch, &t.groups
	groups.indexes, r.indexes = groups.indexes[:0], r.indexes[:0]
	for _, index := range indexes {
		groups.addGroup(index)
	}
	for position := 0; position < len(groups.indexes); position += groupSize {
		r.indexes = append(r.indexes, groups.indexes[position]/groupSize)
	}
	r.reset(r.indexes)
	groups.hashGroups(r.hashes, t.source)
	siblings = groups.appendSiblings(siblings, indexes, t.leafCount)
	t.leafCount = t.source.LeafCount()
	for level := groupLevel; level < depth; level++ {
		nodes := t.levels[level]
		t.storeLevel(level)
		start := len(siblings)
		for _, gap := range r.pairNodes(level, len(nodes)/hashBytes) {
			siblings = append(siblings, getHash(nodes, gap.index)[:]...)
		}
		r.hashLevel(siblings[start:])
	}
	t.storeLevel(depth)
	return siblings
}

// storeLevel copies the reducer's current nodes into the tree.
func (t *Tree) storeLevel(level int) {
	r, nodes := &t.scratch, t.levels[level]
	if size := int(r.indexes[len(r.indexes)-1]+1) * hashBytes; size > len(nodes) {
		nodes = append(nodes, make([]byte, size-len(nodes))...)
		t.levels[level] = nodes
	}
	for position, index := range r.indexes {
		*getHash(nodes, index) = *getHash(r.hashes, uint32(position))
	}
}

func getHash(hashes []byte, index uint32) *Hash { return (*Hash)(hashes[int(index)*hashBytes:]) }
