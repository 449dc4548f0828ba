package disk

import "golang.org/x/sys/unix"

// enableDirectIO ignores the refusal of a file system without direct I/O, whose reads then use the page cache.
func enableDirectIO(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
}

const populateAdvice = unix.MADV_POPULATE_READ
