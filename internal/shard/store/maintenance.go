package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// flushPhase advances in the order of its values, and then returns to flushIdle.
type flushPhase uint8

const (
	flushIdle flushPhase = iota
	// flushSyncingLog has frozen the memtables, and waits until their commits are durable.
	flushSyncingLog
	flushWritingTables
)

// flushProgress decides when the memtables become tables.
type flushProgress struct {
	phase flushPhase
	// indexedNumber is the last block that the manifest's tables cover, and frozenNumber that of the newest flush, or 0.
	indexedNumber, frozenNumber block.Number
	// entryCount has been added since the last flush started, at startTime. The next one is due from threshold on.
	entryCount, threshold int
	startTime             time.Time
}

// mergeProgress allows one job of each class at a time.
type mergeProgress struct {
	isRunning [index.MergeClassCount]bool
	// needsTrim is set while the index tables may have cold entries to remove.
	needsTrim bool
}

// drawThreshold returns a random value from half to one and a half times average, so that stores with
// equal load do their background work at different times.
func (s *Store) drawThreshold(average int) int {
	return average/2 + int(s.options.Loop.Random()%uint64(average))
}

func (s *Store) drawFlushThreshold() int { return s.drawThreshold(s.options.Tuning.MemtableEntries) }

func (s *Store) drawSnapshotThreshold() int { return s.drawThreshold(s.getSnapshotInterval()) }

// getSnapshotInterval returns the average number of index entries between two snapshots.
func (s *Store) getSnapshotInterval() int {
	defaultEntries := max(minSnapshotEntries, snapshotEntriesPerAccount*int(s.state.ListAssets().CountAccounts()))
	return cmp.Or(s.options.Tuning.SnapshotEntries, defaultEntries)
}

// countIndexedEntries returns the size of all that was ever flushed, in the unit of the Tuning thresholds.
func (m *manifest) countIndexedEntries() int {
	count := m.TrimmedEntries + int(m.IndexedNumber)*blockOverheadEntries
	for _, table := range slices.Concat(m.Tables[:]...) {
		count += table.EntryCount
	}
	return count
}

func (s *Store) isFlushDue() bool {
	if s.flush.entryCount < max(s.flush.threshold, 1) {
		return false
	}
	// The interval varies with the threshold, so that stores with equal load do not flush together.
	tuning := &s.options.Tuning
	return s.flush.entryCount >= tuning.MemtableGrowth*s.flush.threshold ||
		s.options.Loop.Now().Sub(s.flush.startTime) >= busyFlushInterval*time.Duration(s.flush.threshold)/time.Duration(tuning.MemtableEntries)
}

// IsFlushBehind reports whether a flush is running although the next one has enough entries. Commit never waits, so a
// caller that nothing else paces must, or the memtables grow with all that it commits.
func (s *Store) IsFlushBehind() bool {
	return s.flush.phase != flushIdle && s.flush.entryCount >= s.flush.threshold
}

// maybeStartFlush writes the memtables as tables, after the commits that they derive from are durable.
func (s *Store) maybeStartFlush() {
	if s.flush.phase != flushIdle || !s.isFlushDue() || s.jobs.isStopped() {
		return
	}
	// The end of the log would not do for replayFrom: it may follow a sync marker, which is not synced.
	number, entryCount, replayFrom := s.tip.Header.Number, s.flush.entryCount, s.tipCommitStart
	for _, saved := range s.saved {
		replayFrom = min(replayFrom, saved.start)
	}
	s.flush = flushProgress{
		phase: flushSyncingLog, indexedNumber: s.flush.indexedNumber, frozenNumber: number, threshold: s.drawFlushThreshold(), startTime: s.options.Loop.Now(),
	}
	for _, tree := range s.trees {
		tree.FreezeMemtable()
	}
	s.log.sync(func() {
		if s.jobs.isStopped() {
			return
		}
		s.flush.phase = flushWritingTables
		s.jobs.runInSlot(flushSlots, func(slot *jobSlot) error { return s.flushMemtables(slot, number, replayFrom) }, func() {
			s.flush.phase, s.flush.indexedNumber = flushIdle, number
			s.snapshot.entryCount += entryCount
			s.maybeStartFlush()
			s.maybeStartMerge()
			s.maybeListSnapshot()
			s.maybeStartSnapshot()
		})
	})
}

func (s *Store) flushMemtables(slot *jobSlot, number block.Number, replayFrom logPosition) (err error) {
	var edits [treeCount]index.Edit
	for tree := range s.trees {
		if edits[tree], err = s.trees[tree].FlushMemtable(&slot.sortBuffer); err != nil {
			return err
		}
	}
	return s.catalog.updateManifest(func(next *manifest) {
		for tree, edit := range edits {
			next.Tables[tree] = s.trees[tree].ApplyEdit(edit)
		}
		next.IndexedNumber, next.ReplayFrom = number, replayFrom
	})
}

// maybeStartMerge starts a job of each class that has work. A merge that finds no disk space is tried again after the
// next flush.
func (s *Store) maybeStartMerge() {
	for class, slots := range [...]chan *jobSlot{index.SmallMerge: smallJobSlots, index.LargeMerge: largeJobSlots} {
		class := index.MergeClass(class)
		shouldTrim := s.merges.needsTrim && class == index.SmallMerge
		if s.merges.isRunning[class] || s.jobs.isStopped() || !shouldTrim && !s.needsMerge(class) {
			continue
		}
		s.merges.isRunning[class], s.merges.needsTrim = true, s.merges.needsTrim && !shouldTrim
		hasChanged := false
		s.jobs.runInSlot(slots, func(*jobSlot) error {
			for tree := range s.trees {
				isEdited, err := s.mergeTables(tree, class, shouldTrim)
				hasChanged = hasChanged || isEdited
				if err != nil {
					return err
				}
			}
			return nil
		}, func() {
			// A trim does one step at a time, and stops at the inputs of a large merge.
			s.merges.needsTrim = s.merges.needsTrim || hasChanged && s.GetColdNumber() > 0 && (shouldTrim || class == index.LargeMerge)
			s.merges.isRunning[class] = false
			if hasChanged || s.merges.needsTrim {
				s.maybeStartMerge()
			}
		})
	}
}

func (s *Store) needsMerge(class index.MergeClass) bool {
	return slices.ContainsFunc(s.trees[:], func(tree *index.Tree) bool { return tree.GetMergeBytes(class) > 0 })
}

func (s *Store) mergeTables(tree int, class index.MergeClass, shouldTrim bool) (isEdited bool, err error) {
	var edit index.Edit
	// Once the inputs of the next merge have arrived, this one is behind.
	guard := spaceGuard{options: &s.options, pace: s.newPacer(func() bool { return s.trees[tree].GetMergeBytes(class) > 0 })}
	if shouldTrim {
		edit, err = s.trees[tree].TrimTables(guard.checkPage)
	}
	if size := s.trees[tree].GetMergeBytes(class); err == nil && edit.IsEmpty() && size > 0 {
		if err = CheckSpace(s.options.FS, s.options.Directory, size); err == nil {
			edit, err = s.trees[tree].MergeTables(class, guard.checkPage)
		}
	}
	if errors.Is(err, errDiskLow) {
		s.options.Logger.Debug("postponed a merge of index tables", "error", err)
		return false, nil
	}
	if err != nil || edit.IsEmpty() {
		return false, err
	}
	return true, s.catalog.updateManifest(func(next *manifest) {
		entryCount := next.countIndexedEntries()
		next.Tables[tree] = s.trees[tree].ApplyEdit(edit)
		next.TrimmedEntries += entryCount - next.countIndexedEntries()
	})
}
