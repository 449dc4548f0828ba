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

	"github.com/pollard-pay/pollard/internal/platform/batchhash"
)

const (
	// LeafBytes is the size of a leaf, which is hashed like a pair of nodes. See journal/state-tree.md.
	LeafBytes = pairBytes
	// MaxLeafCount limits the leaves of a tree.
	MaxLeafCount = 1 << depth

	hashBytes = sha256.Size
	pairBytes = batchhash.PairBytes
	depth     = 31
	// chunkLevel is the level of the subtrees that NewTree hashes one at a time, within the processor's cache.
	chunkLevel = 12
	// chunkTopLevel is the highest level at which a chunk still fills the lanes of batchhash.HashPairs.
	chunkTopLevel = chunkLevel - 5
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
	// leafCount is that of the source at the last update.
	leafCount int
	// levels[depth] holds the root. Those below groupLevel are nil. A node past the end of its level is empty.
	levels [depth + 1][]byte
}

// NewTree hashes every leaf of source, on up to workerCount goroutines that end before it returns.
func NewTree(source LeafSource, workerCount int) *Tree {
	t := allocateTree(source.LeafCount(), groupLevel)
	var nextChunk atomic.Int64
	hashChunks := func() {
		var groups groupHasher
		for {
			start := int(nextChunk.Add(1)-1) << chunkLevel
			if start >= t.leafCount {
				return
			}
			end := min(start+1<<chunkLevel, t.leafCount)
			groups.hashRange(t.levels[groupLevel][start/GroupSize*hashBytes:], source, start, end)
			t.hashLevels(groupLevel, chunkTopLevel, start, end)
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

// ComputeRoot returns the root of source's tree. It keeps the levels below chunkTopLevel for one chunk only.
func ComputeRoot(source LeafSource) Hash {
	leafCount := source.LeafCount()
	top, chunk := allocateTree(leafCount, chunkTopLevel), allocateTree(min(leafCount, 1<<chunkLevel), groupLevel)
	var groups groupHasher
	for start := 0; start < leafCount; start += 1 << chunkLevel {
		count := min(1<<chunkLevel, leafCount-start)
		groups.hashRange(chunk.levels[groupLevel], source, start, start+count)
		chunk.hashLevels(groupLevel, chunkTopLevel, 0, count)
		copy(top.levels[chunkTopLevel][start>>chunkTopLevel*hashBytes:], chunk.levels[chunkTopLevel])
	}
	top.hashLevels(chunkTopLevel, depth, 0, leafCount)
	return top.Root()
}

func allocateTree(leafCount, lowestLevel int) *Tree {
	t := &Tree{leafCount: leafCount}
	for level := lowestLevel; level <= depth; level++ {
		t.levels[level] = AllocateArray(countNodes(leafCount, level) * hashBytes)
	}
	return t
}

// countNodes returns the number of nodes of level that cover leafCount leaves.
func countNodes(leafCount, level int) int { return (leafCount + 1<<level - 1) >> level }

// hashLevels computes the nodes above fromLevel, up to toLevel, that cover the leaves from start to before end.
func (t *Tree) hashLevels(fromLevel, toLevel, start, end int) {
	for level := fromLevel; level < toLevel; level++ {
		children := t.levels[level][start>>level*hashBytes : countNodes(end, level)*hashBytes]
		parents := t.levels[level+1][start>>(level+1)*hashBytes:]
		pairedBytes := len(children) / pairBytes * pairBytes
		batchhash.HashPairs(parents, children[:pairedBytes])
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

func getHash(hashes []byte, index uint32) *Hash { return (*Hash)(hashes[int(index)*hashBytes:]) }
