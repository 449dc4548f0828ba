//go:build !linux || race

package callserver

import "syscall"

// The functions of package syscall tell the race detector that a read follows the peer's write.

func receiveBytes(descriptor int, buffer []byte) (int, error) {
	return syscall.Read(descriptor, buffer)
}

func sendBytes(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }
