package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/batchhash"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// From block.Format5 on, an account or a hold that does not fit its array's fixed record has a long record, of variable size.
// The fixed record then holds a marker, and the second half of its leaf is the long record's hash:
//
//	account leaf   0, longMarker | salt              | hashLongRecord
//	hold leaf      payer, 0      | longMarker, 0     | hashLongRecord
//
// So a long record needs no Merkle path of its own, and a state without any has the root that earlier formats gave it. In
// memory, the word before longMarker is a longHandle. No hash and no encoding has that. See journal/state-layout.md.
const (
	longMarker = math.MaxUint64 - 1
	// longHashOffset is the position of the hash in a leaf.
	longHashOffset = merkle.LeafBytes - len(merkle.Hash{})
	// maxLongRecordBytes lets one byte hold the size.
	maxLongRecordBytes = math.MaxUint8
	// slotStepBytes is the difference between the slot sizes of two size classes.
	slotStepBytes = 16
)

// longHandle locates a long record in memory: its size class above its slot.
type longHandle uint64

// maxLongHandle is far below the balance that a short account record with the second word longMarker would have.
const maxLongHandle = 1<<40 - 1

func (h longHandle) getClass() int { return int(h >> 32) }
func (h longHandle) getSlot() int  { return int(uint32(h)) }

func isLongMarker(first, second uint64) bool { return second == longMarker && first <= maxLongHandle }

// findLongHandle returns the handle in a fixed record, and whether that has a marker.
func (f *leafFormat) findLongHandle(record []byte) (longHandle, bool) {
	words := readShortWords(record[f.markerOffset:])
	return longHandle(words[0]), isLongMarker(words[0], words[1])
}

func (f *leafFormat) writeLongMarker(record []byte, handle longHandle) {
	ShortWords{uint64(handle), longMarker}.write(record[f.markerOffset:])
}

func (f *leafFormat) writeLongLeaf(leaf []byte, hash *merkle.Hash) {
	f.writeLongMarker(leaf, 0)
	*(*merkle.Hash)(leaf[longHashOffset:]) = *hash
}

// hashLongLeaves turns each marker in leaves into the leaf of its long record.
func (a *recordArray) hashLongLeaves(leaves []byte) {
	if a.long.count == 0 {
		return
	}
	hasher := longHasherPool.Get().(*longHasher)
	defer hasher.finish()
	for ; len(leaves) > 0; leaves = leaves[merkle.LeafBytes:] {
		if long := a.getLongRecord(leaves); long != nil {
			a.writeLongMarker(leaves, 0)
			hasher.addRecord(long, (*merkle.Hash)(leaves[longHashOffset:]))
		}
	}
}

// hashLongRecord pads a shorter message with zeros to the size of a leaf, so that longHasher can use the vector kernel. No
// record is the prefix of another, so the padding is unambiguous.
func hashLongRecord(long []byte) merkle.Hash {
	var message [1 + maxLongRecordBytes]byte
	message[0] = domainLongRecord
	return sha256.Sum256(message[:max(1+copy(message[1:], long), merkle.LeafBytes)])
}

// longHasher is hashLongRecord for many records, several times faster.
type longHasher struct {
	messages [longHasherBatchSize * merkle.LeafBytes]byte
	outputs  [longHasherBatchSize]*merkle.Hash
	count    int
}

const longHasherBatchSize = 64

var longHasherPool = sync.Pool{New: func() any { return new(longHasher) }}

// addRecord writes to output by the time finish returns.
func (h *longHasher) addRecord(long []byte, output *merkle.Hash) {
	if len(long) >= merkle.LeafBytes {
		*output = hashLongRecord(long)
		return
	}
	message := (*[merkle.LeafBytes]byte)(h.messages[h.count*merkle.LeafBytes:])
	*message = [merkle.LeafBytes]byte{domainLongRecord}
	copy(message[1:], long)
	h.outputs[h.count] = output
	h.count++
	if h.count == longHasherBatchSize {
		h.hashBatch()
	}
}

