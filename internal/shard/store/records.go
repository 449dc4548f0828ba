package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// An entry of the ID tree has a fingerprint of the key, and two values that let one record be read and
// verified without its block: the record's offset in the body, creditFlag and position; and its checksum.
// An exported entry has heightFlag and the block's height in place of the checksum, since the location verifies whole bodies.
// One of a lost span may have heightFlag alone, and its height is then in the history tree or lost.
const (
	creditFlag  = 1 << 14 // above every position, which is below block.MaxWeight
	offsetShift = 15
	heightFlag  = 1 << 63
	// lookupBatchKeys is the number of keys whose filter blocks stay in the first-level cache.
	lookupBatchKeys = 256
	// maxPrefetchedRecords covers an operation and the one that ended it.
	maxPrefetchedRecords = 2
)

// Record is an operation or a consumed credit of a committed block.
type Record struct {
	Number block.Number
	Height block.Height
	Epoch  block.Epoch
	// Position counts the block's operations and then its credits.
	Position int
	// Exactly one of Operation and Credit is set. The caller may keep it.
	Operation *block.Operation
	Credit    *block.Credit
}

// computeFingerprint maps a key to a key of the ID tree. For a UUIDv7 that is 31 bits of its time, in
// units of 256 ms, above 32 bits of hash, so that a new ID is outside the key range of all old tables. For
// any other ID it is 63 bits of hash. A collision costs one read of the log.
func computeFingerprint(key *block.Key, seed uint64) uint64 {
	var encoded [24]byte
	copy(encoded[:], key.ID[:])
	binary.LittleEndian.PutUint64(encoded[16:], uint64(key.From)^seed)
	hash := xxhash.Sum64(encoded[:])
	if prefix, isTimeOrdered := computeTimePrefix(&key.ID); isTimeOrdered {
		return prefix | hash>>32
	}
	return hash | index.HashedKeyBit
}

// computeTimePrefix returns the upper half of the fingerprints of a UUIDv7.
func computeTimePrefix(id *block.OperationID) (prefix uint64, isTimeOrdered bool) {
	// The limit on milliseconds, the year 2109, excludes nearly all random IDs that resemble a UUIDv7.
	milliseconds := binary.BigEndian.Uint64(id[:]) >> 16
	return computeTimeFingerprint(milliseconds), milliseconds < 1<<42 && id[6]>>4 == 7 && id[8]>>6 == 2
}

// computeTimeFingerprint returns the first fingerprint of a UUIDv7 with the time milliseconds.
func computeTimeFingerprint(milliseconds uint64) uint64 {
	return milliseconds >> 8 << 32 &^ index.HashedKeyBit
}

// getFingerprintTime is the inverse of computeTimeFingerprint, until the fingerprints wrap.
func getFingerprintTime(fingerprint uint64) block.Timestamp {
	const wrappedMilliseconds = 3 << 39 // The bits that a fingerprint omits, from 2022 to 2039.
	return block.Timestamp((wrappedMilliseconds | fingerprint>>32<<8) * 1000)
}

// setIDEntries computes body's entries of the ID tree, and returns the size of its encoding. visitEncodings
// is equivalent to body.VisitEncodings.
func (b *commitBuffers) setIDEntries(body *block.Body, visitEncodings func(func(offset int, encoding []byte)) int, seed uint64) int {
	values, entries := b.recordValues[:0], b.entries[idTree][:0]
	size := visitEncodings(func(offset int, encoding []byte) {
		address := uint64(offset<<offsetShift | len(values))
		if len(values) >= len(body.Operations) {
			address |= creditFlag
		}
		values = append(values, [2]uint64{address, uint64(disk.ComputeChecksum(seed, encoding))})
	})
	body.VisitKeys(func(key block.Key, position int) {
		entries = append(entries, index.Entry{Key: computeFingerprint(&key, seed), Number: uint64(body.Number), Values: values[position]})
	})
	b.recordValues, b.entries[idTree] = values, entries
	b.addRefundEntries(body, seed)
	return size
}

