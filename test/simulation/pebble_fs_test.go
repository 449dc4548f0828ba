package simulation

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFS hides the two things that Pebble does on its own goroutines, at times that no seed controls:
// it writes unsynced records to its write-ahead log, and deletes obsolete files. Everything else, every
// sync included, happens while the scheduler waits for it.
type pebbleFS struct {
	vfs.FS
	// stopProcess gets the error of a failed directory sync or log write instead of Pebble, which may
	// panic beyond recovery. That ends a real orderer in the same way, but would end the test too.
	stopProcess func(error)
}

type fatalDirectory struct {
	vfs.File
	stopProcess func(error)
}

// Remove keeps obsolete files, which Pebble never reads again.
func (fs pebbleFS) Remove(name string) error {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		return fs.FS.Remove(name)
	}
	return nil
}

func (fs pebbleFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err == nil {
		directory = fatalDirectory{directory, fs.stopProcess}
	}
	return directory, err
}

func (d fatalDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.stopProcess(err)
	}
	return nil
}

type bufferedFile struct {
	vfs.File
	buffer      []byte
	stopProcess func(error)
}

func (fs pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if !strings.HasSuffix(name, ".log") {
		return file, err
	}
	if err != nil {
		fs.stopProcess(err)
		file, err = vfs.NewMem().Create("discarded", category)
	}
	return &bufferedFile{File: file, stopProcess: fs.stopProcess}, err
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	f.buffer = append(f.buffer, data...)
	return len(data), nil
}

func (f *bufferedFile) Preallocate(_, _ int64) error { return nil }
func (f *bufferedFile) SyncData() error              { return f.Sync() }

func (f *bufferedFile) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

func (f *bufferedFile) Sync() error {
	_, err := f.File.Write(f.buffer)
	f.buffer = f.buffer[:0]
	if err == nil {
		err = f.File.Sync()
	}
	if err != nil {
		f.stopProcess(err)
	}
	return nil
}
