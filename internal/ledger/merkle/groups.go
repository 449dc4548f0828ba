package merkle

import "github.com/pollard-pay/pollard/internal/platform/batchhash"

const (
	// groupLevel is the lowest level that a Tree stores. Each of its nodes covers one group of leaves.
	groupLevel = 2
	// GroupSize is the number of leaves in a group. A group starts at a multiple of it.
	GroupSize = 1 << groupLevel
)

// groupHasher recomputes the levels below groupLevel for a batch of groups.
type groupHasher struct {
	// indexes lists every leaf of the batch's groups, ascending.
	indexes []uint32
	leaves  []byte
	levels  [groupLevel][]byte
}

func (g *groupHasher) addGroup(group uint32) {
	for offset := range uint32(GroupSize) {
		g.indexes = append(g.indexes, group*GroupSize+offset)
	}
}

// hashRange writes to output one hash for each group of the leaves from start to before end.
func (g *groupHasher) hashRange(output []byte, source LeafSource, start, end int) {
	g.indexes = g.indexes[:0]
	for index := start; index < end; index += GroupSize {
		g.addGroup(uint32(index / GroupSize))
	}
	runBulkStep(func() { batchhash.HashPairs(output, g.computeChildren(source)) })
}

// computeChildren returns the two children of each group's node.
func (g *groupHasher) computeChildren(source LeafSource) []byte {
	g.leaves = resize(g.leaves, len(g.indexes)*LeafBytes)
	source.ReadLeaves(g.leaves, g.indexes)
	input := g.leaves
	for level := range g.levels {
		g.levels[level] = resize(g.levels[level], len(input)/2)
		batchhash.HashPairs(g.levels[level], input)
		input = g.levels[level]
	}
	return input
}

// appendSiblings appends the siblings at level, which is below groupLevel, of the multiproof for indexes, whose groups were
// just hashed. leafCount is Multiproof.LeafCount.
func (g *groupHasher) appendSiblings(siblings []byte, level int, indexes []uint32, leafCount int) []byte {
	var groupStart uint32 // position in g.indexes
	for position := 0; position < len(indexes); {
		first, last := indexes[position], indexes[position]
		for ; position < len(indexes) && indexes[position]>>(level+1) == first>>(level+1); position++ {
			last = indexes[position]
		}
		if first >= g.indexes[groupStart]+GroupSize {
			groupStart += GroupSize
		}
		if sibling := first>>level ^ 1; sibling != last>>level && int(sibling)<<level < leafCount {
			siblings = append(siblings, getHash(g.levels[level], (groupStart+first%GroupSize)>>level^1)[:]...)
		}
	}
	return siblings
}
