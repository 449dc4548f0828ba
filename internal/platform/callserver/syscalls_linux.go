//go:build !race

package callserver

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets do not block, so these functions skip the scheduler's bookkeeping, which wakes its monitor thread. They also skip the file layer.

func receiveBytes(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func sendBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(number uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
