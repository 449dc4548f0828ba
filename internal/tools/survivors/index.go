package survivors

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// The key prefixes of the index.
const (
	// prefixRecord is followed by the height, the chain hash and a byte that sorts a record with a proof first. The value is
	// the index of a directory and a wire.ChainRecord.
	prefixRecord byte = 'r'
	// prefixBody is followed by the shard, the number, the hash and the index of a store. The value is a bodyCopy.
	prefixBody byte = 'b'
	// prefixOrdered is followed by a shard and a number that an unrestored block has.
	prefixOrdered byte = 'o'
	// prefixMissing is followed by the height of an unrestored block that no source has.
	prefixMissing byte = 'm'
)

const indexMemtableBytes = 32 << 20

// index sorts what the directories hold in a temporary database, so that memory does not grow with the history. It is safe for concurrent use.
type index struct{ database *pebble.DB }

// silentLogger leaves errors to the calls that return them.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any)  {}
func (silentLogger) Errorf(string, ...any) {}

func createIndex(path string) (index, error) {
	options := &pebble.Options{DisableWAL: true, MemTableSize: indexMemtableBytes, ErrorIfExists: true, Logger: silentLogger{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(path, options)
	return index{database}, err
}

func encodeKey(prefix byte, values ...uint64) []byte {
	key := []byte{prefix}
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

// scanValues yields the values from the key start up to, not including, end. Each is valid until the next one.
func (x index) scanValues(start, end []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			yield(nil, err)
			return
		}
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if !yield(iterator.Value(), nil) {
				_ = iterator.Close() // The caller needs no further value.
				return
			}
		}
		if err := iterator.Close(); err != nil {
			yield(nil, err)
		}
	}
}

// indexedRecord is a final block's chain record. One from a node's commit has neither a proof nor a configuration.
type indexedRecord struct {
	*wire.ChainRecord
	entry          block.Entry
	directoryIndex uint32
}

func newIndexedRecord(record *wire.ChainRecord, directoryIndex uint32) (*indexedRecord, error) {
	entry, err := block.DecodeEntry(record.GetEntry())
	return &indexedRecord{record, entry, directoryIndex}, err
}

// followsHash reports whether the record extends the chain that has the hash previous at the height before it.
func (r *indexedRecord) followsHash(previous block.Hash) bool {
	return r.entry.ChainHash == block.ExtendChainHash(previous, r.entry.Height, r.entry.Timestamp, r.entry.Header.Hash())
}

func (x index) addRecord(record *wire.ChainRecord, directoryIndex uint32) error {
	indexed, err := newIndexedRecord(record, directoryIndex)
	if err != nil {
		return err
	}
	var rank byte
	if len(record.GetProof()) == 0 {
		rank = 1
	}
	key := append(append(encodeKey(prefixRecord, uint64(indexed.entry.Height)), indexed.entry.ChainHash[:]...), rank)
	value, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, directoryIndex), record)
	return errors.Join(err, x.database.Set(key, value, pebble.NoSync))
}

// scanRecords yields the best record of each chain hash, by height, from first to last.
func (x index) scanRecords(first, last block.Height) iter.Seq2[*indexedRecord, error] {
	return func(yield func(*indexedRecord, error) bool) {
		var previousHash block.Hash
		for value, err := range x.scanValues(encodeKey(prefixRecord, uint64(first)), append(encodeKey(prefixRecord, uint64(last)), bytes.Repeat([]byte{0xff}, len(previousHash)+1)...)) {
			record, indexed := new(wire.ChainRecord), new(indexedRecord)
			if err == nil {
				err = proto.Unmarshal(value[4:], record)
			}
			if err == nil {
				indexed, err = newIndexedRecord(record, binary.BigEndian.Uint32(value))
			}
			if err != nil {
				yield(nil, fmt.Errorf("read the index of the data directories: %w", err))
				return
			}
			if indexed.entry.ChainHash != previousHash && !yield(indexed, nil) {
				return
			}
			previousHash = indexed.entry.ChainHash
		}
	}
}

// findRecord returns nil if no directory has a record of height.
func (x index) findRecord(height block.Height) (*indexedRecord, error) {
	for record, err := range x.scanRecords(height, height) {
		return record, err
	}
	return nil, nil
}

// bodyCopy is one store's copy of a body.
type bodyCopy struct {
	store.BodyLocator
	StoreIndex uint32
}

func (x index) addBody(shard block.ShardID, body bodyCopy) error {
	key := binary.BigEndian.AppendUint32(append(encodeKey(prefixBody, uint64(shard), uint64(body.Number)), body.Hash[:]...), body.StoreIndex)
	value, err := binary.Append(nil, binary.BigEndian, body)
	return errors.Join(err, x.database.Set(key, value, pebble.NoSync))
}

// scanBodies yields the copies of a shard's bodies from the number first up to, not including, end, by number and then by hash.
func (x index) scanBodies(shard block.ShardID, first, end block.Number) iter.Seq2[bodyCopy, error] {
	return func(yield func(bodyCopy, error) bool) {
		for value, err := range x.scanValues(encodeKey(prefixBody, uint64(shard), uint64(first)), encodeKey(prefixBody, uint64(shard), uint64(end))) {
			var body bodyCopy
			if err == nil {
				_, err = binary.Decode(value, binary.BigEndian, &body)
			}
			if !yield(body, err) || err != nil {
				return
			}
		}
	}
}

// listCopies returns the copies of the body of header.
func (x index) listCopies(header *block.Header) (copies []bodyCopy, _ error) {
	for body, err := range x.scanBodies(header.Shard, header.Number, header.Number+1) {
		if err != nil {
			return nil, err
		}
		if body.Hash == header.BodyHash {
			copies = append(copies, body)
		}
	}
	return copies, nil
}

// markOrdered records that header decides its number, and excludes the later bodies of earlier epochs.
func (x index) markOrdered(header *block.Header) error {
	return x.database.Set(encodeKey(prefixOrdered, uint64(header.Shard), uint64(header.Number)), binary.BigEndian.AppendUint64(nil, uint64(header.Epoch)), pebble.NoSync)
}

// findOrderedEpoch returns the epoch of the marked block with this number, or 0.
func (x index) findOrderedEpoch(shard block.ShardID, number block.Number) (block.Epoch, error) {
	for value, err := range x.scanValues(encodeKey(prefixOrdered, uint64(shard), uint64(number)), encodeKey(prefixOrdered, uint64(shard), uint64(number)+1)) {
		if err != nil {
			return 0, err
		}
		return block.Epoch(binary.BigEndian.Uint64(value)), nil
	}
	return 0, nil
}

func (x index) addMissingBlock(height block.Height, description []byte) error {
	return x.database.Set(encodeKey(prefixMissing, uint64(height)), description, pebble.NoSync)
}

// scanMissingBlocks yields the descriptions by height.
func (x index) scanMissingBlocks() iter.Seq2[[]byte, error] {
	return x.scanValues(encodeKey(prefixMissing), encodeKey(prefixMissing+1))
}
