// Package disk has the file operations and checksums that a store's log, snapshots and indexes share.
package disk

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BufferBytes is the buffer size for sequential reads and writes.
	BufferBytes = 128 << 10
	// writebackBytes limits the dirty pages of a file, so that its fsync does not delay the block log's.
	writebackBytes = 2 << 20
)

// ErrCorrupt marks data that is damaged, truncated or missing.
var ErrCorrupt = errors.New("stored data is corrupt")

// ChecksumTable selects CRC-32C, which processors compute in hardware.
var ChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data, starting from seed. Callers derive seed from the file and
// the offset, so that intact data at the wrong location fails verification too.
func ComputeChecksum(seed uint64, data []byte) uint32 {
	return crc32.Update(uint32((seed+1)*0x9e3779b97f4a7c15>>32), ChecksumTable, data)
}

// NewCorruptionError returns an error that wraps ErrCorrupt.
func NewCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// IsResourceError reports whether err is a lack of file descriptors or kernel memory, which says nothing about the files.
func IsResourceError(err error) bool {
	return !errors.Is(err, ErrCorrupt) && (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM))
}

// WrapReadError describes the failed read of data that must exist. It returns nil if err is nil.
func WrapReadError(path string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrNotExist), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, syscall.EIO):
		return NewCorruptionError("read %s: %w", path, err)
	case slices.ContainsFunc(metadataErrors, func(code error) bool { return errors.Is(err, code) }):
		return NewCorruptionError("read %s: %w: %w", path, syscall.EIO, err)
	default:
		return fmt.Errorf("read %s: %w", path, err)
	}
}

// ReadAt fills buffer from the file at path.
func ReadAt(fs vfs.FS, path string, buffer []byte, offset int64) error {
	file, err := fs.Open(path)
	if err != nil {
		return WrapReadError(path, err)
	}
	if len(buffer) > 0 {
		_, err = file.ReadAt(buffer, offset)
	}
	return WrapReadError(path, errors.Join(err, file.Close()))
}

// ReadFrom returns the content of the file at path from offset to its end.
func ReadFrom(fs vfs.FS, path string, offset int64) ([]byte, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, WrapReadError(path, err)
	}
	if info.Size() < offset {
		return nil, NewCorruptionError("%s has %d bytes, expected at least %d", path, info.Size(), offset)
	}
	data := make([]byte, info.Size()-offset)
	return data, ReadAt(fs, path, data, offset)
}

// LimitDirtyPages returns a file that starts writeback as it is written.
func LimitDirtyPages(file vfs.File) vfs.File {
	return steppedFile{vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})}
}

// steppedFile splits large writes, because a syncing file starts writeback only between two calls.
type steppedFile struct{ vfs.File }

func (f steppedFile) Write(data []byte) (total int, _ error) {
	for step := range slices.Chunk(data, BufferBytes) {
		count, err := f.File.Write(step)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// WriteFile creates the file at path with the output of write, and syncs it but not its directory.
// A large slice reaches vfs.File.Write uncopied, which may modify it: vfs.MemFS does under the race detector.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	file = LimitDirtyPages(file)
	writer := bufio.NewWriterSize(file, BufferBytes)
	if err = write(writer); err == nil {
		err = errors.Join(writer.Flush(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

// Rename renames a file or directory within its parent directory, durably.
func Rename(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(newPath))
}

// CreateDirectory creates directory and its parents, durably. It also syncs directories that exist,
// because their creator may have stopped before it did.
func CreateDirectory(fs vfs.FS, directory string) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for path := directory; ; path = fs.PathDir(path) {
		err := SyncDirectory(fs, path)
		isForeign := errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
		if isForeign && path != directory {
			return nil // MkdirAll cannot have created an unreadable or read-only ancestor.
		}
		if err != nil || path == fs.PathDir(path) {
			return err
		}
	}
}
