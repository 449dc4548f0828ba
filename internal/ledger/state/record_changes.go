package state

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// accessLog lists every call of accessRecord, with the record's value before it.
type accessLog struct {
	indexes   []uint32
	originals []byte
	// longOriginals has the long record of each marker in originals, whose handle is its offset here.
	longOriginals []byte
}

// logLongRecord completes the last access, which was to record.
func (a *recordArray) logLongRecord(record []byte) {
	if long, log := a.getLongRecord(record), &a.accesses; long != nil {
		a.writeLongMarker(log.originals[len(log.originals)-a.recordBytes:], longHandle(len(log.longOriginals)))
		log.longOriginals = appendSizedRecord(log.longOriginals, long)
	}
}

// arrayTree is the Merkle tree of a complete recordArray.
type arrayTree struct {
	*merkle.Tree
	longHashes longHashes
}

func newArrayTree(array *recordArray, workerCount int) *arrayTree {
	source := cachingSource{array, newLongHashes(&array.long)}
	return &arrayTree{Tree: merkle.NewTree(source, workerCount), longHashes: source.hashes}
}

// cachingSource is a merkle.LeafSource that keeps the hash of each long record that it reads.
type cachingSource struct {
	*recordArray
	hashes longHashes
}

func (s cachingSource) ReadLeaves(output []byte, indexes []uint32) {
	s.recordArray.ReadLeaves(output, indexes)
	if s.long.count == 0 {
		return
	}
	for position, index := range listExistingIndexes(indexes, s.LeafCount()) {
		if handle, isLong := s.findLongHandle(s.getRecordAt(int(index))); isLong {
			*s.hashes.getHash(handle) = merkle.Hash(output[position*merkle.LeafBytes+longHashOffset:])
		}
	}
}

// recordChanges is one block's effect on a complete recordArray. It shares no mutable memory with the array.
type recordChanges struct {
	accessLog
	leafFormat
	leafCount int
	// groups has, for each access, the merkle.GroupSize records of its group after the block.
	groups []byte
	// longOffsets is empty if the array has no long record after the block. Otherwise it has, for each access to a record
	// that then has a marker, the offset of its long record in longResults.
	longOffsets []uint32
	longResults []byte
	// longHashes is that of the tree in updateTree.
	longHashes longHashes

	// sortKeys has, for each accessed record, its index above the position of its first access.
	sortKeys, spareKeys []uint64
	proof               recordProof
}

// blockChanges is one block's effect on a state's arrays.
type blockChanges struct{ arrays []recordChanges }

var blockChangesPool freelist.List[blockChanges]

// takeFrom empties the access log of array, and copies the records that updateTree hashes.
func (c *recordChanges) takeFrom(array *recordArray) {
	c.accessLog, array.accesses = array.accesses, accessLog{indexes: c.indexes[:0], originals: c.originals[:0], longOriginals: c.longOriginals[:0]}
	c.leafFormat, c.leafCount = array.leafFormat, array.LeafCount()
	groupBytes := merkle.GroupSize * c.recordBytes
	c.groups = slices.Grow(c.groups[:0], len(c.indexes)*groupBytes)[:len(c.indexes)*groupBytes]
	if array.overlay != nil {
		array.overlay.copyGroups(c.groups, c.indexes)
	} else {
		c.copyGroups(array.records)
	}
	c.longOffsets, c.longResults = c.longOffsets[:0], c.longResults[:0]
	for position := 0; position < len(c.indexes) && array.long.count > 0; position++ {
		c.longOffsets = append(c.longOffsets, uint32(len(c.longResults)))
		if long := array.getLongRecord(c.getGroupRecord(position, c.indexes[position])); long != nil {
			c.longResults = appendSizedRecord(c.longResults, long)
		}
	}
}

func (c *recordChanges) copyGroups(records []byte) {
	groupBytes := merkle.GroupSize * c.recordBytes
	for position, index := range c.indexes {
		if position%merkle.BatchSize == 0 {
			next := c.indexes[min(position+merkle.BatchSize, len(c.indexes)):]
			prefetch.Elements(records, c.recordBytes, next[:min(merkle.BatchSize, len(next))])
		}
		copy(c.groups[position*groupBytes:][:groupBytes], records[int(index/merkle.GroupSize)*groupBytes:])
	}
}

