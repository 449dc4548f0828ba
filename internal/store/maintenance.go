package store

import (
	"cmp"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store/index"
)

// drawThreshold returns a random value from half to one and a half times average, so that stores with
// equal load do their background work at different times.
func (s *Store) drawThreshold(average int) int {
	return average/2 + int(s.options.Loop.Random()%uint64(average))
}

func (s *Store) drawFlushThreshold() int { return s.drawThreshold(s.options.Tuning.MemtableEntries) }

func (s *Store) drawSnapshotThreshold() int {
	defaultEntries := max(minSnapshotEntries, snapshotEntriesPerAccount*int(s.state.AccountCount()))
	return s.drawThreshold(cmp.Or(s.options.Tuning.SnapshotEntries, defaultEntries))
}

// countIndexedEntries returns the size of the runs in the unit of the Tuning thresholds.
func (m *manifest) countIndexedEntries() int {
	count := int(m.IndexedNumber) * blockOverheadEntries
	for _, run := range slices.Concat(m.Runs[:]...) {
		count += run.EntryCount
	}
	return count
}

// maybeStartFlush writes the memtables as runs, after the commits that they derive from are durable.
func (s *Store) maybeStartFlush() {
	if s.isFlushing || s.unflushedEntries < max(s.flushThreshold, 1) || s.jobs.isStopped() {
		return
	}
	// The end of the log would not do for replayFrom: it may follow a sync marker, which is not synced.
	number, entryCount, replayFrom := s.tip.Header.Number, s.unflushedEntries, s.tipCommitStart
	for _, saved := range s.saved {
		replayFrom = min(replayFrom, saved.start)
	}
	s.isFlushing, s.unflushedEntries, s.flushThreshold = true, 0, s.drawFlushThreshold()
	for _, tree := range s.trees {
		tree.FreezeMemtable()
	}
	s.log.sync(func() {
		if s.jobs.isStopped() {
			return
		}
		s.jobs.runInSlot(flushSlots, func(slot *jobSlot) error { return s.flushMemtables(slot, number, replayFrom) }, func() {
			s.isFlushing, s.indexedNumber = false, number
			s.entriesSinceSnapshot += entryCount
			s.maybeStartFlush()
			s.maybeStartMerge()
			s.maybeListSnapshot()
			s.maybeStartSnapshot()
		})
	})
}

func (s *Store) flushMemtables(slot *jobSlot, number block.Number, replayFrom location) error {
	return s.editTrees(func(tree *index.Tree) (index.Edit, error) { return tree.FlushMemtable(&slot.sortBuffer) },
		func(next *manifest) { next.IndexedNumber, next.ReplayFrom = number, replayFrom })
}

// editTrees runs writeRun on each tree, and then applies the edits and change in one manifest update.
func (s *Store) editTrees(writeRun func(*index.Tree) (index.Edit, error), change func(*manifest)) (err error) {
	var edits [treeCount]index.Edit
	for tree := range s.trees {
		if edits[tree], err = writeRun(s.trees[tree]); err != nil {
			return err
		}
	}
	return s.catalog.updateManifest(func(next *manifest) {
		for tree, edit := range edits {
			next.Runs[tree] = s.trees[tree].ApplyEdit(edit)
		}
		if slices.ContainsFunc(slices.Concat(next.Runs[:]...), func(run index.RunInfo) bool { return run.PartCount > 0 }) {
			next.Version = splitRunFormatVersion
		}
		change(next)
	})
}

func (s *Store) maybeStartMerge() {
	if s.isMerging || s.jobs.isStopped() || !slices.ContainsFunc(s.trees[:], (*index.Tree).NeedsMerge) {
		return
	}
	s.isMerging = true
	s.jobs.runInSlot(longJobSlots, s.mergeRuns, func() {
		s.isMerging = false
		s.maybeStartMerge()
	})
}

func (s *Store) mergeRuns(*jobSlot) error {
	return s.editTrees(func(tree *index.Tree) (index.Edit, error) { return tree.MergeRuns(s.jobs.ctx) }, func(*manifest) {})
}
