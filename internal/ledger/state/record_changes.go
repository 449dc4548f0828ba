package state

import (
	"slices"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
)

// accessLog lists every call of accessRecord, with the record's value before it.
type accessLog struct {
	indexes   []uint32
	originals []byte
}

// recordChanges is one block's effect on a complete recordArray. It shares no mutable memory with the array.
type recordChanges struct {
	accessLog
	leafFormat
	leafCount int
	// groups has, for each access, the merkle.GroupSize records of its group after the block.
	groups []byte

	// sortKeys has, for each accessed record, its index above the position of its first access.
	sortKeys []uint64
	proof    recordProof
}

// blockChanges is one block's effect on a state's arrays.
type blockChanges [arrayCount]recordChanges

var blockChangesPool = sync.Pool{New: func() any { return new(blockChanges) }}

// takeFrom empties the access log of array, and copies the records that updateTree hashes.
func (c *recordChanges) takeFrom(array *recordArray) {
	c.accessLog, array.accesses = array.accesses, accessLog{indexes: c.indexes[:0], originals: c.originals[:0]}
	c.leafFormat, c.leafCount = array.leafFormat, array.LeafCount()
	groupBytes := merkle.GroupSize * c.recordBytes
	c.groups = slices.Grow(c.groups[:0], len(c.indexes)*groupBytes)[:len(c.indexes)*groupBytes]
	for position, index := range c.indexes {
		copy(c.groups[position*groupBytes:][:groupBytes], array.records[int(index/merkle.GroupSize)*groupBytes:])
	}
}

// updateTree returns the multiproof of the accessed records' previous values. It is valid until takeFrom.
func (c *recordChanges) updateTree(tree *merkle.Tree) recordProof {
	c.sortKeys = c.sortKeys[:0]
	for position, index := range c.indexes {
		c.sortKeys = append(c.sortKeys, uint64(index)<<32|uint64(position))
	}
	slices.Sort(c.sortKeys)
	c.sortKeys = slices.CompactFunc(c.sortKeys, func(a, b uint64) bool { return a>>32 == b>>32 })
	proof := &c.proof
	proof.LeafCount, proof.Indexes, proof.records = tree.LeafCount(), proof.Indexes[:0], proof.records[:0]
	for _, key := range c.sortKeys {
		proof.Indexes = append(proof.Indexes, uint32(key>>32))
		proof.records = append(proof.records, c.originals[int(uint32(key))*c.recordBytes:][:c.recordBytes]...)
	}
	proof.Siblings = tree.Update(c, proof.Indexes, proof.Siblings[:0])
	return *proof
}

// LeafCount implements merkle.LeafSource.
func (c *recordChanges) LeafCount() int { return c.leafCount }

// ReadLeaves implements merkle.LeafSource for the groups of the accessed records.
func (c *recordChanges) ReadLeaves(output []byte, indexes []uint32) {
	clear(output)
	keys := c.sortKeys
	for position, index := range listExistingIndexes(indexes, c.leafCount) {
		for uint32(keys[0]>>32)/merkle.GroupSize < index/merkle.GroupSize {
			keys = keys[1:]
		}
		record := int(uint32(keys[0])*merkle.GroupSize + index%merkle.GroupSize)
		copy(output[position*merkle.LeafBytes:], c.groups[record*c.recordBytes:][:c.recordBytes])
	}
	c.writeSalts(output, indexes, c.leafCount)
}