// MarkCandidates sets isCandidate for each key: false means that no block above number has a record of it. It reads only
// memory. A new time-ordered ID is no candidate.
func (s *Store) MarkCandidates(keys []block.Key, number block.Number, isCandidate []bool) {
	var fingerprints [lookupBatchKeys]uint64
	for first := 0; first < len(keys); first += lookupBatchKeys {
		batch := keys[first:min(first+lookupBatchKeys, len(keys))]
		for keyIndex := range batch {
			fingerprints[keyIndex] = computeFingerprint(&batch[keyIndex], s.catalog.seed)
		}
		s.trees[idTree].MarkCandidates(fingerprints[:len(batch)], uint64(number), isCandidate[first:])
	}
}

// FindRecords visits the committed records that block.Body.VisitKeys lists under each key, those of one key
// oldest first. Those are at most a credit and a diversion for each leg, and the releases. It fails with ErrUnavailable if a record of some key may
// be in a block that only the location has.
func (s *Store) FindRecords(keys []block.Key, visit func(keyIndex int, record Record)) error {
	return s.findRecords(keys, visit, func(int) {})
}

// findRecords is FindRecords, and calls onLegacyRefund for each key that has legacy refunds (refunds.go).
func (s *Store) findRecords(keys []block.Key, visit func(keyIndex int, record Record), onLegacyRefund func(keyIndex int)) error {
	fingerprints := make([]uint64, min(len(keys), lookupBatchKeys))
	reader := recordReader{store: s}
	for first := 0; first < len(keys); first += lookupBatchKeys {
		batch := keys[first:min(first+lookupBatchKeys, len(keys))]
		for keyIndex := range batch {
			fingerprints[keyIndex] = computeFingerprint(&batch[keyIndex], s.catalog.seed)
		}
		s.prefetchRecords(fingerprints[:len(batch)])
		previousIndex, previous := -1, index.Entry{}
		var firstRefundNumbers map[int]uint64
		var losses lostEntries
		err := s.trees[idTree].FindEntriesAboveLoss(fingerprints[:len(batch)], losses.addKey, func(keyIndex int, entry index.Entry) bool {
			if keyIndex == previousIndex && entry == previous {
				return true // An operation's own key and its target may have one fingerprint.
			}
			previousIndex, previous = keyIndex, entry
			// After a payment's first legacy refund, only the credits of that block can still be its own records.
			if number, isRefunded := firstRefundNumbers[keyIndex]; isRefunded && (entry.Number > number || entry.Values[0]&creditFlag == 0) {
				return entry.Number == number
			}
			record, isRead := reader.readRecord(entry)
			switch {
			case !isRead:
				return false
			case !losses.allowsRecord(keyIndex, batch[keyIndex], &record):
				return false
			case record.isRefundOf(batch[keyIndex]):
				onLegacyRefund(first + keyIndex)
				if firstRefundNumbers == nil {
					firstRefundNumbers = make(map[int]uint64)
				}
				firstRefundNumbers[keyIndex] = entry.Number
			case record.isListedUnder(batch[keyIndex]):
				visit(first+keyIndex, record)
			}
			return true
		})
		if err = cmp.Or(err, reader.err, losses.getError()); err != nil {
			return err
		}
	}
	return nil
}

// prefetchRecords is PrefetchBlocks for the first records of each fingerprint.
func (s *Store) prefetchRecords(fingerprints []uint64) {
	if s.ctx == nil || s.GetMissingHistoryNumber() > 0 {
		return
	}
	var entries []index.Entry
	counts, cold := make([]int, len(fingerprints)), s.cold.Load()
	// A time-ordered ID is about as old as its block, so the requests that find the block need not wait for the index.
	var coldTimes []block.Timestamp
	for _, fingerprint := range fingerprints {
		if fingerprint < cold.IDKeyLimit {
			coldTimes = append(coldTimes, getFingerprintTime(fingerprint))
		}
	}
	_ = s.ForEachRead(1+len(coldTimes), func(position int) error { // The read that needs an entry reports its error.
		if position > 0 {
			s.options.Location.PrefetchPages(s.ctx, coldTimes[position-1], cold.Height)
			return nil
		}
		return s.trees[idTree].FindEntries(fingerprints, func(keyIndex int, entry index.Entry) bool {
			counts[keyIndex]++
			if entry.Number <= uint64(cold.Number) {
				entries = append(entries, entry)
			}
			return counts[keyIndex] < maxPrefetchedRecords
		})
	})
	_ = s.ForEachRead(len(entries), func(position int) error {
		_, err := s.readIndexedRecord(entries[position], make([]byte, block.MaxOperationBytes))
		return err
	})
}

