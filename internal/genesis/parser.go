package genesis

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/csvinput"
)

// chunkBufferPool holds the empty chunks that grow while a part is parsed.
var chunkBufferPool = sync.Pool{New: func() any { return new(chunk) }}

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
	if groupErr != nil && totalPattern.MatchString(reference) {
		return fmt.Errorf("%w; if this is a total row, delete it", groupErr)
	}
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
