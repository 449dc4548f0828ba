package store

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// The ID tree finds records by key (records.go). The history tree lists the blocks that changed each
// account (accounts.go) and that have each search term (search.go) and, under keys from firstBlockKey,
// locates each block in the log.
const (
	idTree = iota
	historyTree
	treeCount

	firstBlockKey   = 1 << 62
	blockEntryCount = 3
)

var treeNames = [treeCount]string{"ids", "history"}

// bucketFunctions have each tree's index.Options.GetBucket. IDs share a bucket with those of the same moment. Random
// IDs, which are read locally, and blocks, which are found by number, need no summary.
var bucketFunctions = [treeCount]func(uint64) uint64{
	idTree:      func(key uint64) uint64 { return min(key, index.HashedKeyBit) &^ math.MaxUint32 },
	historyTree: func(key uint64) uint64 { return min(key, firstBlockKey) },
}

// blockInfo is what the history tree holds about a block. A cold block has positions of 0, before every segment.
type blockInfo struct {
	bodyStart, commitStart logPosition
	bodySize               int
	height                 block.Height
	epoch                  block.Epoch
	previousAccountCount   uint64
	// timestamp is the ordering time if the block has locators, and otherwise 0.
	timestamp block.Timestamp
}

func (b *blockInfo) appendEntries(entries []index.Entry, number block.Number) []index.Entry {
	for _, values := range [blockEntryCount][2]uint64{
		{uint64(b.bodyStart), uint64(b.bodySize)}, {uint64(b.commitStart), uint64(b.epoch)}, {uint64(b.height), b.previousAccountCount},
	} {
		entries = append(entries, index.Entry{Key: firstBlockKey + uint64(number), Number: uint64(number), Values: values})
	}
	entries[len(entries)-1].LocalValue = uint64(b.timestamp)
	return entries
}

// getBlockInfo requires a committed number.
func (s *Store) getBlockInfo(number block.Number) (blockInfo, error) {
	var values [blockEntryCount][2]uint64
	var timestamp uint64
	count := 0
	query := index.Query{Key: firstBlockKey + uint64(number), First: uint64(number), Last: uint64(number)}
	err := s.trees[historyTree].ScanEntries(query, func(entry index.Entry) bool {
		values[count], timestamp = entry.Values, entry.LocalValue
		count++
		return count < blockEntryCount
	})
	if err == nil && count < blockEntryCount {
		err = s.newMissingEntryError(number, "the entries")
	}
	return blockInfo{
		bodyStart: logPosition(values[0][0]), bodySize: int(values[0][1]),
		commitStart: logPosition(values[1][0]), epoch: block.Epoch(values[1][1]),
		height: block.Height(values[2][0]), previousAccountCount: values[2][1], timestamp: block.Timestamp(timestamp),
	}, err
}

// newMissingEntryError reports an incomplete history tree. A cold block's gap is no damage that a peer's files would repair.
func (s *Store) newMissingEntryError(number block.Number, subject string) error {
	if number <= s.GetColdNumber() {
		return index.NewUnavailableError("its index lacks %s of block %d", subject, number)
	}
	return disk.NewCorruptionError("the index in %s lacks %s of block %d", s.options.Directory, subject, number)
}

func (s *Store) readBodyAt(buffer *[]byte, start logPosition, size int) (block.Hash, []byte, error) {
	payload, err := s.log.readRecord(buffer, start, kindBody, hashBytes+size)
	if err != nil {
		return block.Hash{}, nil, err
	}
	return block.Hash(payload), payload[hashBytes:], nil
}

func (s *Store) decodeBodyAt(decoder *block.BodyDecoder, start logPosition, size int) (*block.Body, error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	payload, err := s.log.readRecord(buffer, start, kindBody, hashBytes+size)
	if err != nil {
		return nil, err
	}
	return decoder.Decode(payload[hashBytes:])
}

// ReadBody returns the encoding of a committed or saved body, or ErrNotFound.
func (s *Store) ReadBody(number block.Number, hash block.Hash) ([]byte, error) {
	s.mutex.RLock()
	saved, isSaved := s.saved[hash]
	s.mutex.RUnlock()
	var storedHash block.Hash
	var encoded []byte
	var err error
	if isSaved {
		storedHash, encoded, err = s.readBodyAt(new([]byte), saved.start, saved.size)
		err = s.wrapBlockError(number, err)
	} else {
		var entry block.Entry
		entry, encoded, err = s.ReadBlock(number)
		storedHash = entry.Header.BodyHash
	}
	if err == nil && storedHash != hash {
		return nil, s.wrapBlockError(number, ErrNotFound)
	}
	return encoded, err
}

