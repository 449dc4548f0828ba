package index

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	minBucketCount = 64
	chunkEntries   = 2048
)

// memtable holds entries in insertion order under a chained hash table. Its chunks and buckets contain no
// pointers, so the garbage collector does not scan them. The zero value is empty.
type memtable struct {
	chunks []*memtableChunk
	count  uint32
	// buckets and links hold the index of an entry plus 1, or 0 at the end of a chain. Chains start at the
	// newest entry.
	buckets []uint32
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
	for len(entries) > 0 {
		if m.count%chunkEntries == 0 {
			m.chunks = append(m.chunks, chunkPool.Get().(*memtableChunk))
		}
		count := copy(m.chunks[len(m.chunks)-1].entries[m.count%chunkEntries:], entries)
		entries, m.count = entries[count:], m.count+uint32(count)
	}
	if int(m.count) > len(m.buckets) {
		m.buckets, linkedCount = make([]uint32, max(2*m.count, minBucketCount)), 0
	}
	for index := linkedCount; index < m.count; index++ {
		bucket := m.getBucket(m.getEntry(index).Key)
		*m.getLink(index), *bucket = *bucket, index+1
	}
}

// appendEntries appends the entries of key with a Number from first to last, oldest first.
func (m *memtable) appendEntries(result []Entry, key, first, last uint64) []Entry {
	if m.count == 0 {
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
	m.chunks, m.count = nil, 0
}
