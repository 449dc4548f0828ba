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
	Number  block.Number
	locator locator
}

// BlockPart has at least the operations and credits of one block in which an account pays or is paid.
type BlockPart struct {
	Height block.Height
	// Timestamp is the ordering time of Height.
	Timestamp  block.Timestamp
	Operations []block.Operation
	// Segments may lack other credits, and their positions.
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
	part      BlockPart
	decoder   block.BodyDecoder
	record    [block.MaxOperationBytes]byte
	operation [1]block.Operation
	credit    [1]block.Credit
	segment   [1]block.ConsumedSegment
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
		if err := r.readRecord(source); !errors.Is(err, errSegmentDeleted) {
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
	if err != nil || sources[0].locator == wholeBlock {
		return part.Segments, err
	}
	for _, credited := range part.Segments {
		segments[slices.IndexFunc(segments, func(segment block.ConsumedSegment) bool { return segment.Height == credited.Height })] = credited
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

// readRecord returns errSegmentDeleted if the block has become cold.
func (r *AccountReader) readRecord(source AccountBlock) error {
	info, err := r.store.getBlockInfo(source.Number)
	if err != nil {
		return err
	}
	if info.timestamp == 0 {
		return errSegmentDeleted
	}
	r.part.Height, r.part.Timestamp = info.height, info.timestamp
	if source.locator == noPayment {
		return nil
	}
	if err := r.decodeRecord(&info, source.locator); err != nil {
		return err
	}
	if source.locator&locatorCreditFlag == 0 {
		r.part.Operations = r.operation[:]
		return nil
	}
	var segment index.Entry
	err = r.store.scanSegmentEntries(source.Number, func(entry index.Entry) bool {
		isAtOrBefore := int(entry.Values[0]) <= source.locator.getOffset()
		if isAtOrBefore {
			segment = entry
		}
		return isAtOrBefore
	})
	if err != nil || segment.Number == 0 {
		return cmp.Or(err, errSegmentDeleted)
	}
	r.segment[0].InboxSegment = block.InboxSegment{Height: block.Height(segment.Values[1]), Credits: r.credit[:]}
	r.part.Segments, r.part.SegmentTimes = r.segment[:], append(r.part.SegmentTimes, block.Timestamp(segment.LocalValue))
	return nil
}

// decodeRecord sets operation or credit.
func (r *AccountReader) decodeRecord(info *blockInfo, location locator) error {
	offset := location.getOffset()
	start := info.bodyStart.add(recordHeaderBytes + hashBytes + offset)
	for _, size := range [...]int{shortRecordBytes, len(r.record)} {
		data := r.record[:max(min(size, info.bodySize-offset), 0)]
		if err := r.log.readAt(data, start); err != nil {
			return err
		}
		reader := codec.NewReader(data)
		if location&locatorCreditFlag != 0 {
			r.credit[0].Decode(reader)
		} else {
			r.operation[0].Decode(reader)
		}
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
