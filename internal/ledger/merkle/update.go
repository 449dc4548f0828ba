package merkle

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/freelist"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// BatchSize is the number of groups, or of nodes of a level, that an update takes at a time. Their inputs stay in the
// processor's first cache, and the next batch is loaded while one is hashed.
const BatchSize = 16

// updater holds the buffers of one update.
type updater struct {
	// indexes has the changed nodes of the current level, ascending, and hashes their new values.
	indexes []uint32
	hashes  []Hash
	groups  groupHasher
	pairs   [BatchSize * pairBytes]byte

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
	u.hashGroups(source, indexes, t.leafCount)
	t.leafCount = source.LeafCount()
	for level := groupLevel; level < depth; level++ {
		previousCount := uint32(len(t.levels[level]) / hashBytes)
		if size := int(u.indexes[len(u.indexes)-1]+1) * hashBytes; size > len(t.levels[level]) {
			t.levels[level] = GrowArray(t.levels[level], size)
		}
		u.hashLevel(t.levels[level], previousCount, &emptyHashes[level])
	}
	t.levels[depth] = append(t.levels[depth][:0], u.hashes[0][:]...)
	siblings, u.siblings = u.siblings, nil
	return siblings
}

// hashGroups makes the groups of the leaves at indexes the changed nodes. leafCount is Multiproof.LeafCount.
func (u *updater) hashGroups(source LeafSource, indexes []uint32, leafCount int) {
	u.indexes, u.hashes = u.indexes[:0], slices.Grow(u.hashes[:0], len(indexes))
	for len(indexes) > 0 {
		u.groups.indexes = u.groups.indexes[:0]
		count := 0
		for ; count < len(indexes); count++ {
			if group := indexes[count] / GroupSize; count == 0 || group != indexes[count-1]/GroupSize {
				if len(u.groups.indexes) == BatchSize*GroupSize {
					break
				}
				u.groups.addGroup(group)
				u.indexes = append(u.indexes, group)
			}
		}
		u.groups.hashGroups(u.pairs[:], source)
		for position := range uint32(len(u.groups.indexes) / GroupSize) {
			u.hashes = append(u.hashes, *getHash(u.pairs[:], position))
		}
		for level := 0; level < groupLevel && u.needsProof; level++ {
			u.groupSiblings[level] = u.groups.appendSiblings(u.groupSiblings[level], level, indexes[:count], leafCount)
		}
		indexes = indexes[count:]
	}
	for level, siblings := range u.groupSiblings {
		u.siblings, u.groupSiblings[level] = append(u.siblings, siblings...), siblings[:0]
	}
}

// hashLevel stores the changed nodes in nodes, and replaces them with their parents. Before the update, the level had
// previousCount nodes, after which each was empty.
func (u *updater) hashLevel(nodes []byte, previousCount uint32, empty *Hash) {
	indexes, hashes, parentCount := u.indexes, u.hashes, 0
	for position := 0; position < len(indexes); {
		if u.needsProof {
			u.siblings = slices.Grow(u.siblings, BatchSize*hashBytes)
		}
		firstParent := parentCount
		for ; position < len(indexes) && parentCount < firstParent+BatchSize; position++ {
			index, sibling := indexes[position], empty
			own := &hashes[position]
			switch {
			case position+1 < len(indexes) && indexes[position+1] == index^1:
				position++
				sibling = &hashes[position]
				copyHash(getHash(nodes, index^1), sibling)
			case index^1 < previousCount:
				sibling = getHash(nodes, index^1)
				if u.needsProof {
					u.siblings = u.siblings[:len(u.siblings)+hashBytes]
					copyHash((*Hash)(u.siblings[len(u.siblings)-hashBytes:]), sibling)
				}
			}
			slot := 2*uint32(parentCount-firstParent) + index&1
			copyHash(getHash(nodes, index), own)
			copyHash(getHash(u.pairs[:], slot), own)
			copyHash(getHash(u.pairs[:], slot^1), sibling)
			indexes[parentCount] = index / 2
			parentCount++
		}
		// A node shares its cache line with its sibling.
		prefetch.Elements(nodes, hashBytes, indexes[position:min(position+BatchSize+BatchSize/2, len(indexes))])
		HashPairs(u.pairs[:], u.pairs[:(parentCount-firstParent)*pairBytes])
		for parent := firstParent; parent < parentCount; parent++ {
			copyHash(&hashes[parent], getHash(u.pairs[:], uint32(parent-firstParent)))
		}
	}
	u.indexes, u.hashes = indexes[:parentCount], hashes[:parentCount]
}

// copyHash copies in halves, since the compiler calls memmove for larger arrays that may overlap.
func copyHash(destination, source *Hash) {
	const half = hashBytes / 2
	*(*[half]byte)(destination[:half]) = *(*[half]byte)(source[:half])
	*(*[half]byte)(destination[half:]) = *(*[half]byte)(source[half:])
}
