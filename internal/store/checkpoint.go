package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store/disk"
)

// Checkpoint is a consistent set of a store's files, which stay on disk until Release. A copy of them
// opens at Tip or at a later block.
type Checkpoint struct {
	Tip   block.Entry
	Files []File

	store      *Store
	manifest   manifest
	isReleased atomic.Bool
}

// CreateCheckpoint calls done on the loop with a checkpoint of every block committed so far. If the store
// closes first, done may not be called.
func (s *Store) CreateCheckpoint(done func(*Checkpoint, error)) {
	checkpoint := &Checkpoint{Tip: s.tip, store: s}
	s.log.sync(func() {
		if !s.jobs.isStopped() {
			s.jobs.run(checkpoint.pinFiles, func() { done(checkpoint, nil) })
		}
	})
}

func (c *Checkpoint) pinFiles() error {
	catalog := c.store.catalog
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	catalog.pinCount++
	c.manifest = catalog.current
	c.Files = append(c.store.listWrittenFiles(), File{Name: manifestName, Size: int64(len(c.manifest.encode()))})
	return catalog.writeErr
}

// ReadAt reads from one of Files, like io.ReaderAt. It blocks. A read at offset 0 first verifies the whole
// file, so that the source of a copy learns of its own damage.
func (c *Checkpoint) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	if name == manifestName {
		return bytes.NewReader(c.manifest.encode()).ReadAt(buffer, offset)
	}
	position := slices.IndexFunc(c.Files, func(file File) bool { return file.Name == name })
	if position < 0 || offset < 0 || offset > c.Files[position].Size {
		return 0, fmt.Errorf("the checkpoint has no file %q with offset %d", name, offset)
	}
	file, catalog := c.Files[position], c.store.catalog
	if offset == 0 {
		if err := verifyFile(catalog.fs, catalog.directory, &c.manifest, file); err != nil {
			return 0, err
		}
	}
	count := int(min(int64(len(buffer)), file.Size-offset))
	if err := disk.ReadAt(catalog.fs, catalog.getPath(name), buffer[:count], offset); err != nil {
		return 0, err
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// Release lets the store delete the checkpoint's files. It is safe from any goroutine and does not block.
func (c *Checkpoint) Release() {
	if c.isReleased.Swap(true) {
		return
	}
	c.store.options.Loop.Post(func() {
		if !c.store.jobs.isStopped() {
			c.store.jobs.run(c.unpinFiles, func() {})
		}
	})
}

func (c *Checkpoint) unpinFiles() error {
	catalog := c.store.catalog
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	catalog.pinCount--
	return catalog.removeObsoleteFiles()
}

// listWrittenFiles returns all files but the manifest, with the active segment up to its last completed
// batch. It requires the catalog's mutex.
func (s *Store) listWrittenFiles() []File {
	var activeSize int64
	if end := location(s.log.writtenEnd.Load()); end.getSegment() == s.catalog.current.ActiveSegment {
		activeSize = end.getOffset()
	}
	return s.catalog.current.listFiles(activeSize)
}
