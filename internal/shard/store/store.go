package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

var (
	// ErrCorrupt means that the store is damaged and must be replaced from a peer.
	ErrCorrupt = disk.ErrCorrupt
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
	LoadGenesis func() (*state.State, error)
	// Location is required once the store has exported or installed a snapshot, or the chain has a cold height.
	Location Location
	// GetOrderingTime, if not nil, returns the time of a recent height or 0. It is called from any goroutine, and must not block.
	GetOrderingTime func(block.Height) block.Timestamp
	// OnError is called on the loop, at most once, when background work finds damage or lacks file descriptors or
	// memory. The owner then closes the store. Any other background error, or any with a nil OnError, goes to Loop.Fail.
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
	// MemtableGrowth is the factor by which a memtable may exceed that size during its first busyFlushInterval. It has a
	// default only if MemtableEntries is zero too.
	MemtableGrowth int
	// SnapshotEntries is the average number of index entries between snapshots. A snapshot follows a flush.
	SnapshotEntries int
	// ChunkBytes is the size of one read of an index in the location.
	ChunkBytes int
	// StateFirstBytes is the size of the history from which a new replica gets the state first. The default grows with the state.
	StateFirstBytes int64
	// ScrubBytesPerSecond limits the reads of the background verification of all files.
	ScrubBytesPerSecond int
	// ScrubInterval is the average time from Open, or from the end of one verification, to the next one.
	ScrubInterval time.Duration
}

const (
	defaultSegmentBytes = 32 << 20
	// defaultMemtableEntries takes about 3.5 MiB on average, so 0.7 GiB for 64 shards with 3 replicas.
	defaultMemtableEntries = 128 << 10
	// A busy store's larger memtables save one level of merges. They hold about busyFlushInterval of its commits.
	defaultMemtableGrowth = 8
	busyFlushInterval     = 3 * time.Second
	// By default a snapshot follows about as many transfers as the shard has accounts. Its cost per transfer
	// is then constant, and the replay in Open is proportional to the size of the state.
	snapshotEntriesPerAccount = 3
	minSnapshotEntries        = 1 << 20
	// smallMergeFlushes is the size of the largest index.SmallMerge in memtables, about 0.2 s of CPU time.
	smallMergeFlushes = 32
	// blockOverheadEntries makes small blocks count, since replay has a fixed cost per block.
	blockOverheadEntries = 32
)

// Store is the block log, the final state and the indexes of one shard replica.
type Store struct {
	*content
	trees [treeCount]*index.Tree
	// ctx is nil unless the Store is a result of WithContext.
	ctx context.Context
}

// content is what a Store shares with the results of its WithContext.
type content struct {
	options  Options
	catalog  *catalog
	log      *blockLog
	jobs     *jobGroup
	scrubber scrubber
	deleter  deleter
	// cold is the manifest's.
	cold atomic.Pointer[coldInfo]
	// legacyRefunds maps a legacyRefundKey to a refundTotal; see refunds.go.
	legacyRefunds sync.Map
	recent        recentOperations

	// mutex guards the fields below. Only the loop changes their values, so it reads them without the mutex.
	mutex sync.RWMutex
	state *state.State
	tip   block.Entry
	saved map[block.Hash]savedBody
	// stateErr is set when a failed Commit has left state undefined.
	stateErr error

	// The fields below belong to the loop.
	tipCommitStart logPosition
	flush          flushProgress
	snapshot       snapshotProgress
	merges         mergeProgress

	// activity is guarded by mutex.
	activity activityLog
}

// Tip returns the newest committed entry, or the zero Entry at genesis.
func (s *Store) Tip() block.Entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tip
}

// IsLogDurable reports whether all bodies and commits are synced. After Close, only a failed write makes it false.
func (s *Store) IsLogDurable() bool { return s.log.open.data == nil && s.log.writing.data == nil }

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
	if o.Tuning.MemtableEntries == 0 {
		o.Tuning.MemtableEntries, o.Tuning.MemtableGrowth = defaultMemtableEntries, cmp.Or(o.Tuning.MemtableGrowth, defaultMemtableGrowth)
	}
	o.Tuning.ScrubBytesPerSecond = cmp.Or(o.Tuning.ScrubBytesPerSecond, defaultNodeScrubRate/o.ShardCount)
	o.Tuning.ScrubInterval = cmp.Or(o.Tuning.ScrubInterval, defaultScrubInterval)
}
