package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

const firstSegmentID = 1

// Open opens or creates a store. It blocks for a time that depends on the size of the state, but not on
// the length of the history. When it returns, the state and the indexes cover every block up to Tip, and
// all that the store reports is durable.
func Open(options Options) (*Store, error) { return Reopen(options, nil) }

// Reopen is Open for the files of closed, which may have moved, and takes over its state if the tables cover that. closed may be nil.
func Reopen(options Options, closed *Store) (*Store, error) {
	options.setDefaults()
	s := &Store{content: &content{options: options, saved: map[block.Hash]savedBody{}}}
	if closed != nil {
		s.state, s.tip = closed.state, closed.tip
	}
	s.jobs = newJobGroup(&s.options)
	s.catalog = &catalog{fs: options.FS, directory: options.Directory}
	s.log = newBlockLog(s.catalog, s.jobs)
	for _, step := range []func() error{s.loadManifest, s.removeNeedlessHistoryCopy, s.openTrees, s.loadIndexedState, s.replayLog} {
		if err := step(); err != nil {
			s.log.replaceFile(nil, 0)
			return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
		}
	}
	s.flush.threshold, s.snapshot.threshold = s.drawFlushThreshold(), s.drawSnapshotThreshold()
	s.scrubber = scrubber{store: s, cancelTimer: func() {}}
	s.deleter.store = s
	options.Loop.Post(s.scrubber.scheduleStep)
	options.Loop.Post(s.prefetchFilters)
	return s, nil
}

// prefetchFilters spares the first duplicate checks after a reboot from reading the disk on the loop.
func (s *Store) prefetchFilters() {
	if !s.jobs.isStopped() {
		s.jobs.runInSlot(largeJobSlots, func(*jobSlot) error { return s.trees[idTree].PrefetchFilters(s.jobs.ctx) }, func() {})
	}
}

// loadManifest reads or creates the manifest, and removes the store's files that it does not list.
func (s *Store) loadManifest() error {
	fs, directory := s.options.FS, s.options.Directory
	if err := completeInstallation(fs, directory); err != nil {
		return err
	}
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return err
	}
	names, err := fs.List(directory)
	if err != nil {
		return disk.WrapReadError(directory, err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !fileNamePattern.MatchString(name) })
	slices.Sort(names)
	empty := newEmptyManifest(&s.options)
	s.catalog.seed = empty.getSeed()
	if !slices.Contains(names, manifestName) {
		return s.createManifest(empty, names)
	}
	current, err := readManifest(fs, directory)
	if err != nil {
		return err
	}
	if current.ChainID != empty.ChainID || current.Shard != empty.Shard {
		return fmt.Errorf("the directory holds shard %d of chain %s, expected shard %d of chain %s",
			current.Shard, current.ChainID, empty.Shard, empty.ChainID)
	}
	isListed := current.getNameSet()
	s.catalog.current = current
	s.catalog.obsolete = slices.DeleteFunc(names, func(name string) bool { return isListed[name] })
	return s.catalog.removeObsoleteFiles()
}

// createManifest starts an empty store. names may hold only what an interrupted call left behind.
func (s *Store) createManifest(empty manifest, names []string) error {
	for _, name := range names {
		info, err := s.options.FS.Stat(s.catalog.getPath(name))
		if err != nil {
			return disk.WrapReadError(s.catalog.getPath(name), err)
		}
		if info.Size() > 0 && name != temporaryManifestName {
			return disk.NewCorruptionError("the directory has %s but no %s", name, manifestName)
		}
	}
	if err := s.log.openSegment(firstSegmentID); err != nil {
		return err
	}
	s.catalog.current = empty
	return s.catalog.updateManifest(func(*manifest) {})
}

func (s *Store) openTrees() (err error) {
	cold := s.catalog.current.Cold
	s.cold.Store(&cold)
	for tree := range s.trees {
		if s.trees[tree], err = index.Open(s.options.getTreeOptions(tree, s.catalog.seed), s.catalog.current.Tables[tree], cold.getTreePart(tree)); err != nil {
			return err
		}
	}
	return nil
}

func (o *Options) getTreeOptions(tree int, seed uint64) index.Options {
	return index.Options{
		BitmapKeyLimit: [treeCount]uint64{historyTree: firstExtensionKey}[tree],
		FS:             o.FS, Directory: o.Directory, Name: treeNames[tree], Seed: seed, HasFilter: tree == idTree,
		MemtableEntries: o.Tuning.MemtableEntries / treeCount, SmallMergeEntries: o.Tuning.MemtableEntries * smallMergeFlushes,
		Objects: o.Location, ObjectPrefix: o.getObjectPrefix(), GetBucket: bucketFunctions[tree], ChunkBytes: o.Tuning.ChunkBytes,
	}
}

