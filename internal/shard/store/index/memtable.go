package index

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

const (
	// maxLoadFactor is the average chain length above which a memtable is rehashed, which blocks its caller.
	maxLoadFactor    = 2
	chunkEntries     = 2048
	linkBatchEntries = 128
)

// memtable holds entries in insertion order under a chained hash table. Its chunks and buckets contain no
// pointers, so the garbage collector does not scan them.
type memtable struct {
	chunks []*memtableChunk
	count  uint32
	// buckets and links hold the index of an entry plus 1, or 0 at the end of a chain. Chains start at the
	// newest entry.
	buckets []uint32
	// keyRanges lets the lookup of a new time-ordered key skip the buckets and their cache misses.
	keyRanges KeyRanges
}

func newMemtable(bucketCount int) memtable {
	m := memtable{buckets: make([]uint32, max(bucketCount, 1))}
	m.removeEntries()
	return m
}

type memtableChunk struct {
	entries [chunkEntries]Entry
	links   [chunkEntries]uint32
}

// chunkPool passes the memory of each flushed memtable to those that are growing, in any tree.
var chunkPool = sync.Pool{New: func() any { return new(memtableChunk) }}

func (m *memtable) getEntry(index uint32) *Entry {
	return &m.chunks[index/chunkEntries].entries[index%chunkEntries]
}

func (m *memtable) getLink(index uint32) *uint32 {
	return &m.chunks[index/chunkEntries].links[index%chunkEntries]
}

func (m *memtable) getBucket(key uint64) *uint32 {
	index, _ := bits.Mul64(key*hashMultiplier, uint64(len(m.buckets)))
	return &m.buckets[index]
}

func (m *memtable) addEntries(entries []Entry) {
	linkedCount := m.count
	for index := range entries {
		m.keyRanges.add(entries[index].Key)
	}
	for len(entries) > 0 {
		if m.count%chunkEntries == 0 {
			m.chunks = append(m.chunks, chunkPool.Get().(*memtableChunk))
		}
		count := copy(m.chunks[len(m.chunks)-1].entries[m.count%chunkEntries:], entries)
		entries, m.count = entries[count:], m.count+uint32(count)
	}
	if int(m.count) > maxLoadFactor*len(m.buckets) {
		m.buckets, linkedCount = make([]uint32, m.count), 0
	}
	for ; linkedCount < m.count; linkedCount += linkBatchEntries {
		m.linkEntries(linkedCount, min(linkBatchEntries, m.count-linkedCount))
	}
}

// linkEntries adds count entries from index first to their chains. It first loads their buckets in a loop
// without stores or dependencies, so that the cache misses overlap.
func (m *memtable) linkEntries(first, count uint32) {
	var buckets [linkBatchEntries]*uint32
	for offset := range count {
		buckets[offset] = m.getBucket(m.getEntry(first + offset).Key)
	}
	var sum uint32
	for _, bucket := range buckets[:count] {
		sum += *bucket
	}
	runtime.KeepAlive(sum)
	for offset, bucket := range buckets[:count] {
		index := first + uint32(offset)
		*m.getLink(index), *bucket = *bucket, index+1
	}
}

// appendEntries appends the entries of key with a Number from first to last, oldest first.
func (m *memtable) appendEntries(result []Entry, key, first, last uint64) []Entry {
	if !m.keyRanges.contains(key) {
		return result
	}
	start := len(result)
	for link := *m.getBucket(key); link != 0; link = *m.getLink(link - 1) {
		entry := m.getEntry(link - 1)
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

// copyEntries fills destination, whose length is count.
func (m *memtable) copyEntries(destination []Entry) {
	for index, chunk := range m.chunks {
		copy(destination[index*chunkEntries:], chunk.entries[:])
	}
}

// removeEntries empties the memtable. It keeps the buckets and releases the chunks.
func (m *memtable) removeEntries() {
	for _, chunk := range m.chunks {
		chunkPool.Put(chunk)
	}
	clear(m.buckets)
	m.chunks, m.count, m.keyRanges = nil, 0, emptyKeyRanges
}
