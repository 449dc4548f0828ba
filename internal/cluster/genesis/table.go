package genesis

import (
	"hash/maphash"
	"slices"
	"sort"

	"golang.org/x/text/unicode/norm"
)

// row is one account of an imported file.
type row struct {
	balance uint64
	line    uint32
	// group is a shard, or the shard count plus the index of a region: in parsedPart.regions, and in the
	// whole file once the importer has added the chunk.
	group uint32
	// referenceOffset and referenceLength locate the reference in its chunk.
	referenceOffset      uint32
	referenceLength      uint16
	isTreasury, isFrozen bool
	code                 uint16
}

// chunk holds consecutive rows, without a pointer per row.
type chunk struct {
	firstRow   uint32
	rows       []row
	references []byte
	// hashes has one element per row: 32 bits of its reference's hash above its index in rows.
	hashes [hashPartitions][]uint64
}

var referenceSeed = maphash.MakeSeed()

func (c *chunk) getReference(account *row) []byte {
	return c.references[account.referenceOffset:][:account.referenceLength]
}

func (c *chunk) appendRow(next row, reference string) {
	hash := maphash.String(referenceSeed, norm.NFC.String(reference))
	partition := &c.hashes[hash%hashPartitions]
	*partition = append(*partition, hash>>32<<32|uint64(len(c.rows)))
	next.referenceOffset, next.referenceLength = uint32(len(c.references)), uint16(len(reference))
	c.rows, c.references = append(c.rows, next), append(c.references, reference...)
}

// takeRows moves the rows to a new chunk without spare capacity.
func (c *chunk) takeRows() *chunk {
	taken, hashes := &chunk{rows: slices.Clone(c.rows), references: slices.Clone(c.references)}, slices.Concat(c.hashes[:]...)
	c.rows, c.references = c.rows[:0], c.references[:0]
	for index, partition := range c.hashes {
		taken.hashes[index], hashes, c.hashes[index] = hashes[:len(partition)], hashes[len(partition):], partition[:0]
	}
	return taken
}

// table holds the rows of an imported file.
type table struct {
	chunks   []*chunk
	rowCount uint32
}

func (t *table) getRow(index uint32) (_ *row, reference []byte) {
	owner := t.chunks[sort.Search(len(t.chunks), func(position int) bool { return t.chunks[position].firstRow > index })-1]
	found := &owner.rows[index-owner.firstRow]
	return found, owner.getReference(found)
}
