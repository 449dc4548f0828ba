package merkle

const (
	// hugePageBytes is the size of a transparent huge page on x86-64.
	hugePageBytes = 2 << 20
	// growthDivisor gives an array a sixteenth more capacity than it needs, so that new accounts rarely copy it.
	growthDivisor = 16
)

// AllocateArray returns size zero bytes for random access. It asks for huge pages, because a TLB miss
// in a virtual machine costs more than the cache miss that follows. See journal/state-tree.md.
func AllocateArray(size int) []byte {
	array := make([]byte, size, size+size/growthDivisor)
	if size >= hugePageBytes {
		adviseHugePages(array[:cap(array)])
	}
	return array
}

// GrowArray extends array with zeros to size bytes.
func GrowArray(array []byte, size int) []byte {
	if size > cap(array) {
		array = append(AllocateArray(size)[:0], array...)
	}
	return append(array, make([]byte, size-len(array))...)
}
