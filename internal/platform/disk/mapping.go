package disk

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Mapping is the content of an immutable file. It holds no file descriptor, and its memory belongs to
// the kernel's page cache. It is unmapped once it is unreachable, so Data must be read inside GuardReads.
type Mapping struct {
	Data []byte
	// isMapped is false if Data is a copy.
	isMapped bool
	path     string
	observer MappedReadObserver
	// monitor, if not nil, measures the reads under the name of directory.
	monitor   *Monitor
	directory string
}

// MappedReadObserver is a simulated file system that learns of the reads that would be page faults on a real one.
type MappedReadObserver interface{ ObserveMappedRead(path string) }

// Slice returns size bytes of Data from offset.
func (m *Mapping) Slice(offset, size int) []byte {
	if m.observer != nil {
		m.observer.ObserveMappedRead(m.path)
	}
	return m.Data[offset : offset+size]
}

// StartRead registers accesses of Data, whose page faults wait for the disk, with the file system's Monitor. One read may
// cover the mappings of one directory, but must wait for nothing else. Defer its end, since a fault may panic.
func (m *Mapping) StartRead() OperationHandle { return m.monitor.startOperation("read", m.directory) }

// MapFile maps the file at path, which must have expectedSize bytes. A file of an in-memory file system
// is copied instead.
func MapFile(fs vfs.FS, path string, expectedSize int64) (_ *Mapping, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, WrapReadError(path, err)
	}
	defer func() { err = WrapReadError(path, errors.Join(err, file.Close())) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != expectedSize {
		return nil, NewCorruptionError("file has %d bytes, expected %d", info.Size(), expectedSize)
	}
	if file.Fd() == vfs.InvalidFd {
		data := make([]byte, expectedSize)
		_, err = file.ReadAt(data, 0)
		observer, _ := fs.(MappedReadObserver)
		return &Mapping{Data: data, path: path, observer: observer}, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(expectedSize), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	mapping := &Mapping{Data: data, isMapped: true, directory: fs.PathDir(path)}
	if monitored, isMonitored := file.(*monitoredFile); isMonitored {
		mapping.monitor = monitored.monitor
	}
	runtime.AddCleanup(mapping, func(data []byte) { _ = unix.Munmap(data) }, data)
	return mapping, nil
}

// DisableReadahead makes a page fault before offset end read that page only.
func (m *Mapping) DisableReadahead(end int) { m.adviseKernel(0, end, unix.MADV_RANDOM) }

// EnableReadahead undoes DisableReadahead.
func (m *Mapping) EnableReadahead() { m.adviseKernel(0, len(m.Data), unix.MADV_NORMAL) }

// Prefetch starts to read the file from offset start into the page cache. It blocks while the device's queue is full.
func (m *Mapping) Prefetch(start int) {
	// Linux truncates each request to the device's readahead size, which is at least BufferBytes by default.
	for start -= start % BufferBytes; start < len(m.Data); start += BufferBytes {
		m.adviseKernel(start, min(start+BufferBytes, len(m.Data)), unix.MADV_WILLNEED)
	}
}

// Load brings a range into memory in a system call. A page fault would instead keep one of the Go scheduler's few
// processors, and any garbage collection, waiting for the disk.
func (m *Mapping) Load(offset, size int) {
	if populateAdvice != 0 && offset >= 0 && offset < len(m.Data) {
		m.adviseKernel(offset-offset%os.Getpagesize(), min(offset+size, len(m.Data)), populateAdvice)
	}
}

// adviseKernel requires a page-aligned start. It ignores a refusal, which costs only speed.
func (m *Mapping) adviseKernel(start, end, advice int) {
	if m.isMapped {
		defer m.StartRead().FinishOperation()
		_ = unix.Madvise(m.Data[start:end], advice)
		runtime.KeepAlive(m)
	}
}

// GuardReads runs read, and keeps the mappings that owner references valid meanwhile. The memory fault
// that an unreadable sector or a truncated file causes becomes an error that wraps ErrCorrupt.
func GuardReads[T any](owner T, read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		runtime.KeepAlive(owner)
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = NewCorruptionError("mapped file is unreadable at address %#x: %w", cause.Addr(), unix.EIO)
		default:
			panic(cause)
		}
	}()
	return read()
}
