package disk

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ProbeInterval is the time between two calls of Probe.Run.
	ProbeInterval = time.Second
	// probeFileName starts with a dot, so a data directory that has only this file after a crash counts as empty.
	probeFileName = ".disk-probe"
)

// Probe gives a Monitor operations to measure while the process is idle, or reads only from the page cache.
// It is not safe for concurrent use.
type Probe struct {
	fs   vfs.FS
	path string
	// file has no directory entry. It is nil until it could be created.
	file   vfs.File
	buffer []byte
}

// NewProbe returns a probe of the disk of directory. Its file has left the directory when it returns.
func NewProbe(fs vfs.FS, directory string) *Probe {
	probe := &Probe{fs: fs, path: fs.PathJoin(directory, probeFileName), buffer: allocateAligned(directAlignment)}
	_ = probe.ensureFile() // A full disk must not prevent the start, and Run tries again.
	return probe
}

func (p *Probe) ensureFile() error {
	if p.file != nil {
		return nil
	}
	file, err := p.fs.Create(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := p.fs.Remove(p.path); err != nil {
		return errors.Join(err, file.Close())
	}
	if file.Fd() != vfs.InvalidFd {
		enableDirectIO(file.Fd())
	}
	p.file = file
	return nil
}

// Run writes one block, syncs it and reads it back, past the page cache where the file system has direct I/O.
func (p *Probe) Run() error {
	if err := p.ensureFile(); err != nil {
		return err
	}
	if _, err := p.file.WriteAt(p.buffer, 0); err != nil {
		return err
	}
	if err := p.file.SyncData(); err != nil {
		return err
	}
	_, err := p.file.ReadAt(p.buffer, 0)
	return err
}
