package merkle

import "golang.org/x/sys/unix"

// adviseHugePages ignores a refusal, which costs only speed. Go aligns large allocations to pages.
func adviseHugePages(array []byte) { _ = unix.Madvise(array, unix.MADV_HUGEPAGE) }
