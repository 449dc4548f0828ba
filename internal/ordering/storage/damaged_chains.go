package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrChainCorrupt accompanies an ErrCorrupt that concerns only the chain database.
var ErrChainCorrupt = errors.New("the chain database is damaged")

// listDamagedChains returns the paths with consecutive numbers from 1. Any other, such as one with a date, is an operator's.
func listDamagedChains(fs vfs.FS, directory string) (paths []string, _ error) {
	names, err := fs.List(directory)
	for slices.Contains(names, formatDamagedChainName(len(paths))) {
		paths = append(paths, fs.PathJoin(directory, formatDamagedChainName(len(paths))))
	}
	return paths, err
}

func formatDamagedChainName(index int) string { return fmt.Sprint("damaged-chain-", index+1) }

func pathExists(fs vfs.FS, path string) bool {
	_, err := fs.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// QuarantineChain moves the chain database of closed data aside, and keeps the log. Its readable records remain
// available to the peers until FinishRepair, since their own copies may be damaged elsewhere.
func QuarantineChain(fs vfs.FS, directory string) error {
	paths, err := listDamagedChains(fs, directory)
	if err != nil {
		return err
	}
	current, target := fs.PathJoin(directory, currentDirectory), fs.PathJoin(directory, formatDamagedChainName(len(paths)))
	return errors.Join(disk.Rename(fs, fs.PathJoin(current, chainDirectory), target), disk.SyncDirectory(fs, current))
}

// damagedChains reads the databases that QuarantineChain has moved aside.
type damagedChains struct {
	options Options
	mutex   sync.Mutex
	paths   []string
	opened  map[string]*database
}

func findDamagedChains(options Options) (*damagedChains, error) {
	options.DisableBackgroundWork, options.isReadOnly = true, true
	paths, err := listDamagedChains(options.FS, options.Directory)
	return &damagedChains{options: options, paths: paths, opened: map[string]*database{}}, err
}

// readRecords answers a query by height with the records before the first unreadable one. Errors are expected here.
func (d *damagedChains) readRecords(query *wire.ChainQuery) []*wire.ChainRecord {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	scan := &chainScan{query: query, reply: new(wire.ChainReply), next: max(query.GetFrom(), 1)}
	for _, path := range d.paths {
		if d.opened[path] == nil {
			opened, err := openDatabase(d.options, path, chainMemtableBytes, chainLevel0Threshold)
			if err != nil {
				continue
			}
			d.opened[path] = opened
		}
		_ = d.opened[path].readSnapshot(func(r *reader) {
			scan.reader = r
			scan.scanHeights()
		})
		if len(scan.reply.GetRecords()) > 0 {
			break
		}
	}
	return scan.reply.GetRecords()
}

// close ends all reading, and returns the paths.
func (d *damagedChains) close() (paths []string) {
	for _, opened := range d.opened {
		_ = opened.close() // It was only read.
	}
	paths, d.paths, d.opened = d.paths, nil, nil
	return paths
}

// IsRepairing reports whether Open found data that was moved aside, and that FinishRepair has not released.
func (s *Storage) IsRepairing() bool { return s.isRepairing }

// FinishRepair deletes the damaged chains, and lets the next Quarantine replace the subdirectory "damaged". The
// orderer must have a state and a complete, durable chain.
func (s *Storage) FinishRepair() error {
	damaged := s.Chain.damaged
	damaged.mutex.Lock()
	defer damaged.mutex.Unlock()
	if damaged.opened == nil {
		return errClosed
	}
	fs, directory := damaged.options.FS, damaged.options.Directory
	err := fs.RemoveAll(fs.PathJoin(directory, repairMarkerFile))
	// This order keeps the numbers consecutive if the removal is interrupted.
	for _, path := range slices.Backward(damaged.close()) {
		if removalErr := disk.RemoveDirectory(fs, path, entryNamePattern); removalErr != nil {
			return errors.Join(err, removalErr)
		}
	}
	return err
}
