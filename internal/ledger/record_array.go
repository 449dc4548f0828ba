package ledger

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/merkle"
)

// recordArray is the transition function's only access to accounts and holds. It is either complete,
// or partial: a prover has only the records of a witness. A complete one is a merkle.LeafSource, in which
// a leaf is one record, its salt if the array has salts, and zeros.
type recordArray struct {
	records     []byte
	recordBytes int
	// salts is nil for holds, whose hashes no evidence contains.
	salts *saltGenerator

	// positions maps a record's index to its position in records. It is nil in a complete array.
	positions map[uint32]uint32
	// hasMissedRecord is set once a partial array was asked for a record that it lacks.
	hasMissedRecord bool

	// While isRecording, accessed lists the records that accessRecord returned, and originals holds their
	// values at the first access, in the same order.
	isRecording bool
	accessed    indexSet
	originals   []byte
}

func (a *recordArray) cloneRecords() []byte {
	return append(merkle.AllocateArray(len(a.records))[:0], a.records...)
}

func (a *recordArray) isPartial() bool { return a.positions != nil }

// getRecordAt returns the record at a position of records, and records no access.
func (a *recordArray) getRecordAt(position int) []byte {
	return a.records[position*a.recordBytes:][:a.recordBytes]
}

// accessRecord returns the record at index for reading or writing, until the next call. The index just
// past the end appends a zero record.
func (a *recordArray) accessRecord(index uint32) []byte {
	if a.isPartial() {
		position, ok := a.positions[index]
		if !ok {
			a.hasMissedRecord = true
			return make([]byte, a.recordBytes)
		}
		return a.getRecordAt(int(position))
	}
	if int(index)*a.recordBytes == len(a.records) {
		a.records = append(a.records, make([]byte, a.recordBytes)...)
	}
	record := a.getRecordAt(int(index))
	if a.isRecording && a.accessed.add(index) {
		a.originals = append(a.originals, record...)
	}
	return record
}

// LeafCount implements merkle.LeafSource.
func (a *recordArray) LeafCount() int { return len(a.records) / a.recordBytes }

// ReadLeaves implements merkle.LeafSource.
func (a *recordArray) ReadLeaves(output []byte, indexes []uint32) {
	a.buildLeaves(output, indexes, a.LeafCount())
}

// buildLeaves is ReadLeaves for a tree of leafCount leaves. For a partial array, indexes lists all its
// records. One past the end gets no salt, so it is an empty leaf exactly if it is zero.
func (a *recordArray) buildLeaves(output []byte, indexes []uint32, leafCount int) {
	clear(output)
	existingCount, _ := slices.BinarySearch(indexes, uint32(leafCount))
	if a.isPartial() {
		for position := range indexes {
			copy(output[position*merkle.LeafBytes:], a.getRecordAt(position))
		}
	} else {
		for position, index := range indexes[:existingCount] {
			copy(output[position*merkle.LeafBytes:], a.getRecordAt(int(index)))
		}
	}
	if a.salts != nil {
		a.salts.writeSalts(output, indexes[:existingCount])
	}
}

// indexSet is a bit set that is cleared in time proportional to its members.
type indexSet struct {
	words   []uint64
	members []uint32 // in order of insertion
}

// add inserts index and reports whether it was absent.
func (s *indexSet) add(index uint32) bool {
	word, bit := int(index/64), uint64(1)<<(index%64)
	if word >= len(s.words) {
		s.words = append(s.words, make([]uint64, word+1-len(s.words))...)
	}
	if s.words[word]&bit != 0 {
		return false
	}
	s.words[word] |= bit
	s.members = append(s.members, index)
	return true
}

func (s *indexSet) clear() {
	for _, index := range s.members {
		s.words[index/64] = 0
	}
	s.members = s.members[:0]
}
