package state

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
)

// leafFormat describes the leaves of one tree. A leaf is one record, its salt if there are salts, and zeros. long_records.go
// has the leaf of a record with a marker.
type leafFormat struct {
	recordBytes int
	// markerOffset is the position of the two words of a marker in a record, and longWordCount the length of a long record.
	markerOffset, longWordCount int
	// salts is nil for holds, whose hashes no evidence contains.
	salts *saltGenerator
}

// writeSalts completes the leaves of indexes in a tree of leafCount leaves. One past the end gets no salt,
// so it is an empty leaf exactly if its record is zero.
func (f *leafFormat) writeSalts(leaves []byte, indexes []uint32, leafCount int) {
	if f.salts != nil {
		f.salts.writeSalts(leaves, f.recordBytes, listExistingIndexes(indexes, leafCount))
	}
}

// listExistingIndexes returns those of the ascending indexes that are below leafCount.
func listExistingIndexes(indexes []uint32, leafCount int) []uint32 {
	count, _ := slices.BinarySearch(indexes, uint32(leafCount))
	return indexes[:count]
}

// recordArray is the transition function's only access to accounts, holds and extensions. It is either complete,
// or partial: a prover has only the records of a witness, and a fork those that it has accessed. A complete one is a merkle.LeafSource.
type recordArray struct {
	records []byte
	long    longRecords
	leafFormat

	// positions maps a record's index to its position in records. It is nil in a complete array.
	positions map[uint32]uint32
	// hasMissedRecord is set once a partial array was asked for a record that it lacks.
	hasMissedRecord bool
	// base is nil except in a fork, which copies each record from that complete array to forkedRecords at its first access.
	base          *recordArray
	forkedRecords map[uint32][]byte

	// accesses grows while isRecording is set.
	isRecording bool
	accesses    accessLog
	// clones are the copies in progress, which learn of every access.
	clones []*arrayClone

	// overlay is nil except for the accounts of a Builder that shares them with a store. It then replaces records.
	overlay *overlay
	// overlays are those whose base is this array.
	overlays []*overlay
}

func (a *recordArray) isPartial() bool { return a.positions != nil || a.base != nil }

// getAllRecords is for work on a whole array.
func (a *recordArray) getAllRecords() []byte {
	if a.overlay != nil {
		panic("the state of a Builder with shared accounts has no array of them")
	}
	return a.records
}

// getRecordAt returns the record at a position of records, and records no access.
func (a *recordArray) getRecordAt(position int) []byte {
	if a.overlay != nil {
		return cutRecord(a.overlay.getGroup(uint32(position/merkle.GroupSize)), uint32(position))
	}
	return a.records[position*a.recordBytes:][:a.recordBytes]
}

// copyRecord is copy, without a call for an account's record.
func copyRecord(destination, record []byte) {
	if len(record) == accountBytes {
		*(*[accountBytes]byte)(destination) = [accountBytes]byte(record)
	} else {
		copy(destination, record)
	}
}

// accessRecord returns the record at index for reading or writing, until the next call. The index just
// past the end appends a zero record.
func (a *recordArray) accessRecord(index uint32) []byte {
	if a.isPartial() {
		if a.base != nil {
			return a.accessForkedRecord(index)
		}
		position, ok := a.positions[index]
		if !ok {
			a.hasMissedRecord = true
			return make([]byte, a.recordBytes)
		}
		return a.getRecordAt(int(position))
	}
	var record []byte
	if a.overlay != nil {
		record = a.overlay.accessRecord(index)
	} else {
		for _, dependent := range a.overlays {
			dependent.prepareBaseAccess(index)
		}
		for _, clone := range a.clones {
			clone.accessedRecords = append(clone.accessedRecords, index)
		}
		if int(index)*a.recordBytes == len(a.records) {
			a.records = merkle.GrowArray(a.records, len(a.records)+a.recordBytes)
		}
		record = a.records[int(index)*a.recordBytes:][:a.recordBytes]
	}
	if a.isRecording {
		a.accesses.indexes, a.accesses.originals = append(a.accesses.indexes, index), append(a.accesses.originals, record...)
		if a.long.count > 0 {
			a.logLongRecord(record)
		}
	}
	return record
}

// LeafCount implements merkle.LeafSource.
func (a *recordArray) LeafCount() int {
	if a.overlay != nil {
		return a.overlay.recordCount
	}
	return len(a.records) / a.recordBytes
}

// ReadLeaves implements merkle.LeafSource.
func (a *recordArray) ReadLeaves(output []byte, indexes []uint32) {
	clear(output)
	for position, index := range listExistingIndexes(indexes, a.LeafCount()) {
		copyRecord(output[position*merkle.LeafBytes:], a.getRecordAt(int(index)))
	}
	a.writeSalts(output, indexes, a.LeafCount())
	a.hashLongLeaves(output[:len(indexes)*merkle.LeafBytes])
}

// buildPartialLeaves is ReadLeaves for a partial array in a tree of leafCount leaves. indexes lists all its records.
func (a *recordArray) buildPartialLeaves(output []byte, indexes []uint32, leafCount int) {
	clear(output)
	for position := range indexes {
		copyRecord(output[position*merkle.LeafBytes:], a.getRecordAt(position))
	}
	a.writeSalts(output, indexes, leafCount)
	a.hashLongLeaves(output[:len(indexes)*merkle.LeafBytes])
}