// loadIndexedState sets the state and the tip to those of the last block that the tables cover.
func (s *Store) loadIndexedState() (err error) {
	current := &s.catalog.current
	s.log.firstSegment.Store(current.getFirstSegment())
	if snapshot := &current.Snapshot; snapshot.Number != 0 && snapshot.Entry == nil {
		entry, _, err := s.readEntry(snapshot.Number)
		if err != nil {
			return err
		}
		snapshot.Entry = entry.AppendEncoding(nil)
	}
	if s.state == nil || s.tip.Header.Number != current.IndexedNumber {
		s.state, s.tip, err = s.rebuildState(current.Snapshot, current.IndexedNumber)
	}
	s.flush.indexedNumber = current.IndexedNumber
	s.snapshot.entryCount = current.countIndexedEntries() - current.Snapshot.IndexedEntries
	return err
}

// replayLog restores the saved bodies, repeats the commits that the tables do not cover, and makes the log
// ready for appends.
func (s *Store) replayLog() error {
	current := s.catalog.current
	start := current.ReplayFrom
	s.log.open.maxNumber = current.IndexedNumber
	for _, segment := range current.SealedSegments {
		if segment.ID != start.getSegment() {
			continue
		}
		data := make([]byte, segment.Size-start.getOffset())
		if err := s.log.readAt(data, start); err != nil {
			return err
		}
		if _, err := scanRecords(data, s.catalog.seed, start, false, s.replayRecord); err != nil {
			return err
		}
		start = newLogPosition(segment.ID+1, 0)
	}
	return s.replayActiveSegment(start)
}

// replayActiveSegment replays from start and seals the segment at its last valid record. Appending after a
// torn write instead could make stale records that follow it valid again.
func (s *Store) replayActiveSegment(start logPosition) error {
	segment, path := start.getSegment(), s.log.getPath(start.getSegment())
	data, err := disk.ReadFrom(s.options.FS, path, start.getOffset())
	if err != nil {
		return err
	}
	if start.getOffset() == 0 && len(data) == 0 {
		s.log.open.start = start
		return s.log.openSegment(segment)
	}
	syncedEnd := start
	validSize, err := scanRecords(data, s.catalog.seed, start, true, func(at logPosition, kind recordKind, payload []byte) error {
		if kind == kindSyncMarker {
			syncedEnd = at
		}
		return s.replayRecord(at, kind, payload)
	})
	if err != nil {
		return err
	}
	if validSize < len(data) {
		s.options.Logger.Warn("ignored a torn write at the end of the block log", "path", path, "bytes", len(data)-validSize)
	}
	// The records after the last marker may be in the page cache only. They are written again, because the
	// kernel marks pages clean when their fsync fails.
	file, err := s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data[syncedEnd-start:validSize], syncedEnd.getOffset())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	s.log.open.start = newLogPosition(segment+1, 0)
	return s.log.sealSegment(segmentInfo{ID: segment, Size: start.add(validSize).getOffset(), MaxNumber: s.log.open.maxNumber})
}

func (s *Store) replayRecord(start logPosition, kind recordKind, payload []byte) error {
	switch {
	case kind == kindSyncMarker:
		return nil
	case kind == kindBody && len(payload) > hashBytes:
		body, err := block.PeekBody(payload[hashBytes:])
		if err == nil && body.Number > s.tip.Header.Number {
			s.saved[block.Hash(payload)] = savedBody{epoch: body.Epoch, number: body.Number, start: start, size: len(payload) - hashBytes}
			s.log.open.maxNumber = max(s.log.open.maxNumber, body.Number)
		}
		return err
	case kind == kindCommit:
		entry, err := block.DecodeEntry(payload)
		if err != nil || entry.Header.Number <= s.tip.Header.Number {
			return err
		}
		err = s.applyBlock(&entry, nil, nil, func() logPosition { return start })
		if err != nil && !disk.IsResourceError(err) {
			return disk.NewCorruptionError("replay the commit at %v: %w", start, err)
		}
		return err
	default:
		return disk.NewCorruptionError("log record at %v has kind %d and %d bytes", start, kind, len(payload))
	}
}