func (h *longHasher) hashBatch() {
	batchhash.HashPairs(h.messages[:], h.messages[:h.count*merkle.LeafBytes])
	for position, output := range h.outputs[:h.count] {
		*output = merkle.Hash(h.messages[position*len(output):])
	}
	clear(h.outputs[:h.count])
	h.count = 0
}

// finish also returns h to longHasherPool.
func (h *longHasher) finish() {
	h.hashBatch()
	longHasherPool.Put(h)
}

// longRecords holds the long records of one array. It has no pointer for each record, so the garbage collector never scans it.
type longRecords struct {
	// slabs has one element for each size class up to the largest that was used.
	slabs []slab
	count int
}

// slab holds slots of one size. A used slot has the size of its record, and the record. A free one has the next freeSlot.
type slab struct {
	slots []byte
	// freeSlot is the first free slot plus 1, or 0.
	freeSlot uint32
}

func computeSlotBytes(class int) int { return (class + 1) * slotStepBytes }

func (r *longRecords) getSlot(handle longHandle) []byte {
	size := computeSlotBytes(handle.getClass())
	return r.slabs[handle.getClass()].slots[handle.getSlot()*size:][:size]
}

// getRecord returns memory that is valid until the next change.
func (r *longRecords) getRecord(handle longHandle) []byte { return cutSizedRecord(r.getSlot(handle)) }

// addRecord takes the slot of its size class that was freed last, if there is one.
func (r *longRecords) addRecord(long []byte) longHandle {
	class := len(long) / slotStepBytes
	for len(r.slabs) <= class {
		r.slabs = append(r.slabs, slab{})
	}
	target, handle := &r.slabs[class], longHandle(class)<<32
	if target.freeSlot == 0 {
		handle |= longHandle(len(target.slots) / computeSlotBytes(class))
		target.slots = merkle.GrowArray(target.slots, len(target.slots)+computeSlotBytes(class))
	} else {
		handle |= longHandle(target.freeSlot - 1)
		target.freeSlot = binary.LittleEndian.Uint32(r.getSlot(handle))
		prefetch.Elements(target.slots, computeSlotBytes(class), []uint32{max(target.freeSlot, 1) - 1})
	}
	appendSizedRecord(r.getSlot(handle)[:0], long)
	r.count++
	return handle
}

// newLongRecords allocates the slots for a list of results of appendSizedRecord at once, and adds no record.
func newLongRecords(encoded []byte) (records longRecords) {
	var counts []int
	for offset := 0; offset < len(encoded); offset += 1 + int(encoded[offset]) {
		class := int(encoded[offset]) / slotStepBytes
		counts = append(counts, make([]int, max(class+1-len(counts), 0))...)
		counts[class]++
	}
	for class, count := range counts {
		records.slabs = append(records.slabs, slab{slots: merkle.AllocateArray(count * computeSlotBytes(class))[:0]})
	}
	return records
}

func (r *longRecords) removeRecord(handle longHandle) {
	target := &r.slabs[handle.getClass()]
	binary.LittleEndian.PutUint32(r.getSlot(handle), target.freeSlot)
	target.freeSlot = uint32(handle.getSlot()) + 1
	r.count--
}

func appendSizedRecord(buffer, long []byte) []byte {
	if len(long) > maxLongRecordBytes {
		panic(fmt.Sprintf("long record has %d bytes, above the limit of %d", len(long), maxLongRecordBytes))
	}
	return append(append(buffer, byte(len(long))), long...)
}

// cutSizedRecord returns the record that appendSizedRecord wrote at the start of data.
func cutSizedRecord(data []byte) []byte { return data[1:][:data[0]] }

// readSizedRecord is cutSizedRecord for input that may be malformed.
func readSizedRecord(reader *codec.Reader, buffer *[maxLongRecordBytes]byte) []byte {
	long := buffer[:reader.ReadUint8()]
	reader.ReadFixed(long)
	return long
}

