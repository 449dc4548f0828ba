package genesis

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvinput"
)

// chunkBufferPool holds the empty chunks that grow while a part is parsed.
var chunkBufferPool = sync.Pool{New: func() any { return new(chunk) }}

// parsedPart holds the rows of one part of a file, up to the first error.
type parsedPart struct {
	*chunk
	// regions lists the spellings of the part's regions in the order of their first rows.
	regions []string
	// currency is that of the first row.
	currency currencyValue
	reader   *csvinput.Reader
	limits   lineLimits
	err      error
}

// lineLimits has the limits of the rows that have any, by line.
type lineLimits map[uint32]rowLimits

type rowLimits struct {
	overdraft uint64
	others    block.Limits
}

// currencyValue is the currency column of one line. line is 0 if there is none yet.
type currencyValue struct {
	name string
	line int
}

// checkEqual returns an error if next names another currency than c. The first call sets c.
func (c *currencyValue) checkEqual(next currencyValue) error {
	if c.line == 0 {
		*c = currencyValue{name: strings.Clone(next.name), line: next.line}
	}
	if next.line != 0 && !strings.EqualFold(next.name, c.name) {
		return importColumns[currencyColumn].Errorf(next.line, next.name,
			"differs from %q on line %d: a genesis has one asset, so create the accounts of the others afterwards", c.name, c.line)
	}
	return nil
}

// partParser runs the checks that need no other row.
type partParser struct {
	reader             *csvinput.Reader
	shardCount         int
	scale              uint32
	buffer             *chunk
	regions            []string
	regionIndexes      map[string]int
	currency           currencyValue
	limits             lineLimits
	unsupportedColumns []unsupportedColumn
}

func parsePart(reader *csvinput.Reader, shardCount int, scale uint32) parsedPart {
	p := &partParser{reader: reader, shardCount: shardCount, scale: scale, buffer: chunkBufferPool.Get().(*chunk), regionIndexes: map[string]int{}, limits: lineLimits{}}
	p.unsupportedColumns = listUnsupportedColumns(reader)
	defer chunkBufferPool.Put(p.buffer)
	var err error
	for err == nil && reader.Next() {
		err = p.parseRow()
	}
	return parsedPart{
		chunk: p.buffer.takeRows(), regions: p.regions, currency: p.currency, reader: reader, limits: p.limits, err: cmp.Or(err, reader.Err()),
	}
}

func (p *partParser) parseRow() error {
	reference, referenceErr := p.reader.ParseIdentifier(referenceColumn)
	balance, balanceErr := p.reader.ParseAmount(balanceColumn, p.scale)
	isTreasury, treasuryErr := p.reader.ParseBool(treasuryColumn)
	isFrozen, frozenErr := p.reader.ParseBool(frozenColumn)
	code, codeErr := p.parseCode()
	group, groupErr := p.parseGroup()
	if groupErr != nil && totalPattern.MatchString(reference) {
		return fmt.Errorf("%w; if this is a total row, delete it", groupErr)
	}
	if err := cmp.Or(referenceErr, balanceErr, treasuryErr, frozenErr, codeErr, groupErr, p.parseLimits()); err != nil {
		return err
	}
	if reference == "" || len(reference) > block.MaxShortReferenceBytes {
		return p.reader.Errorf(referenceColumn, "has %d bytes, expected 1 to %d", len(reference), block.MaxShortReferenceBytes)
	}
	if strings.IndexByte(reference, 0) >= 0 {
		return p.reader.Errorf(referenceColumn, "has a NUL character")
	}
	if err := p.reader.CheckUnknownColumns(); err != nil {
		return fmt.Errorf("%w, which the ledger would lose: give the column the name of one that it imports, "+
			"or pass --ignore-column for each of %q that does not change an account's meaning", err, p.reader.ListUnknownColumns())
	}
	for _, column := range p.unsupportedColumns {
		if !column.isOrdinary(p.reader, column.index, balance) {
			return p.reader.Errorf(column.index, "%s; if it does not change an account's meaning, pass --ignore-column", column.remedy)
		}
	}
	if err := p.currency.checkEqual(currencyValue{name: p.reader.GetField(currencyColumn), line: p.reader.Line()}); err != nil {
		return err
	}
	p.buffer.appendRow(row{balance: balance, line: uint32(p.reader.Line()), group: group, isTreasury: isTreasury, isFrozen: isFrozen, code: code}, reference)
	return nil
}

// parseOptionalUint returns nil for an empty field.
func (p *partParser) parseOptionalUint(column int, scale uint32, maximum uint64) (*uint64, error) {
	if p.reader.GetField(column) == "" {
		return nil, nil
	}
	value, err := p.reader.ParseAmount(column, scale)
	if value > maximum {
		err = p.reader.Errorf(column, "is above the limit of %d", maximum)
	}
	return new(value), err
}

func (p *partParser) parseCode() (uint16, error) {
	code, err := p.parseOptionalUint(codeColumn, 0, math.MaxUint16)
	if code == nil {
		return 0, nil
	}
	return uint16(*code), err
}

// parseLimits takes an empty limit as none, and 0 as one that allows nothing.
func (p *partParser) parseLimits() error {
	var limits rowLimits
	overdraft, err := p.parseOptionalUint(overdraftLimitColumn, p.scale, block.MaxAmount)
	if overdraft != nil {
		limits.overdraft = *overdraft
	}
	for kind := block.DailyDebitLimit; kind < block.LimitKindCount && err == nil; kind++ {
		var amount *uint64
		amount, err = p.parseOptionalUint(dailyDebitLimitColumn+int(kind), p.scale, block.MaxAmount)
		if amount != nil {
			limits.others[kind] = block.NewLimit(*amount)
		}
	}
	if limits != (rowLimits{}) {
		p.limits[uint32(p.reader.Line())] = limits
	}
	return err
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
