package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

const (
	// ReserveBytes is the free space below which a node must refuse new operations. It covers the blocks in flight, and the
	// flushes and snapshots in progress.
	ReserveBytes = 1 << 30
	// backgroundReserveBytes is the free space that merges and copies leave, so they never cause a refusal.
	backgroundReserveBytes = ReserveBytes + ReserveBytes/2
	// spaceCheckPages is the input between two measurements of the free space, about 8 MB.
	spaceCheckPages = 4096
)

var errDiskLow = errors.New("the disk has too little free space")

// CheckSpace fails if background work that writes size bytes in directory would endanger the reserve. A file system that
// does not report its free space passes.
func CheckSpace(fs vfs.FS, directory string, size int64) error {
	usage, err := fs.GetDiskUsage(directory)
	if required := uint64(size) + backgroundReserveBytes; err == nil && usage.AvailBytes < required {
		return fmt.Errorf("%w: %d bytes, and %d are required", errDiskLow, usage.AvailBytes, required)
	}
	return nil
}

// spaceGuard ends a merge that other writers have left without space. See journal/disk-reserve.md.
type spaceGuard struct {
	options   *Options
	pace      index.Pace
	pageCount int
}

func (g *spaceGuard) checkPage() error {
	g.pageCount++
	if g.pageCount%spaceCheckPages == 1 {
		if err := CheckSpace(g.options.FS, g.options.Directory, 0); err != nil {
			return err
		}
	}
	return g.pace()
}
