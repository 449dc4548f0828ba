package index

import (
	"math/bits"
	"slices"
)

const (
	minBucketCount = 64
	// maxRadixBits keeps the counters and write positions of one sorting pass in the processor's cache.
	maxRadixBits = 10
	// maxInsertionSortEntries is the size up to which insertion sort is faster than another pass.
	maxInsertionSortEntries = 16
)

// memtable holds entries in insertion order under a chained hash table. Its arrays contain no pointers,
// so the garbage collector does not scan them.
type memtable struct {
	entries []Entry
	// buckets and links hold an index into entries plus 1, or 0 at the end of a chain. Chains start at
	// the newest entry.
	buckets []uint32
	links   []uint32
}

func newMemtable(capacity int) *memtable {
	return &memtable{
		entries: make([]Entry, 0, capacity),
		buckets: make([]uint32, max(capacity, minBucketCount)),
		links:   make([]uint32, 0, capacity),
	}
}

func (m *memtable) getBucket(key uint64) *uint32 {
	index, _ := bits.Mul64(key*hashMultiplier, uint64(len(m.buckets)))
	return &m.buckets[index]
}

func (m *memtable) addEntries(entries []Entry) {
	m.entries = append(m.entries, entries...)
	if len(m.entries) > len(m.buckets) {
		m.buckets, m.links = make([]uint32, 2*len(m.entries)), m.links[:0]
	}
	for index := len(m.links); index < len(m.entries); index++ {
		bucket := m.getBucket(m.entries[index].Key)
		m.links = append(m.links, *bucket)
		*bucket = uint32(index + 1)
	}
}

// appendEntries appends the entries of key with a Number from first to last, oldest first.
func (m *memtable) appendEntries(result []Entry, key, first, last uint64) []Entry {
	start := len(result)
	for link := *m.getBucket(key); link != 0; link = m.links[link-1] {
		entry := &m.entries[link-1]
		if entry.Number < first {
			break
		}
		if entry.Key == key && entry.Number <= last {
			result = append(result, *entry)
		}
	}
	slices.Reverse(result[start:])
	return result
}

// sortEntries writes source to destination in stable order of Key. It is a most-significant-digit radix
// sort whose digit adapts to the range of the keys. scratch may be source; all three have one length.
func sortEntries(source, destination, scratch []Entry) {
	if len(source) <= maxInsertionSortEntries {
		copy(destination, source)
		sortByInsertion(destination)
		return
	}
	lowest, highest := source[0].Key, source[0].Key
	for index := range source {
		lowest, highest = min(lowest, source[index].Key), max(highest, source[index].Key)
	}
	shift := max(0, bits.Len64(highest-lowest)-min(maxRadixBits, bits.Len(uint(len(source)))))
	var counters [1 << maxRadixBits]uint32
	offsets := counters[:(highest-lowest)>>shift+1]
	for index := range source {
		offsets[(source[index].Key-lowest)>>shift]++
	}
	var start uint32
	for digit, count := range offsets {
		offsets[digit] = start
		start += count
	}
	for index := range source {
		offset := &offsets[(source[index].Key-lowest)>>shift]
		destination[*offset] = source[index]
		*offset++
	}
	if shift == 0 {
		return
	}
	start = 0
	for _, end := range offsets {
		if bucket := destination[start:end]; len(bucket) > maxInsertionSortEntries {
			unsorted := scratch[:copy(scratch, bucket)]
			sortEntries(unsorted, bucket, unsorted)
		} else if len(bucket) > 1 {
			sortByInsertion(bucket)
		}
		start = end
	}
}

func sortByInsertion(entries []Entry) {
	for next := 1; next < len(entries); next++ {
		for index := next; index > 0 && entries[index].Key < entries[index-1].Key; index-- {
			entries[index], entries[index-1] = entries[index-1], entries[index]
		}
	}
}
