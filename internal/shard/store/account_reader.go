package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// shortRecordBytes covers most records, so the first read of one is no longer.
const shortRecordBytes = 256

// AccountBlock is a committed block that may have payments of an account. One with only a Number is read whole.
type AccountBlock struct {
	Number block.Number
	// key is that of the entry in the history tree, and so the account's index if locator is not wholeBlock.
	key     uint64
	locator locator
}

// BlockPart has at least the operations and credits of one block in which an account pays or is paid.
type BlockPart struct {
	Height block.Height
	// Timestamp is the ordering time of Height.
	Timestamp  block.Timestamp
	Operations []block.Operation
	// Segments may lack other credits and their positions, and one may be divided into several.
	Segments []block.ConsumedSegment
	// SegmentTimes has the ordering time of each segment, or 0 if the store lacks it.
	SegmentTimes []block.Timestamp
	// DecodedWeight is that of the whole block if that was decoded, and otherwise 0.
	DecodedWeight int
}

// AccountReader reads the parts of blocks for one statement. It is not safe for concurrent use.
type AccountReader struct {
	store *Store
	log   logReader
	// The other fields are the memory of the newest result.
	part       BlockPart
	decoder    block.BodyDecoder
	reader     codec.Reader
	record     [block.MaxOperationBytes]byte
	operations [maxLocatedRecords]block.Operation
	credits    [maxLocatedRecords]block.Credit
	segments   [maxLocatedRecords]block.ConsumedSegment
}

var accountReaderPool = sync.Pool{New: func() any { return new(AccountReader) }}

// NewAccountReader returns a reader, which may hold one file descriptor until Close.
func (s *Store) NewAccountReader() *AccountReader {
	reader := accountReaderPool.Get().(*AccountReader)
	reader.store, reader.log = s, logReader{log: s.log}
	return reader
}

// Close ends the use of the reader and of its results.
func (r *AccountReader) Close() {
	r.log.close()
	r.store, r.log = nil, logReader{}
	accountReaderPool.Put(r)
}

// ReadPart returns a result that is valid until the next call.
func (r *AccountReader) ReadPart(source AccountBlock) (*BlockPart, error) {
	r.part = BlockPart{SegmentTimes: r.part.SegmentTimes[:0]}
	if source.locator != wholeBlock {
		if err := r.readRecords(source); !errors.Is(err, errSegmentDeleted) {
			return &r.part, r.store.wrapBlockError(source.Number, err)
		}
	}
	return &r.part, r.readWholeBlock(source.Number)
}

// ReadSegments returns every segment that block number consumed, with at least the account's credits. The result is valid
// until the next call.
func (r *AccountReader) ReadSegments(accountIndex uint64, number block.Number) ([]block.ConsumedSegment, error) {
	var segments []block.ConsumedSegment
	err := r.store.scanSegmentEntries(number, func(entry index.Entry) bool {
		segments = append(segments, block.ConsumedSegment{InboxSegment: block.InboxSegment{Height: block.Height(entry.Values[1])}})
		return true
	})
	if err != nil {
		return nil, err
	}
	sources := []AccountBlock{{Number: number}}
	if len(segments) > 0 {
		sources, err = r.store.ListAccountBlocks(accountIndex, BlockRange{First: number, Last: number, Limit: 1})
		if err != nil || len(sources) == 0 {
			return segments, err
		}
	} else if info, err := r.store.getBlockInfo(number); err != nil || info.timestamp != 0 {
		return nil, err
	}
	part, err := r.ReadPart(sources[0])
	if err != nil || part.DecodedWeight > 0 {
		return part.Segments, err
	}
	for _, credited := range part.Segments {
		whole := &segments[slices.IndexFunc(segments, func(segment block.ConsumedSegment) bool { return segment.Height == credited.Height })]
		whole.Credits = append(whole.Credits, credited.Credits...)
	}
	return segments, nil
}

func (r *AccountReader) readWholeBlock(number block.Number) error {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	entry, encoded, err := r.store.readBlock(buffer, number)
	if err != nil {
		return err
	}
	body, err := r.decoder.Decode(encoded)
	if err != nil {
		return r.store.wrapBlockError(number, err)
	}
	times := slices.Grow(r.part.SegmentTimes[:0], len(body.Segments))[:len(body.Segments)]
	clear(times)
	r.part = BlockPart{
		Height: entry.Height, Timestamp: entry.Timestamp, Operations: body.Operations, Segments: body.Segments, SegmentTimes: times,
		DecodedWeight: entry.Header.Weight,
	}
	if len(times) == 0 {
		return nil
	}
	return r.store.scanSegmentEntries(number, func(entry index.Entry) bool {
		times[0], times = block.Timestamp(entry.LocalValue), times[1:]
		return len(times) > 0
	})
}