// ReadBlock returns a committed block's entry and encoded body, or ErrNotFound.
func (s *Store) ReadBlock(number block.Number) (block.Entry, []byte, error) {
	return s.readBlock(new([]byte), number)
}

// readBlock is ReadBlock with a local body in the capacity of the empty buffer.
func (s *Store) readBlock(buffer *[]byte, number block.Number) (block.Entry, []byte, error) {
	if number == 0 || number > s.Tip().Header.Number {
		return block.Entry{}, nil, s.wrapBlockError(number, ErrNotFound)
	}
	entry, info, err := s.readEntry(number)
	var encoded []byte
	if err == nil {
		var hash block.Hash
		if hash, encoded, err = s.readBodyAt(buffer, info.bodyStart, info.bodySize); err == nil && hash != entry.Header.BodyHash {
			err = disk.NewCorruptionError("the body at %v has hash %v, expected %v", info.bodyStart, hash, entry.Header.BodyHash)
		}
	}
	if errors.Is(err, errSegmentDeleted) {
		entry, encoded, err = s.readColdBlock(number, info.height)
	}
	return entry, encoded, s.wrapBlockError(number, err)
}

// ReadEntry is ReadBlock without the body, for a block up to the tip.
func (s *Store) ReadEntry(number block.Number) (block.Entry, error) {
	entry, info, err := s.readEntry(number)
	if errors.Is(err, errSegmentDeleted) {
		entry, _, err = s.readColdBlock(number, info.height)
	}
	return entry, s.wrapBlockError(number, err)
}

// readEntry reads the log only.
func (s *Store) readEntry(number block.Number) (block.Entry, blockInfo, error) {
	info, err := s.getBlockInfo(number)
	if err != nil {
		return block.Entry{}, info, err
	}
	var recordHeader [recordHeaderBytes]byte
	if err := s.log.readAt(recordHeader[:], info.commitStart); err != nil {
		return block.Entry{}, info, err
	}
	size := min(getRecordSize(recordHeader[:])-recordHeaderBytes, block.MaxEntryBytes)
	payload, err := s.log.readRecord(new([]byte), info.commitStart, kindCommit, size)
	if err != nil {
		return block.Entry{}, info, err
	}
	entry, err := block.DecodeEntry(payload)
	// A read that outlives Close may see a peer's log, whose records have valid checksums.
	if err == nil && entry.Header.Number != number {
		err = disk.NewCorruptionError("the commit at %v has number %d, expected %d", info.commitStart, entry.Header.Number, number)
	}
	return entry, info, err
}

// FindNumber returns the newest committed block at or below height, or 0. Its cost is logarithmic in that
// block's distance from the tip.
func (s *Store) FindNumber(height block.Height) (block.Number, error) {
	tip, cold := s.Tip(), s.cold.Load()
	// Invariant: the result is from first to last.
	first, last := cold.Number, tip.Header.Number
	switch {
	case height >= tip.Height:
		return last, nil
	case height == 0:
		return 0, nil
	case height < cold.Height:
		span, _, err := s.trees[historyTree].FindSpan(func(span index.Span) bool {
			return span.LastHeight > uint64(height) || span.LastNumber >= uint64(cold.Number)
		})
		if err != nil {
			return 0, err
		}
		first, last = block.Number(span.FirstNumber-1), min(block.Number(span.LastNumber), cold.Number)
	}
	var err error
	isAtOrBelow := func(distance int) bool {
		if err != nil || block.Number(distance) >= last-first {
			return true
		}
		var info blockInfo
		info, err = s.getBlockInfo(last - block.Number(distance))
		return info.height <= height
	}
	limit := 1
	for !isAtOrBelow(limit) {
		limit *= 4
	}
	distance := sort.Search(limit, isAtOrBelow)
	return last - block.Number(distance), err
}

// wrapBlockError returns nil if err is nil.
func (s *Store) wrapBlockError(number block.Number, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read block %d of shard %d: %w", number, s.options.Shard, err)
}
