package merkle

import (
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/batchhash"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
)

// BatchSize is the number of groups, or of nodes of a level, that an update takes at a time. Their inputs stay in the
// processor's first cache.
const BatchSize = batchhash.PairLaneCount

// updater holds the buffers of one update.
type updater struct {
	// indexes has the changed nodes of the current level, ascending, and parents those of the next.
	indexes, parents []uint32
	groups           groupHasher

	// siblings grows only if needsProof is set. groupSiblings has those of the levels below groupLevel until all are known.
	needsProof    bool
	siblings      []byte
	groupSiblings [groupLevel][]byte
}

var updaters freelist.List[updater]

// Update rehashes the leaves at indexes, and appends the sibling hashes of their multiproof to
// siblings. indexes ascend strictly and include every leaf of the source that changed or was
// appended. Only their groups are read. With no indexes, the only sibling is the root.
func (t *Tree) Update(source LeafSource, indexes []uint32, siblings []byte) []byte {
	if len(indexes) == 0 {
		root := t.Root()
		return append(siblings, root[:]...)
	}
	return t.rehashLeaves(source, indexes, siblings, true)
}

// UpdateWithoutProof is Update for a caller that needs only the root.
func (t *Tree) UpdateWithoutProof(source LeafSource, indexes []uint32) {
	if len(indexes) > 0 {
		t.rehashLeaves(source, indexes, nil, false)
	}
}

func (t *Tree) rehashLeaves(source LeafSource, indexes []uint32, siblings []byte, needsProof bool) []byte {
	u := updaters.Get()
	defer updaters.Put(u)
	u.needsProof, u.siblings = needsProof, siblings
	previousLeafCount := t.leafCount
	t.leafCount = source.LeafCount()
	t.growLevels(max(t.leafCount, int(indexes[len(indexes)-1])+1))
	u.hashGroups(t.levels[groupLevel], source, indexes, previousLeafCount)
	for level := groupLevel; level < depth; level++ {
		u.hashLevel(t.levels[level+1], t.levels[level], uint32(countNodes(previousLeafCount, level)))
	}
	siblings, u.siblings = u.siblings, nil
	return siblings
}

// growLevels makes room for the nodes above leafCount leaves. A level with an odd number of them gets an empty one, so that
// every parent has both of its children in the array.
func (t *Tree) growLevels(leafCount int) {
	for level := groupLevel; level <= depth; level++ {
		count := countNodes(leafCount, level)
		if size := (count + count%2) * hashBytes; size > len(t.levels[level]) {
			t.levels[level] = GrowArray(t.levels[level], size)
		}
		if count%2 == 1 {
			*getHash(t.levels[level], uint32(count)) = emptyHashes[level]
		}
	}
}

// setAncestors returns the distinct ancestors of the ascending indexes at a distance of levelCount, in the memory of buffer.
func setAncestors(buffer, indexes []uint32, levelCount int) []uint32 {
	ancestors, count, previous := slices.Grow(buffer[:0], len(indexes))[:len(indexes)], 0, uint32(math.MaxUint32)
	for _, index := range indexes {
		ancestor := index >> (levelCount & 31)
		ancestors[count] = ancestor
		if ancestor != previous {
			count++
		}
		previous = ancestor
	}
	return ancestors[:count]
}

// hashGroups stores the hashes of the groups of leaves in nodes, and makes them the changed nodes. leafCount is Multiproof.LeafCount.
func (u *updater) hashGroups(nodes []byte, source LeafSource, leaves []uint32, leafCount int) {
	u.indexes = setAncestors(u.indexes, leaves, groupLevel)
	for batch := range slices.Chunk(u.indexes, BatchSize) {
		u.groups.indexes = u.groups.indexes[:0]
		for _, group := range batch {
			u.groups.addGroup(group)
		}
		batchhash.HashPairsAt(nodes, u.groups.computeChildren(source), batch, nil)
		if u.needsProof {
			count, _ := slices.BinarySearch(leaves[:min(len(leaves), BatchSize*GroupSize)], (batch[len(batch)-1]+1)*GroupSize)
			for level := range groupLevel {
				u.groupSiblings[level] = u.groups.appendSiblings(u.groupSiblings[level], level, leaves[:count], leafCount)
			}
			leaves = leaves[count:]
		}
	}
	for level, siblings := range u.groupSiblings {
		u.siblings, u.groupSiblings[level] = append(u.siblings, siblings...), siblings[:0]
	}
}

// hashLevel stores the parents of the changed nodes of children, and makes them the changed nodes. Before the update, there
// were previousCount children.
func (u *updater) hashLevel(parents, children []byte, previousCount uint32) {
	u.parents = setAncestors(u.parents, u.indexes, 1)
	changed := u.indexes
	for batch := range slices.Chunk(u.parents, BatchSize) {
		// A node shares its cache line with its sibling, so writing the parents loads the next level's input.
		batchhash.HashPairsAt(parents, children, batch, batch)
		if u.needsProof {
			changed = u.appendSiblings(children, changed, len(batch), previousCount)
		}
	}
	u.indexes, u.parents = u.parents, u.indexes
}

// appendSiblings appends the unchanged siblings of the first of changed, which have parentCount parents, and returns the others.
func (u *updater) appendSiblings(nodes []byte, changed []uint32, parentCount int, previousCount uint32) []uint32 {
	siblings := slices.Grow(u.siblings, parentCount*hashBytes)
	for range parentCount {
		sibling := changed[0] ^ 1
		changed = changed[1:]
		if len(changed) > 0 && changed[0] == sibling {
			changed = changed[1:]
		} else if sibling < previousCount {
			siblings = siblings[:len(siblings)+hashBytes]
			copyHash((*Hash)(siblings[len(siblings)-hashBytes:]), getHash(nodes, sibling))
		}
	}
	u.siblings = siblings
	return changed
}

// copyHash copies in halves, since the compiler calls memmove for larger arrays that may overlap.
func copyHash(destination, source *Hash) {
	const half = hashBytes / 2
	*(*[half]byte)(destination[:half]) = *(*[half]byte)(source[:half])
	*(*[half]byte)(destination[half:]) = *(*[half]byte)(source[half:])
}
