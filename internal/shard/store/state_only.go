package store

import (
	"cmp"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A state-only store begins as a copy of a peer's snapshot, and has every block after it. The earlier blocks are cold, but
// in spans without objects, so each read that may need them fails with ErrUnavailable. Those have the key ranges of
// the peer's ID tables, so a new time-ordered ID passes the duplicate check, and no older or random one does.
//
// The store never gains that history. Its owner replaces it with a complete one. See journal/state-first-copies.md.

const (
	// defaultStateFirstBytes of history take about 1 s to copy.
	defaultStateFirstBytes = 128 << 20
	// A snapshot is stale after one part in staleSnapshotDivisor of the average interval. A new one then costs less than the replay.
	staleSnapshotDivisor = 8
	// maxSnapshotWait is below the time for which a recipient waits for its first chunk.
	maxSnapshotWait      = 8 * time.Second
	snapshotPollInterval = 50 * time.Millisecond
	// fingerprintMilliseconds is the resolution of the time in a fingerprint.
	fingerprintMilliseconds = 256
)

// CreateStateFirstFileSet is CreateFileSet, but gives a state-only store that ends at the snapshot if the history is long or missing.
// It first replaces a stale snapshot.
func (s *Store) CreateStateFirstFileSet(done func(*FileSet, error)) {
	isStale := s.snapshot.entryCount >= s.getSnapshotInterval()/staleSnapshotDivisor
	if isStale && s.snapshot.phase == snapshotIdle {
		s.forceSnapshot()
	}
	deadline := s.options.Loop.Now().Add(maxSnapshotWait)
	var poll func()
	poll = func() {
		isPending := s.snapshot.phase != snapshotIdle || s.snapshot.threshold == 0 && s.snapshot.entryCount > 0
		switch {
		case s.jobs.isStopped():
		case isPending && s.options.Loop.Now().Before(deadline):
			s.options.Loop.AfterFunc(snapshotPollInterval, poll)
		default:
			s.createFileSet((*FileSet).pinStateFirst, done)
		}
	}
	poll()
}

func (f *FileSet) pinStateFirst() error {
	s := f.store
	return s.catalog.visitManifest(func(current *manifest) error {
		if !current.prefersStateOnlyCopy(s.options.Tuning.StateFirstBytes) {
			f.pinFiles(current, s.listWrittenFiles())
			return nil
		}
		stateOnly, tip, err := current.removeHistory()
		if err != nil {
			return err
		}
		// Otherwise one ID that is dated in the future would make every new ID unavailable until then.
		spans, futureKey := &stateOnly.Cold.Spans[idTree], computeTimeFingerprint(uint64(tip.Timestamp)/1000)
		if *spans, err = s.trees[idTree].SplitMissingSpan((*spans)[0], futureKey, computeTimeFingerprint(fingerprintMilliseconds)); err != nil {
			return err
		}
		f.Tip = tip
		f.pinFiles(&stateOnly, stateOnly.listFiles(0))
		return nil
	})
}

// FlushTip starts to write the memtables, and reports whether the tables cover the tip. Reopen then loads no snapshot.
func (s *Store) FlushTip() (isFlushed bool) {
	if s.flush.indexedNumber == s.tip.Header.Number {
		return true
	}
	s.flush.threshold = 0
	s.maybeStartFlush()
	return false
}

// removeNeedlessHistoryCopy leaves the directory of a HistoryInstaller only beside a state-only store.
func (s *Store) removeNeedlessHistoryCopy() error {
	if s.catalog.current.Cold.getMissingNumber() > 0 {
		return nil
	}
	return removeDirectory(s.options.FS, s.options.Directory+historySuffix)
}

// GetMissingHistoryNumber returns the newest block that a state-only store lacks, and 0 for any other store.
func (s *Store) GetMissingHistoryNumber() block.Number { return s.cold.Load().getMissingNumber() }

// GetMissingHistoryHeight returns the height of block GetMissingHistoryNumber, or 0.
func (s *Store) GetMissingHistoryHeight() block.Height {
	if cold := s.cold.Load(); cold.getMissingNumber() > 0 {
		return cold.Height
	}
	return 0
}

func (c *coldInfo) getMissingNumber() block.Number {
	if spans := c.Spans[historyTree]; len(spans) > 0 && spans[0].IsMissing() {
		return c.Number
	}
	return 0
}

// prefersStateOnlyCopy reports whether a recipient that accepts a state-only copy should get one. The state is then copied twice,
// so the history must be larger than that.
func (m *manifest) prefersStateOnlyCopy(minHistoryBytes int64) bool {
	historyBytes, minHistoryBytes := -m.Snapshot.Size, cmp.Or(minHistoryBytes, max(defaultStateFirstBytes, m.Snapshot.Size))
	for _, file := range m.listFiles(0) {
		historyBytes += file.Size
	}
	return m.Snapshot.Number > 0 && (historyBytes >= minHistoryBytes || m.Cold.getMissingNumber() > 0)
}

// removeHistory returns the manifest of a state-only store with the snapshot of m and an empty log, and that store's tip.
func (m *manifest) removeHistory() (manifest, block.Entry, error) {
	entry, err := block.DecodeEntry(m.Snapshot.Entry)
	if err != nil {
		return manifest{}, entry, err
	}
	number, height := uint64(entry.Header.Number), uint64(entry.Height)
	result := manifest{
		Version: formatVersion, ChainID: m.ChainID, Shard: m.Shard, Snapshot: m.Snapshot, IndexedNumber: m.Snapshot.Number,
		ActiveSegment: m.ActiveSegment, ReplayFrom: newLogPosition(m.ActiveSegment, 0),
		Cold: coldInfo{Number: m.Snapshot.Number, Height: entry.Height, IDKeyLimit: math.MaxUint64},
	}
	for tree := range result.Cold.Spans {
		result.Cold.Spans[tree] = []index.Span{index.NewMissingSpan(number, height, m.Tables[tree], m.Cold.Spans[tree])}
	}
	result.Snapshot.IndexedEntries = result.countIndexedEntries()
	return result, entry, nil
}
