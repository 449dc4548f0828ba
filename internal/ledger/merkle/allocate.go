package merkle

import (
	"slices"
	"sync"
)

const (
	pageBytes = 4096
	// hugePageBytes is the size of a transparent huge page on x86-64.
	hugePageBytes = 2 << 20
	// growthDivisor gives an array a sixteenth more capacity than it needs, so that new accounts rarely copy it.
	growthDivisor = 16
)

// addressSpaceMutex lets one large array at a time change the address space. Each change waits for the page
// faults in progress, and the runtime, with its heap locked, would wait behind all that are queued.
var addressSpaceMutex sync.Mutex

// AllocateArray returns size zero bytes for random access. It asks for huge pages, because a TLB miss
// in a virtual machine costs more than the cache miss that follows. See journal/state-tree.md.
// The page faults of a large array happen before it returns.
func AllocateArray(size int) []byte {
	capacity := size + size/growthDivisor
	if size < hugePageBytes {
		return make([]byte, size, capacity)
	}
	addressSpaceMutex.Lock()
	array := make([]byte, size, capacity)
	adviseHugePages(array[:capacity])
	addressSpaceMutex.Unlock()
	for step := range slices.Chunk(array, hugePageBytes) {
		runBulkStep(func() { touchPages(step) })
	}
	return array
}

func touchPages(array []byte) {
	for offset := 0; offset < len(array); offset += pageBytes {
		array[offset] = 0
	}
}

// GrowArray extends array with zeros to size bytes.
func GrowArray(array []byte, size int) []byte {
	if size > cap(array) {
		array = append(AllocateArray(size)[:0], array...)
	}
	return append(array, make([]byte, size-len(array))...)
}
