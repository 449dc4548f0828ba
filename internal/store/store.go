// Package store holds the final state of one shard replica. The append-only block log is the source of
// truth. The indexes and the state snapshot derive from it and never run ahead of it:
//
//	snapshot number <= indexed number <= newest durable commit <= tip
//
// Methods that change the store, HasBody and ListSavedBodies must be called on its loop and never wait for
// the disk. The other methods are safe from any goroutine. docs/storage.md describes the files.
package store

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/store/index"
)

var (
	// ErrCorrupt means that the store is damaged and must be replaced from a peer.
	ErrCorrupt = disk.ErrCorrupt
	// ErrArchived means that the answer is in a block that DropBodies has removed.
	ErrArchived = errors.New("the block was moved to the archive")
	// ErrNotFound means that the store does not have the block yet.
	ErrNotFound = errors.New("block not found")
)

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	Loop       eventloop.Loop
	ChainID    block.Hash
	Shard      block.ShardID
	ShardCount int
	// LoadGenesis returns a new copy of the genesis state. It is called off the loop, until the first
	// snapshot exists.
	LoadGenesis func() (*ledger.State, error)
	// OnError is called on the loop, at most once, when background work finds damage. The owner then closes
	// the store. Any other background error, or damage with a nil OnError, goes to Loop.Fail.
	OnError func(error)
	Logger  *slog.Logger
	Tuning  Tuning
}

// Tuning holds size thresholds and rates. A zero field selects its default.
type Tuning struct {
	// SegmentBytes is the size from which the log starts a new file.
	SegmentBytes int
	// MemtableEntries is the average number of index entries between flushes. A transfer adds about 3,
	// and a block counts as blockOverheadEntries more.
	MemtableEntries int
	// SnapshotEntries is the average number of index entries between snapshots. A snapshot follows a flush.
	SnapshotEntries int
	// ScrubBytesPerSecond limits the reads of the background verification of all files.
	ScrubBytesPerSecond int
	// ScrubInterval is the average time from Open, or from the end of one verification, to the next one.
	ScrubInterval time.Duration
}

const (
	defaultSegmentBytes = 32 << 20
	// defaultMemtableEntries takes about 3.5 MiB on average, so 0.7 GiB for 64 shards with 3 replicas.
	defaultMemtableEntries = 128 << 10
	// By default a snapshot follows about as many transfers as the shard has accounts. Its cost per transfer
	// is then constant, and the replay in Open is proportional to the size of the state.
	snapshotEntriesPerAccount = 3
	minSnapshotEntries        = 1 << 20
	// blockOverheadEntries makes small blocks count, since replay has a fixed cost per block.
	blockOverheadEntries = 32
)

// Store is the block log, the final state and the indexes of one shard replica.
type Store struct {
	options  Options
	catalog  *catalog
	log      *blockLog
	trees    [treeCount]*index.Tree
	jobs     *jobGroup
	scrubber scrubber

	// mutex guards the fields below. Only the loop writes them, so it reads them without the mutex.
	mutex sync.RWMutex
	state *ledger.State
	tip   block.Entry
	saved map[block.Hash]savedBody
	// stateErr is set when a failed Commit has left state undefined.
	stateErr error

	// The fields below belong to the loop.
	tipCommitStart                          location
	indexedNumber                           block.Number
	unlistedSnapshot                        *snapshotInfo // written, and waiting for a flush
	archivedHeight                          block.Height
	unflushedEntries, flushThreshold        int
	entriesSinceSnapshot, snapshotThreshold int
	isFlushing, isMerging, isSnapshotting   bool
}

// Tip returns the newest committed entry, or the zero Entry at genesis.
func (s *Store) Tip() block.Entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tip
}

// Close makes all commits durable, stops background work and then calls done on the loop. Nothing changes
// the directory after that.
func (s *Store) Close(done func()) {
	s.log.sync(func() {})
	s.scrubber.cancelTimer()
	s.jobs.stop(func() {
		s.options.Loop.Go(func() { s.log.replaceFile(nil, 0) }, done)
	})
}

func (o *Options) setDefaults() {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.Tuning.SegmentBytes = cmp.Or(o.Tuning.SegmentBytes, defaultSegmentBytes)
	o.Tuning.MemtableEntries = cmp.Or(o.Tuning.MemtableEntries, defaultMemtableEntries)
	o.Tuning.ScrubBytesPerSecond = cmp.Or(o.Tuning.ScrubBytesPerSecond, defaultNodeScrubRate/o.ShardCount)
	o.Tuning.ScrubInterval = cmp.Or(o.Tuning.ScrubInterval, defaultScrubInterval)
}
