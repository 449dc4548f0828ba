package logqueue

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	runtimeWriteTimeoutSeconds = 1
	// maxRuntimeWriteBytes is PIPE_BUF, which a writable pipe takes without blocking.
	maxRuntimeWriteBytes = 4096
)

// overrideWrite replaces the runtime's own write(2), not that of package os. The runtime keeps this hook and its type
// for outside use: see go.dev/issue/67401.
//
//go:linkname overrideWrite runtime.overrideWrite
var overrideWrite func(descriptor uintptr, data unsafe.Pointer, size int32) int32

// isStandardErrorBlocked is set after a timeout, so that the many writes of one trace share it. Threads may race for it,
// which at worst costs another timeout.
var isStandardErrorBlocked bool

// LimitRuntimeWrites makes the Go runtime discard what it prints, such as the trace of a panic, while standard error has
// taken nothing for a second. The runtime prints a trace with all goroutines stopped, so no timer could end that wait.
func LimitRuntimeWrites() { overrideWrite = writeForRuntime }

// writeForRuntime returns the byte count or the negated errno. It runs in signal handlers and without a goroutine, so it and
// its callees must not allocate, grow the stack or enter the scheduler.
//
//go:nosplit
//go:norace
func writeForRuntime(descriptor uintptr, data unsafe.Pointer, size int32) int32 {
	if descriptor != uintptr(unix.Stderr) {
		return writeRaw(descriptor, uintptr(data), size)
	}
	for offset := int32(0); offset < size && waitForStandardError(); {
		count := writeRaw(descriptor, uintptr(data)+uintptr(offset), min(size-offset, maxRuntimeWriteBytes))
		if count <= 0 {
			return count
		}
		offset += count
	}
	return size
}

//go:nosplit
//go:norace
func writeRaw(descriptor, address uintptr, size int32) int32 {
	count, _, errno := syscall.RawSyscall6(syscall.SYS_WRITE, descriptor, address, uintptr(size), 0, 0, 0)
	if errno != 0 {
		return -int32(errno)
	}
	return int32(count)
}

// waitForStandardError reports whether a write should be tried.
//
//go:nosplit
//go:norace
func waitForStandardError() bool {
	request := unix.PollFd{Fd: int32(unix.Stderr), Events: unix.POLLOUT}
	var timeout syscall.Timespec
	if !isStandardErrorBlocked {
		timeout.Sec = runtimeWriteTimeoutSeconds
	}
	for {
		// The kernel leaves the remaining time in timeout.
		readyCount, _, errno := syscall.RawSyscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != syscall.EINTR {
			isStandardErrorBlocked = errno == 0 && readyCount == 0
			return !isStandardErrorBlocked
		}
	}
}