// getGroupRecord returns the record at index after the block. It must be in the group of the access at position.
func (c *recordChanges) getGroupRecord(position int, index uint32) []byte {
	return c.groups[(position*merkle.GroupSize+int(index%merkle.GroupSize))*c.recordBytes:][:c.recordBytes]
}

// updateTree returns the multiproof of the accessed records' previous values. It is valid until takeFrom, and complete only
// with needsProof.
func (c *recordChanges) updateTree(tree *arrayTree, needsProof bool) recordProof {
	c.sortAccesses()
	proof := &c.proof
	proof.LeafCount, proof.Indexes, proof.records = tree.LeafCount(), proof.Indexes[:0], proof.records[:0]
	for _, key := range c.sortKeys {
		proof.Indexes = append(proof.Indexes, uint32(key>>32))
	}
	c.hashLongResults(&tree.longHashes)
	c.longHashes = tree.longHashes
	if needsProof {
		c.copyOriginals()
		proof.Siblings = tree.Update(c, proof.Indexes, proof.Siblings[:0])
	} else {
		tree.UpdateWithoutProof(c, proof.Indexes)
	}
	c.longHashes = nil
	return *proof
}

// copyOriginals gives the proof its records, and the long record of each of their markers, whose handles it clears.
func (c *recordChanges) copyOriginals() {
	proof := &c.proof
	for _, key := range c.sortKeys {
		proof.records = append(proof.records, c.originals[int(uint32(key))*c.recordBytes:][:c.recordBytes]...)
	}
	proof.longRecords = proof.longRecords[:0]
	for records := proof.records; len(records) > 0 && len(c.longOriginals) > 0; records = records[c.recordBytes:] {
		if offset, isLong := c.findLongHandle(records); isLong {
			proof.longRecords = appendSizedRecord(proof.longRecords, cutSizedRecord(c.longOriginals[offset:]))
			c.writeLongMarker(records, 0)
		}
	}
}

func (c *recordChanges) hashLongResults(hashes *longHashes) {
	if len(c.longOffsets) == 0 {
		return
	}
	visitResults := func(visit func(handle longHandle, position int)) {
		for position, index := range c.indexes {
			if handle, isLong := c.findLongHandle(c.getGroupRecord(position, index)); isLong {
				visit(handle, position)
			}
		}
	}
	visitResults(func(handle longHandle, _ int) { hashes.reserveHash(handle) })
	hasher := longHasherPool.Get().(*longHasher)
	defer hasher.finish()
	visitResults(func(handle longHandle, position int) {
		hasher.addRecord(cutSizedRecord(c.longResults[c.longOffsets[position]:]), hashes.getHash(handle))
	})
}

// LeafCount implements merkle.LeafSource.
func (c *recordChanges) LeafCount() int { return c.leafCount }

// ReadLeaves implements merkle.LeafSource for the groups of the accessed records.
func (c *recordChanges) ReadLeaves(output []byte, indexes []uint32) {
	clear(output)
	first, _ := slices.BinarySearch(c.sortKeys, uint64(indexes[0])<<32)
	keys := c.sortKeys[first:]
	for position, index := range listExistingIndexes(indexes, c.leafCount) {
		for uint32(keys[0]>>32)/merkle.GroupSize < index/merkle.GroupSize {
			keys = keys[1:]
		}
		copyRecord(output[position*merkle.LeafBytes:], c.getGroupRecord(int(uint32(keys[0])), index))
	}
	c.prefetchGroups(keys)
	c.writeSalts(output, indexes, c.leafCount)
	if len(c.longOffsets) > 0 {
		c.longHashes.completeLongLeaves(&c.leafFormat, output[:len(indexes)*merkle.LeafBytes])
	}
}

// prefetchGroups prepares the next call of ReadLeaves, which continues near the first of keys.
func (c *recordChanges) prefetchGroups(keys []uint64) {
	var positions [merkle.BatchSize + merkle.BatchSize/4]uint32
	keys = keys[:min(len(keys), len(positions))]
	for index, key := range keys {
		positions[index] = uint32(key)
	}
	prefetch.Elements(c.groups, merkle.GroupSize*c.recordBytes, positions[:len(keys)])
}
