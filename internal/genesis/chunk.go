package genesis

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/csvinput"
)

// row is one account of an imported file.
type row struct {
	balance uint64
	line    uint32
	// group is a shard, or the shard count plus the index of a region: in parsedPart.regions, and in the
	// whole file once the importer has added the chunk.
	group uint32
	// referenceOffset and referenceLength locate the reference in its chunk.
	referenceOffset uint32
	referenceLength uint16
	isTreasury      bool
}

// chunk holds consecutive rows, without a pointer per row.
type chunk struct {
	firstRow   uint32
	rows       []row
	references []byte
	// hashes has one element per row: 32 bits of its reference's hash above its index in rows.
	hashes [hashPartitions][]uint64
}

var (
	referenceSeed = maphash.MakeSeed()
	// chunkBufferPool holds the empty chunks that grow while a part is parsed.
	chunkBufferPool = sync.Pool{New: func() any { return new(chunk) }}
)

func (c *chunk) getReference(account *row) []byte {
	return c.references[account.referenceOffset:][:account.referenceLength]
}

func (c *chunk) appendRow(next row, reference string) {
	hash := maphash.String(referenceSeed, reference)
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

// parsedPart holds the rows of one part of a file, up to the first error.
type parsedPart struct {
	*chunk
	// regions lists the spellings of the part's regions in the order of their first rows.
	regions []string
	err     error
}

// partParser runs the checks that need no other row.
type partParser struct {
	reader        *csvinput.Reader
	shardCount    int
	buffer        *chunk
	regions       []string
	regionIndexes map[string]int
}

func parsePart(reader *csvinput.Reader, shardCount int) parsedPart {
	p := &partParser{reader: reader, shardCount: shardCount, buffer: chunkBufferPool.Get().(*chunk), regionIndexes: map[string]int{}}
	defer chunkBufferPool.Put(p.buffer)
	var err error
	for err == nil && reader.Next() {
		err = p.parseRow()
	}
	return parsedPart{chunk: p.buffer.takeRows(), regions: p.regions, err: cmp.Or(err, reader.Err())}
}

func (p *partParser) parseRow() error {
	reference, referenceErr := p.reader.ParseText(referenceColumn)
	balance, balanceErr := p.reader.ParseUint(balanceColumn)
	isTreasury, treasuryErr := p.reader.ParseBool(treasuryColumn)
	group, groupErr := p.parseGroup()
	if err := cmp.Or(referenceErr, balanceErr, treasuryErr, groupErr); err != nil {
		return err
	}
	if reference == "" || len(reference) > block.MaxReferenceBytes {
		return p.reader.Errorf(referenceColumn, "has %d bytes, expected 1 to %d", len(reference), block.MaxReferenceBytes)
	}
	p.buffer.appendRow(row{balance: balance, line: uint32(p.reader.Line()), group: group, isTreasury: isTreasury}, reference)
	return nil
}

func (p *partParser) parseGroup() (uint32, error) {
	if p.reader.GetField(shardColumn) != "" || !p.reader.HasColumn(regionColumn) {
		shard, err := p.reader.ParseUint(shardColumn)
		if err == nil && shard >= uint64(p.shardCount) {
			err = p.reader.Errorf(shardColumn, "is out of range, expected 0 to %d", p.shardCount-1)
		}
		return uint32(shard), err
	}
	region, err := p.reader.ParseText(regionColumn)
	if region == "" {
		return 0, cmp.Or(err, p.reader.Errorf(regionColumn, "is empty, and the row names no shard"))
	}
	index, exists := p.regionIndexes[region]
	if !exists {
		index, p.regions = len(p.regions), append(p.regions, strings.Clone(region))
		p.regionIndexes[p.regions[index]] = index
	}
	return uint32(p.shardCount + index), nil
}
