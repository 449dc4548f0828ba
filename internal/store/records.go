package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/store/index"
)

// An entry of the ID tree has a fingerprint of the key, and two values that let one record be read and
// verified without its block: the record's offset in the body, creditFlag and position; and its checksum.
const (
	creditFlag  = 1 << 14 // above every position, which is below block.MaxWeight
	offsetShift = 15
	// maxRecordBytes exceeds the largest encoded operation, a split with block.MaxLegs legs.
	maxRecordBytes = 2048
	// lookupBatchKeys is the number of keys whose filter blocks stay in the first-level cache.
	lookupBatchKeys = 256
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
// units of 256 ms, above 32 bits of hash, so that a new ID is outside the key range of all old runs. For
// any other ID it is 63 bits of hash. A collision costs one read of the log.
func computeFingerprint(key *block.Key, seed uint64) uint64 {
	var encoded [24]byte
	copy(encoded[:], key.ID[:])
	binary.LittleEndian.PutUint64(encoded[16:], uint64(key.From)^seed)
	hash := xxhash.Sum64(encoded[:])
	// The limit on milliseconds, the year 2109, excludes nearly all random IDs that resemble a UUIDv7.
	milliseconds := binary.BigEndian.Uint64(key.ID[:]) >> 16
	if milliseconds >= 1<<42 || key.ID[6]>>4 != 7 || key.ID[8]>>6 != 2 {
		return hash | index.HashedKeyBit
	}
	return (milliseconds>>8<<32 | hash>>32) &^ index.HashedKeyBit
}

// setIDEntries computes body's entries of the ID tree, and returns the size of its encoding.
func (b *commitBuffers) setIDEntries(body *block.Body, seed uint64) int {
	values, entries := b.recordValues[:0], b.entries[idTree][:0]
	size := body.VisitEncodings(func(offset int, encoding []byte) {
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
	return size
}

// FindRecords visits the committed records that block.Body.VisitKeys lists under each key, in order of key
// and then oldest first. It fails with ErrArchived if a record of some key may be in a removed block.
func (s *Store) FindRecords(keys []block.Key, visit func(keyIndex int, record Record)) error {
	var fingerprints [lookupBatchKeys]uint64
	var buffer []byte
	for first := 0; first < len(keys); first += lookupBatchKeys {
		batch := keys[first:min(first+lookupBatchKeys, len(keys))]
		for keyIndex := range batch {
			fingerprints[keyIndex] = computeFingerprint(&batch[keyIndex], s.catalog.seed)
		}
		matches, err := s.trees[idTree].FindEntries(fingerprints[:len(batch)])
		if err != nil {
			return err
		}
		if len(matches) == 0 {
			continue
		}
		tipNumber := uint64(s.Tip().Header.Number) // Tip waits for a Commit that has added only some entries.
		buffer = slices.Grow(buffer, maxRecordBytes)
		slices.SortStableFunc(matches, func(a, b index.Match) int { return cmp.Compare(a.KeyIndex, b.KeyIndex) })
		// An operation's own key and its target may have one fingerprint.
		for _, match := range slices.Compact(matches) {
			if match.Number > tipNumber {
				return disk.NewCorruptionError("the ID index names block %d, above the tip %d", match.Number, tipNumber)
			}
			record, err := s.readIndexedRecord(match.Entry, buffer)
			if err != nil {
				return s.wrapBlockError(block.Number(match.Number), err)
			}
			if record.isListedUnder(batch[match.KeyIndex]) {
				visit(first+match.KeyIndex, record)
			}
		}
	}
	return nil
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
	info, err := s.getBlockInfo(block.Number(entry.Number))
	if err != nil {
		return Record{}, err
	}
	offset := int(entry.Values[0] >> offsetShift)
	start, data := info.bodyStart.add(recordHeaderBytes+hashBytes+offset), buffer[:min(maxRecordBytes, info.bodySize-offset)]
	if err := s.log.readAt(data, start); err != nil {
		return Record{}, err
	}
	record := Record{Number: block.Number(entry.Number), Height: info.height, Epoch: info.epoch, Position: int(entry.Values[0] % creditFlag)}
	reader := codec.NewReader(data)
	if entry.Values[0]&creditFlag != 0 {
		record.Credit = new(block.Credit)
		record.Credit.Decode(reader)
	} else {
		record.Operation = new(block.Operation)
		record.Operation.Decode(reader)
	}
	if reader.Err() != nil || uint64(disk.ComputeChecksum(s.catalog.seed, data[:reader.Offset()])) != entry.Values[1] {
		return Record{}, disk.NewCorruptionError("record at %v in %s has a checksum mismatch", start, s.options.Directory)
	}
	return record, nil
}
