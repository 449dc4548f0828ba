package store

import (
	"fmt"
	"sort"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/store/index"
)

// The ID tree finds records by key (records.go). The history tree lists the blocks that changed each
// account (accounts.go) and, under keys from firstBlockKey, locates each block in the log.
const (
	idTree = iota
	historyTree
	treeCount

	firstBlockKey   = 1 << 62
	blockEntryCount = 3
)

var treeNames = [treeCount]string{"ids", "history"}

// blockInfo is what the history tree holds about a block.
type blockInfo struct {
	bodyStart, commitStart location
	bodySize               int
	height                 block.Height
	epoch                  block.Epoch
	previousAccountCount   uint64
}

func (b *blockInfo) appendEntries(entries []index.Entry, number block.Number) []index.Entry {
	for _, values := range [blockEntryCount][2]uint64{
		{uint64(b.bodyStart), uint64(b.bodySize)}, {uint64(b.commitStart), uint64(b.epoch)}, {uint64(b.height), b.previousAccountCount},
	} {
		entries = append(entries, index.Entry{Key: firstBlockKey + uint64(number), Number: uint64(number), Values: values})
	}
	return entries
}

// getBlockInfo requires a committed number.
func (s *Store) getBlockInfo(number block.Number) (blockInfo, error) {
	var values [blockEntryCount][2]uint64
	count := 0
	query := index.Query{Key: firstBlockKey + uint64(number), First: uint64(number), Last: uint64(number)}
	err := s.trees[historyTree].ScanEntries(query, func(entry index.Entry) bool {
		values[count] = entry.Values
		count++
		return count < blockEntryCount
	})
	if err == nil && count < blockEntryCount {
		err = disk.NewCorruptionError("the index in %s does not cover block %d", s.options.Directory, number)
	}
	return blockInfo{
		bodyStart: location(values[0][0]), bodySize: int(values[0][1]),
		commitStart: location(values[1][0]), epoch: block.Epoch(values[1][1]),
		height: block.Height(values[2][0]), previousAccountCount: values[2][1],
	}, err
}

func (s *Store) readBodyAt(start location, size int) (block.Hash, []byte, error) {
	payload, err := s.log.readRecord(new([]byte), start, kindBody, hashBytes+size)
	if err != nil {
		return block.Hash{}, nil, err
	}
	return block.Hash(payload), payload[hashBytes:], nil
}

func (s *Store) decodeBodyAt(decoder *block.BodyDecoder, start location, size int) (*block.Body, error) {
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
	tipNumber := s.tip.Header.Number
	s.mutex.RUnlock()
	if !isSaved {
		if number == 0 || number > tipNumber {
			return nil, s.wrapBlockError(number, ErrNotFound)
		}
		info, err := s.getBlockInfo(number)
		if err != nil {
			return nil, s.wrapBlockError(number, err)
		}
		saved = savedBody{start: info.bodyStart, size: info.bodySize}
	}
	storedHash, encoded, err := s.readBodyAt(saved.start, saved.size)
	if err == nil && storedHash != hash {
		return nil, s.wrapBlockError(number, ErrNotFound)
	}
	return encoded, s.wrapBlockError(number, err)
}

// ReadBlock returns a committed block's entry and encoded body, or ErrNotFound.
func (s *Store) ReadBlock(number block.Number) (block.Entry, []byte, error) {
	if number == 0 || number > s.Tip().Header.Number {
		return block.Entry{}, nil, s.wrapBlockError(number, ErrNotFound)
	}
	entry, info, err := s.readEntry(number)
	if err != nil {
		return block.Entry{}, nil, s.wrapBlockError(number, err)
	}
	hash, encoded, err := s.readBodyAt(info.bodyStart, info.bodySize)
	if err == nil && hash != entry.Header.BodyHash {
		err = disk.NewCorruptionError("the body at %v has hash %v, expected %v", info.bodyStart, hash, entry.Header.BodyHash)
	}
	return entry, encoded, s.wrapBlockError(number, err)
}

func (s *Store) readEntry(number block.Number) (block.Entry, blockInfo, error) {
	info, err := s.getBlockInfo(number)
	if err != nil {
		return block.Entry{}, info, err
	}
	payload, err := s.log.readRecord(new([]byte), info.commitStart, kindCommit, block.EntryBytes)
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
	tip := s.Tip()
	if height >= tip.Height {
		return tip.Header.Number, nil
	}
	var err error
	isAtOrBelow := func(distance int) bool {
		if err != nil || block.Number(distance) >= tip.Header.Number {
			return true
		}
		var info blockInfo
		info, err = s.getBlockInfo(tip.Header.Number - block.Number(distance))
		return info.height <= height
	}
	limit := 1
	for !isAtOrBelow(limit) {
		limit *= 4
	}
	distance := sort.Search(limit, isAtOrBelow)
	return tip.Header.Number - block.Number(distance), err
}

// wrapBlockError returns nil if err is nil.
func (s *Store) wrapBlockError(number block.Number, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read block %d of shard %d: %w", number, s.options.Shard, err)
}
