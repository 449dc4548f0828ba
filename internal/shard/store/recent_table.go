package store

import (
	"iter"
	"math/bits"
	"runtime"
)

// A recentRecord has, from its lowest bit: a tag, which is the end of the key's fingerprint; the block's index in its generation;
// the operation's position; and its offset in the body, which is never 0.
type recentRecord uint64

const (
	recentTagBits        = 21
	recentBlockIndexBits = 4
	recentPositionBits   = 13
	recentTagMask        = 1<<recentTagBits - 1
	recentPositionShift  = recentTagBits + recentBlockIndexBits
	recentOffsetShift    = recentPositionShift + recentPositionBits
)

func newRecentRecord(fingerprint uint64, blockIndex, position int, offset uint64) recentRecord {
	return recentRecord(fingerprint&recentTagMask | uint64(blockIndex)<<recentTagBits | uint64(position)<<recentPositionShift | offset<<recentOffsetShift)
}

func (r recentRecord) getBlockIndex() int {
	return int(r >> recentTagBits & (1<<recentBlockIndexBits - 1))
}

func (r recentRecord) getPosition() int {
	return int(r >> recentPositionShift & (1<<recentPositionBits - 1))
}

func (r recentRecord) getOffset() int { return int(r >> recentOffsetShift) }

// recentTable is a hash table with linear probing. It holds no keys, so it takes about a quarter of a map's memory and one
// cache miss for each access. The zero value is empty.
type recentTable struct {
	// The number of slots is a power of two, and at least a third of them are 0.
	slots []recentRecord
	count int
}

// reserve makes room for count records in all.
func (t *recentTable) reserve(count int) {
	minSlotCount, previous := count+count/2+1, t.slots
	if len(previous) >= minSlotCount {
		return
	}
	*t = recentTable{slots: make([]recentRecord, 1<<bits.Len(uint(minSlotCount)))}
	for _, record := range previous {
		if record != 0 {
			t.addRecord(record)
		}
	}
}

// prefetchSlots loads the first slot for each record or fingerprint, in a loop without stores or dependencies.
func prefetchSlots[T ~uint64](t *recentTable, tagged []T) {
	var sum recentRecord
	for index := 0; index < len(tagged) && len(t.slots) > 0; index++ {
		sum += t.slots[uint64(tagged[index])&recentTagMask&uint64(len(t.slots)-1)]
	}
	runtime.KeepAlive(sum)
}

// addRecords requires reserve.
func (t *recentTable) addRecords(records []recentRecord) {
	prefetchSlots(t, records)
	for _, record := range records {
		t.addRecord(record)
	}
}

// addRecord requires reserve.
func (t *recentTable) addRecord(record recentRecord) {
	mask := uint64(len(t.slots) - 1)
	index := uint64(record) & recentTagMask & mask
	for t.slots[index] != 0 {
		index = (index + 1) & mask
	}
	t.slots[index] = record
	t.count++
}

// listCandidates yields the records with the tag of fingerprint.
func (t *recentTable) listCandidates(fingerprint uint64) iter.Seq[recentRecord] {
	return func(yield func(recentRecord) bool) {
		tag, mask := fingerprint&recentTagMask, uint64(len(t.slots)-1)
		for index := tag & mask; t.count > 0 && t.slots[index] != 0; index = (index + 1) & mask {
			if record := t.slots[index]; uint64(record)&recentTagMask == tag && !yield(record) {
				return
			}
		}
	}
}
