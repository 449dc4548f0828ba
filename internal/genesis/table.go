package genesis

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
)

const (
	// chunkRows is the size of an allocation, so that a growing table copies nothing.
	chunkRows = 1 << 16
	// hashPartitions are sorted in parallel to find duplicates.
	hashPartitions = 256
)

// row is one account of an imported file.
type row struct {
	balance uint64
	line    uint32
	// group is a shard, or shardCount plus the index of a region.
	group uint32
	// referenceOffset and referenceLength locate the reference in its chunk.
	referenceOffset uint32
	referenceLength uint16
	isTreasury      bool
}

type chunk struct {
	rows       []row
	references []byte
}

// table holds the rows of an imported file, without a pointer per row.
type table struct {
	chunks   []*chunk
	rowCount uint32
	seed     maphash.Seed
	// hashes has one element per row: 32 bits of its reference's hash above its index.
	hashes [hashPartitions][]uint64
}

func (t *table) appendRow(next row, reference string) {
	if t.rowCount%chunkRows == 0 {
		t.chunks = append(t.chunks, &chunk{rows: make([]row, 0, chunkRows), references: make([]byte, 0, chunkRows*len(reference))})
	}
	last := t.chunks[len(t.chunks)-1]
	next.referenceOffset, next.referenceLength = uint32(len(last.references)), uint16(len(reference))
	last.rows, last.references = append(last.rows, next), append(last.references, reference...)
	hash := maphash.String(t.seed, reference)
	partition := &t.hashes[hash%hashPartitions]
	*partition = append(*partition, hash>>32<<32|uint64(t.rowCount))
	t.rowCount++
}

func (t *table) getRow(index uint32) *row { return &t.chunks[index/chunkRows].rows[index%chunkRows] }

func (t *table) getReference(index uint32) []byte {
	current := t.getRow(index)
	return t.chunks[index/chunkRows].references[current.referenceOffset:][:current.referenceLength]
}

// findDuplicate returns the first row that repeats a reference, and the row that it repeats. It
// releases the hashes.
func (t *table) findDuplicate() (original, duplicate uint32, found bool) {
	var group sync.WaitGroup
	for _, partition := range t.hashes {
		group.Go(func() { slices.Sort(partition) })
	}
	group.Wait()
	duplicate = t.rowCount
	for _, partition := range t.hashes {
		for position, later := range partition {
			for earlier := position - 1; earlier >= 0 && partition[earlier]>>32 == later>>32 && uint32(later) < duplicate; earlier-- {
				if bytes.Equal(t.getReference(uint32(partition[earlier])), t.getReference(uint32(later))) {
					original, duplicate = uint32(partition[earlier]), uint32(later)
				}
			}
		}
	}
	clear(t.hashes[:])
	return original, duplicate, duplicate < t.rowCount
}
