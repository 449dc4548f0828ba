// Package merkle implements a dense SHA-256 tree over an array of fixed-size leaves, and multiproofs
// that let a verifier without the array recompute the root before and after an update.
//
// Every tree has the same depth, and the leaves past the end of the array are zero. Appending a leaf
// is therefore an ordinary update, and an inner node cannot pass for a leaf although neither has a
// domain prefix. The package is pure.
package merkle

import "crypto/sha256"

const (
	// LeafBytes is the size of a leaf, which is hashed like a pair of nodes. See journal/state-tree.md.
	LeafBytes = pairBytes
	// MaxLeafCount limits the leaves of a tree.
	MaxLeafCount = 1 << depth

	depth = 30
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

// Tree holds the hashes above an array of leaves. The caller keeps the leaves.
type Tree struct {
	// levels[0] holds the hashes of the leaves, and levels[depth] the root. A node past the end of its
	// level is empty.
	levels  [depth + 1][]byte
	scratch reducer
}

// NewTree hashes leaves, whose length is a multiple of LeafBytes.
func NewTree(leaves []byte) *Tree {
	t := new(Tree)
	t.levels[0] = AllocateArray(len(leaves) / LeafBytes * hashBytes)
	HashPairs(t.levels[0], leaves)
	for level := range depth {
		children := t.levels[level]
		pairedBytes := len(children) / pairBytes * pairBytes
		parents := AllocateArray(pairedBytes/2 + hashBytes)[:pairedBytes/2]
		HashPairs(parents, children[:pairedBytes])
		if pairedBytes < len(children) {
			last := Hash(children[pairedBytes:])
			last = sha256.Sum256(append(last[:], emptyHashes[level][:]...))
			parents = append(parents, last[:]...)
		}
		t.levels[level+1] = parents
	}
	return t
}

// LeafCount returns the length of the array.
func (t *Tree) LeafCount() int { return len(t.levels[0]) / hashBytes }

// Root returns the root hash.
func (t *Tree) Root() Hash {
	if len(t.levels[depth]) == 0 {
		return emptyHashes[depth]
	}
	return Hash(t.levels[depth])
}

// Update rehashes the leaves at indexes, and appends the sibling hashes of their multiproof to
// siblings. leaves is the whole array after the change. indexes ascend strictly and include every
// leaf that changed or was appended. With no indexes, the only sibling is the root.
func (t *Tree) Update(leaves []byte, indexes []uint32, siblings []byte) []byte {
	if len(indexes) == 0 {
		root := t.Root()
		return append(siblings, root[:]...)
	}
	r := &t.scratch
	r.reset(indexes)
	for position, index := range indexes {
		*(*[LeafBytes]byte)(r.pairs[position*LeafBytes:]) = [LeafBytes]byte(leaves[int(index)*LeafBytes:])
	}
	HashPairs(r.hashes, r.pairs[:len(indexes)*LeafBytes])
	for level := range depth {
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
