package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errReplaced does not wrap fs.ErrNotExist, since a store would then repair itself in a directory that is no longer locked.
var errReplaced = errors.New("was deleted, moved or replaced while the process was using it")

// Directory is a locked data directory. As a file system, it fails the writes that a restart would not find, which the
// kernel reports as successful: see journal/host-faults.md.
type Directory struct {
	vfs.FS
	lock *os.File
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// CheckPresent fails if the directory is no longer at its path, or has been emptied.
func (d *Directory) CheckPresent() error {
	ownerPath := filepath.Join(d.lock.Name(), OwnerFile)
	if _, err := os.Stat(ownerPath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data directory %s %w: %s is missing", d.lock.Name(), errReplaced, OwnerFile)
	}
	if opened, err := d.lock.Stat(); err == nil && isReplaced(d.lock.Name(), opened) {
		return fmt.Errorf("data directory %s %w", d.lock.Name(), errReplaced)
	}
	return nil
}

// isReplaced reports whether path names no file, or another one than opened. It leaves other errors to the next write.
func isReplaced(path string, opened fs.FileInfo) bool {
	current, err := os.Stat(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	}
	// os.SameFile does not accept the FileInfo of a vfs.File.
	expected, actual := opened.Sys().(*syscall.Stat_t), current.Sys().(*syscall.Stat_t)
	return expected.Dev != actual.Dev || expected.Ino != actual.Ino
}

// MkdirAll does not create a deleted data directory again, which Open would refuse for its missing OwnerFile.
func (d *Directory) MkdirAll(path string, mode os.FileMode) error {
	if err := d.CheckPresent(); err != nil {
		return err
	}
	return d.FS.MkdirAll(path, mode)
}

// Create implements vfs.FS.
func (d *Directory) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openGuarded(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *Directory) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.openGuarded(path, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (d *Directory) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openGuarded(path, func() (vfs.File, error) { return d.FS.ReuseForWrite(oldPath, path, category) })
}

func (d *Directory) openGuarded(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if err := d.CheckPresent(); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	return guardedFile{file, path}, nil
}

// guardedFile fails each sync after which the file is no longer at its path.
type guardedFile struct {
	vfs.File
	path string
}

func (f guardedFile) Sync() error     { return cmp.Or(f.File.Sync(), f.checkPresent()) }
func (f guardedFile) SyncData() error { return cmp.Or(f.File.SyncData(), f.checkPresent()) }

func (f guardedFile) checkPresent() error {
	if opened, err := f.Stat(); err == nil && isReplaced(f.path, opened) {
		return fmt.Errorf("%s %w", f.path, errReplaced)
	}
	return nil
}