// getLongRecord returns the long record of one of the array's fixed records, or nil. It is valid until the array changes.
func (a *recordArray) getLongRecord(record []byte) []byte {
	if handle, isLong := a.findLongHandle(record); isLong {
		return a.long.getRecord(handle)
	}
	return nil
}

// clearRecord zeroes a result of accessRecord, and frees its long record if it has one.
func (a *recordArray) clearRecord(record []byte) {
	if handle, isLong := a.findLongHandle(record); isLong {
		a.long.removeRecord(handle)
		a.recordSlotWrite(handle)
	}
	clear(record)
}

// setLongRecord replaces a result of accessRecord by a marker for a copy of long.
func (a *recordArray) setLongRecord(record, long []byte) {
	handle, isLong := a.findLongHandle(record)
	if isLong && handle.getClass() == len(long)/slotStepBytes {
		appendSizedRecord(a.long.getSlot(handle)[:0], long)
	} else {
		a.clearRecord(record)
		handle = a.long.addRecord(long)
		a.writeLongMarker(record, handle)
	}
	a.recordSlotWrite(handle)
}

// attachLongRecords completes an array whose markers have no handles. encoded has a result of appendSizedRecord for each.
func (a *recordArray) attachLongRecords(encoded []byte) error {
	var buffer [maxLongRecordBytes]byte
	a.long = newLongRecords(encoded)
	reader, words := codec.NewReader(encoded), make([]uint64, a.longWordCount)
	for records := a.records; len(records) > 0 && reader.Err() == nil; records = records[a.recordBytes:] {
		handle, isLong := a.findLongHandle(records)
		if !isLong {
			continue
		}
		long := readSizedRecord(reader, &buffer)
		if err := decodeSparseWords(long, words); err != nil {
			reader.Failf("%w", err)
		} else if tail := records[min(longHashOffset, a.recordBytes):a.recordBytes]; handle != 0 || len(bytes.Trim(tail, "\x00")) > 0 {
			reader.Failf("a marker has the handle %d and the tail %x, expected zeros", handle, tail)
		}
		a.writeLongMarker(records, a.long.addRecord(long))
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode long records: %w", err)
	}
	return nil
}

// longHashes has the hash of each long record of an array, by size class and slot. With it, a block hashes only the records
// that it accesses, and not the others in their groups of leaves.
type longHashes [][]byte

func newLongHashes(records *longRecords) (hashes longHashes) {
	for class, source := range records.slabs {
		hashes = append(hashes, merkle.AllocateArray(len(source.slots)/computeSlotBytes(class)*len(merkle.Hash{})))
	}
	return hashes
}

// getHash returns memory that is valid until the next call of reserveHash.
func (h longHashes) getHash(handle longHandle) *merkle.Hash {
	return (*merkle.Hash)(h[handle.getClass()][handle.getSlot()*len(merkle.Hash{}):])
}

// reserveHash prepares getHash for a handle that newLongHashes has not seen.
func (h *longHashes) reserveHash(handle longHandle) {
	for len(*h) <= handle.getClass() {
		*h = append(*h, nil)
	}
	if hashes, end := &(*h)[handle.getClass()], (handle.getSlot()+1)*len(merkle.Hash{}); end > len(*hashes) {
		*hashes = merkle.GrowArray(*hashes, end)
	}
}

// completeLongLeaves is recordArray.hashLongLeaves from the cache.
func (h longHashes) completeLongLeaves(format *leafFormat, leaves []byte) {
	h.prefetchHashes(format, leaves)
	for ; len(leaves) > 0; leaves = leaves[merkle.LeafBytes:] {
		if handle, isLong := format.findLongHandle(leaves); isLong {
			format.writeLongLeaf(leaves, h.getHash(handle))
		}
	}
}
