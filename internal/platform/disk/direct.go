package disk

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directAlignment is a multiple of the sector size, to which direct I/O must align offsets, sizes and buffers.
const directAlignment = 4096

// RangeReader returns size bytes at offset of one file.
type RangeReader func(offset int64, size int) ([]byte, error)

// NewCachedReader reads the file at path through the page cache.
func NewCachedReader(fs vfs.FS, path string) RangeReader {
	return func(offset int64, size int) ([]byte, error) {
		data := make([]byte, size)
		return data, ReadAt(fs, path, data, offset)
	}
}

// NewDirectReader reads the file at path from the device, where the file system has direct I/O. It then
// evicts nothing from the page cache, and an intact cached page cannot hide a damaged sector.
func NewDirectReader(fs vfs.FS, path string) RangeReader {
	return func(offset int64, size int) ([]byte, error) {
		file, err := fs.Open(path)
		if err != nil {
			return nil, WrapReadError(path, err)
		}
		if file.Fd() != vfs.InvalidFd {
			enableDirectIO(file.Fd())
		}
		prefixBytes := int(offset % directAlignment)
		buffer := allocateAligned((prefixBytes + size + directAlignment - 1) &^ (directAlignment - 1))
		count, err := file.ReadAt(buffer, offset-int64(prefixBytes))
		if count >= prefixBytes+size {
			err = nil // The aligned range may pass the end of the file.
		}
		return buffer[prefixBytes:][:size], WrapReadError(path, errors.Join(err, file.Close()))
	}
}

func allocateAligned(size int) []byte {
	buffer := make([]byte, size+directAlignment)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:][:size]
}
