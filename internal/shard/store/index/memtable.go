package index

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

const (
	// maxLoadFactor is the average chain length above which a memtable is rehashed, which blocks its caller.
	maxLoadFactor    = 2
	chunkEntries     = 2048
	linkBatchEntries = 32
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

func (m *memtable) getBucketIndex(key uint64) uint32 {
	index, _ := bits.Mul64(key*hashMultiplier, uint64(len(m.buckets)))
	return uint32(index)
}

func (m *memtable) addEntries(entries []Entry) {
	if count := int(m.count) + len(entries); count > maxLoadFactor*len(m.buckets) {
		m.buckets = make([]uint32, count)
		for index, chunk := range m.listChunks() {
			m.linkEntries(uint32(index*chunkEntries), chunk)
		}
	}
	for index := range entries {
		m.keyRanges.add(entries[index].Key)
	}
	for len(entries) > 0 {
		if m.count%chunkEntries == 0 {
			m.chunks = append(m.chunks, chunkPool.Get().(*memtableChunk))
		}
		count := copy(m.chunks[len(m.chunks)-1].entries[m.count%chunkEntries:], entries)
		m.linkEntries(m.count, entries[:count])
		entries, m.count = entries[count:], m.count+uint32(count)
	}
}

// linkEntries adds entries, which one chunk has from index first on, to their chains. It prefetches each batch's buckets while
// it links the previous batch.
func (m *memtable) linkEntries(first uint32, entries []Entry) {
	var buffer [chunkEntries]uint32
	buckets, links := buffer[:len(entries)], m.chunks[first/chunkEntries].links[first%chunkEntries:]
	for offset := range entries {
		buckets[offset] = m.getBucketIndex(entries[offset].Key)
	}
	for offset, bucket := range buckets {
		if offset%linkBatchEntries == 0 {
			prefetch.Items(m.buckets, buckets[min(offset+linkBatchEntries, len(buckets)):min(offset+2*linkBatchEntries, len(buckets))])
		}
		links[offset], m.buckets[bucket] = m.buckets[bucket], first+uint32(offset)+1
	}
}

// appendEntries appends the entries of key with a Number from first to last, oldest first.
func (m *memtable) appendEntries(result []Entry, key, first, last uint64) []Entry {
	if !m.keyRanges.contains(key) {
		return result
	}
	start := len(result)
	for link := m.buckets[m.getBucketIndex(key)]; link != 0; link = *m.getLink(link - 1) {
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

// listChunks returns the entries in insertion order, without a copy.
func (m *memtable) listChunks() (chunks [][]Entry) {
	for index, chunk := range m.chunks {
		chunks = append(chunks, chunk.entries[:min(chunkEntries, int(m.count)-index*chunkEntries)])
	}
	return chunks
}

// removeEntries empties the memtable. It keeps the buckets and releases the chunks.
func (m *memtable) removeEntries() {
	for _, chunk := range m.chunks {
		chunkPool.Put(chunk)
	}
	clear(m.buckets)
	m.chunks, m.count, m.keyRanges = nil, 0, emptyKeyRanges
}
