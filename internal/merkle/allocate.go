package merkle

// hugePageBytes is the size of a transparent huge page on x86-64.
const hugePageBytes = 2 << 20

// AllocateArray returns size zero bytes for random access. It asks for huge pages, because a TLB miss
// in a virtual machine costs more than the cache miss that follows. See journal/state-tree.md.
func AllocateArray(size int) []byte {
	array := make([]byte, size)
	if size >= hugePageBytes {
		adviseHugePages(array)
	}
	return array
}