var recordBufferPool = sync.Pool{New: func() any { return new([block.MaxOperationBytes]byte) }}

// recordReader reads the records that entries of the ID tree name, until its first error.
type recordReader struct {
	store     *Store
	tipNumber block.Number
	err       error
}

// readRecord returns false if err is set.
func (r *recordReader) readRecord(entry index.Entry) (record Record, isRead bool) {
	number := block.Number(entry.Number)
	if number > r.tipNumber {
		r.tipNumber = r.store.Tip().Header.Number // Tip waits for a Commit that has added only some entries.
	}
	buffer := recordBufferPool.Get().(*[block.MaxOperationBytes]byte)
	defer recordBufferPool.Put(buffer)
	switch {
	case r.err != nil:
	case number > r.tipNumber:
		r.err = disk.NewCorruptionError("the ID index names block %d, above the tip %d", number, r.tipNumber)
	default:
		record, r.err = r.store.readIndexedRecord(entry, buffer[:])
		r.err = r.store.wrapBlockError(number, r.err)
	}
	return record, r.err == nil
}

func (r *Record) isListedUnder(key block.Key) (isListed bool) {
	if r.Credit != nil {
		return r.Credit.Key() == key
	}
	body := block.Body{Operations: []block.Operation{*r.Operation}}
	body.VisitKeys(func(listed block.Key, _ int) { isListed = isListed || listed == key })
	return isListed
}

func (s *Store) readIndexedRecord(entry index.Entry, buffer []byte) (Record, error) {
	if entry.Values[1] > heightFlag {
		return s.readColdRecord(entry, block.Height(entry.Values[1]&^heightFlag))
	}
	info, err := s.getBlockInfo(block.Number(entry.Number))
	if err != nil {
		return Record{}, err
	}
	offset := int(entry.Values[0] >> offsetShift)
	start, data := info.bodyStart.add(recordHeaderBytes+hashBytes+offset), buffer[:min(block.MaxOperationBytes, info.bodySize-offset)]
	err = s.log.readAt(data, start)
	if errors.Is(err, errSegmentDeleted) {
		return s.readColdRecord(entry, info.height)
	}
	if err != nil {
		return Record{}, err
	}
	record, size := decodeRecord(entry, info.height, info.epoch, data)
	if size == 0 || uint64(disk.ComputeChecksum(s.catalog.seed, data[:size])) != entry.Values[1] {
		return Record{}, disk.NewCorruptionError("record at %v in %s has a checksum mismatch", start, s.options.Directory)
	}
	return record, nil
}

func (s *Store) readColdRecord(entry index.Entry, height block.Height) (Record, error) {
	ordered, encoded, err := s.readColdBlock(block.Number(entry.Number), height)
	if err != nil {
		return Record{}, err
	}
	offset := int(entry.Values[0] >> offsetShift)
	record, size := decodeRecord(entry, height, ordered.Header.Epoch, encoded[min(offset, len(encoded)):])
	if size == 0 {
		return Record{}, index.NewUnavailableError("the body has no record at offset %d", offset)
	}
	return record, nil
}

// decodeRecord decodes the start of data. size is 0 if that is malformed.
func decodeRecord(entry index.Entry, height block.Height, epoch block.Epoch, data []byte) (record Record, size int) {
	record = Record{Number: block.Number(entry.Number), Height: height, Epoch: epoch, Position: int(entry.Values[0] % creditFlag)}
	reader := codec.NewReader(data)
	if entry.Values[0]&creditFlag != 0 {
		record.Credit = new(block.Credit)
		record.Credit.Decode(reader)
	} else {
		record.Operation = new(block.Operation)
		record.Operation.Decode(reader)
	}
	if reader.Err() != nil {
		return record, 0
	}
	return record, reader.Offset()
}