// readRecords returns errSegmentDeleted if the block has become cold.
func (r *AccountReader) readRecords(source AccountBlock) error {
	var buffer [maxLocatedRecords]locator
	records, err := r.store.appendLocators(buffer[:0], source)
	if err != nil {
		return err
	}
	// This read follows that of the locators, so they are complete if the block is still local.
	info, err := r.store.getBlockInfo(source.Number)
	if err != nil || info.timestamp == 0 {
		return cmp.Or(err, errSegmentDeleted)
	}
	r.part.Height, r.part.Timestamp = info.height, info.timestamp
	operationCount := 0
	for ; operationCount < len(records) && records[operationCount]&locatorCreditFlag == 0; operationCount++ {
		if err := r.decodeRecord(&info, records[operationCount], r.operations[operationCount].Decode); err != nil {
			return err
		}
	}
	r.part.Operations, records = r.operations[:operationCount], records[operationCount:]
	for position, record := range records {
		if err := r.decodeRecord(&info, record, r.credits[position].Decode); err != nil {
			return err
		}
	}
	return r.setSegments(source.Number, records)
}

// setSegments gives each of the credits, which have the ascending locators records, a segment of its own.
func (r *AccountReader) setSegments(number block.Number, records []locator) error {
	if len(records) == 0 {
		return nil
	}
	var sources [maxLocatedRecords]index.Entry
	first := 0
	err := r.store.scanSegmentEntries(number, func(entry index.Entry) bool {
		for first < len(records) && records[first].getOffset() < int(entry.Values[0]) {
			first++
		}
		for position := first; position < len(records); position++ {
			sources[position] = entry
		}
		return first < len(records)
	})
	if err != nil || sources[0].Number == 0 {
		return cmp.Or(err, errSegmentDeleted)
	}
	for position, source := range sources[:len(records)] {
		r.segments[position].InboxSegment = block.InboxSegment{Height: block.Height(source.Values[1]), Credits: r.credits[position : position+1 : position+1]}
		r.part.SegmentTimes = append(r.part.SegmentTimes, block.Timestamp(source.LocalValue))
	}
	r.part.Segments = r.segments[:len(records)]
	return nil
}

// appendLocators appends those of the account's records in source, in the body's order. They are incomplete for a cold block.
func (s *Store) appendLocators(records []locator, source AccountBlock) ([]locator, error) {
	if source.locator == noPayment {
		return records, nil
	}
	records = append(records, source.locator)
	if source.locator&locatorMoreFlag == 0 {
		return records, nil
	}
	query := index.Query{Key: firstLocatorKey + source.key, First: uint64(source.Number), Last: uint64(source.Number)}
	err := s.trees[historyTree].ScanEntries(query, func(entry index.Entry) bool {
		records = append(records, locator(entry.LocalValue))
		return len(records) < maxLocatedRecords
	})
	return records, err
}

func (r *AccountReader) decodeRecord(info *blockInfo, location locator, decode func(*codec.Reader)) error {
	offset := location.getOffset()
	start := info.bodyStart.add(recordHeaderBytes + hashBytes + offset)
	for _, size := range [...]int{shortRecordBytes, len(r.record)} {
		data := r.record[:max(min(size, info.bodySize-offset), 0)]
		if err := r.log.readAt(data, start); err != nil {
			return err
		}
		reader := &r.reader
		*reader = *codec.NewReader(data)
		decode(reader)
		if reader.Err() == nil && disk.ComputeChecksum(r.store.catalog.seed, data[:reader.Offset()]) == uint32(location) {
			return nil
		}
	}
	return disk.NewCorruptionError("record at %v in %s has a checksum mismatch", start, r.store.options.Directory)
}

// scanSegmentEntries visits none for a cold block or one without locators.
func (s *Store) scanSegmentEntries(number block.Number, visit func(index.Entry) bool) error {
	if number <= s.GetColdNumber() {
		return nil
	}
	return s.trees[historyTree].ScanEntries(index.Query{Key: firstSegmentKey + uint64(number), First: uint64(number), Last: uint64(number)}, visit)
}
