package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// FileSet is a consistent set of a store's files, which stay on disk until Release. A copy of them
// opens at Tip or at a later block.
type FileSet struct {
	Tip block.Entry
	// Files starts with the manifest.
	Files []File

	store      *Store
	manifest   manifest
	isReleased atomic.Bool
	// verifyNext belongs to the file that ReadAt last started, or is nil once that is verified.
	verifyNext fileVerifier
}

// CreateFileSet calls done on the loop with a file set of every block committed so far. If the store
// closes first, done may not be called.
func (s *Store) CreateFileSet(done func(*FileSet, error)) {
	s.createFileSet(func(fileSet *FileSet) error {
		return s.catalog.visitManifest(func(current *manifest) error {
			fileSet.pinFiles(current, s.listWrittenFiles())
			return nil
		})
	}, done)
}

// createFileSet runs pin off the loop, once the log is durable.
func (s *Store) createFileSet(pin func(*FileSet) error, done func(*FileSet, error)) {
	fileSet := &FileSet{Tip: s.tip, store: s}
	s.log.sync(func() {
		if !s.jobs.isStopped() {
			s.jobs.run(func() error { return pin(fileSet) }, func() { done(fileSet, nil) })
		}
	})
}

// pinFiles requires the catalog's mutex. files are those of listed.
func (f *FileSet) pinFiles(listed *manifest, files []File) {
	f.manifest, f.Files = *listed, append([]File{{Name: manifestName, Size: int64(len(listed.encode()))}}, files...)
	f.store.catalog.fileSets = append(f.store.catalog.fileSets, f)
}

// findFile returns the index of name in Files, or -1.
func (f *FileSet) findFile(name string) int {
	return slices.IndexFunc(f.Files, func(file File) bool { return file.Name == name })
}

// ReadAt reads from one of Files, like io.ReaderAt. It blocks, and calls must not overlap. Reading a file in order also
// verifies it, so that the source of a copy learns of its own damage before it sends the file's end.
func (f *FileSet) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	if name == manifestName {
		return bytes.NewReader(f.manifest.encode()).ReadAt(buffer, offset)
	}
	position := f.findFile(name)
	if position < 0 || offset < 0 || offset > f.Files[position].Size {
		return 0, fmt.Errorf("the file set has no file %q with offset %d", name, offset)
	}
	file, catalog := f.Files[position], f.store.catalog
	count := int(min(int64(len(buffer)), file.Size-offset))
	if err := f.verifyRange(file, offset, count); err != nil {
		return 0, err
	}
	if err := disk.ReadAt(catalog.fs, catalog.getPath(name), buffer[:count], offset); err != nil {
		return 0, err
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *FileSet) verifyRange(file File, offset int64, size int) (err error) {
	if catalog := f.store.catalog; offset == 0 {
		if f.verifyNext, err = newFileVerifier(disk.NewCachedReader(catalog.fs, catalog.getPath(file.Name)), &f.manifest, file); err != nil {
			return err
		}
	}
	verifyNext, isDone := f.verifyNext, true
	switch {
	case verifyNext == nil:
	case offset+int64(size) == file.Size:
		err = verifyNext.verifyAll(verificationStepBytes)
	default:
		isDone, err = verifyNext(max(size, verificationStepBytes))
	}
	if isDone || err != nil {
		f.verifyNext = nil
	}
	return err
}

// Release lets the store delete the file set's files. It is safe from any goroutine and does not block.
func (f *FileSet) Release() {
	if f.isReleased.Swap(true) {
		return
	}
	f.store.options.Loop.Post(func() {
		if !f.store.jobs.isStopped() {
			f.store.jobs.run(f.unpinFiles, func() {})
		}
	})
}

func (f *FileSet) unpinFiles() error {
	catalog := f.store.catalog
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	catalog.fileSets = slices.DeleteFunc(catalog.fileSets, func(other *FileSet) bool { return other == f })
	return catalog.removeObsoleteFiles()
}

// listWrittenFiles returns all files but the manifest, with the active segment up to its last completed
// batch. It requires the catalog's mutex.
func (s *Store) listWrittenFiles() []File {
	var activeSize int64
	if end := logPosition(s.log.writtenEnd.Load()); end.getSegment() == s.catalog.current.ActiveSegment {
		activeSize = end.getOffset()
	}
	return s.catalog.current.listFiles(activeSize)
}
