package store

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// deletionRetryDelay is the wait after the location has failed a deleter.
const deletionRetryDelay = 5 * time.Second

// deleter removes the local data that the chain allows it to. Each step is a manifest update, so a crash between any
// two leaves a store that answers as before:
//
//  1. It reads the snapshot's descriptor, so a host that cannot reach the location deletes nothing.
//  2. It moves the cold boundary, but not past the local snapshot, since Open must not need the location.
//  3. It removes the segments below the boundary, and the store's next merge job trims the index tables.
//
// It belongs to the loop.
type deleter struct {
	store *Store
	limit deletionLimit
	// isPending is set if the limit or the local snapshot has changed since the last job started.
	isRunning, isPending bool
	// mayForceSnapshot is set once per limit.
	mayForceSnapshot bool
}

type deletionLimit struct {
	// snapshot has the blocks up to coldHeight.
	snapshot   *wire.ShardSnapshot
	coldHeight block.Height
}

// SetHistory follows the chain's configuration, at a height up to which the store has every block. It deletes all data up to
// the cold height in the background. The archived height deletes nothing, since the nodes may be unable to read an archive.
// A state-only store keeps its boundary, and every block for the store that will replace it.
func (s *Store) SetHistory(config *wire.Config) {
	if s.GetMissingHistoryNumber() > 0 {
		return
	}
	history := config.GetHistory()
	limit := deletionLimit{coldHeight: block.Height(history.GetColdHeight())}
	if shards := history.GetSnapshot().GetShards(); int(s.options.Shard) < len(shards) {
		limit.snapshot = shards[s.options.Shard]
	}
	if limit.snapshot.GetIsIncomplete() && s.cold.Load().IDKeyLimit == math.MaxUint64 {
		return // Only its present spans bound the IDs of its cold blocks, and completeLostSpans needs that bound.
	}
	if d := &s.deleter; limit.coldHeight > d.limit.coldHeight {
		d.limit, d.mayForceSnapshot = limit, true
		d.schedule()
	} else if limit.coldHeight > 0 && limit.coldHeight == d.limit.coldHeight && limit.snapshot.GetName() != d.limit.snapshot.GetName() {
		d.limit.snapshot = limit.snapshot
		d.schedule()
	}
}

func (d *deleter) schedule() {
	s, limit := d.store, d.limit
	d.isPending = true
	if d.isRunning || limit == (deletionLimit{}) || s.jobs.isStopped() {
		return
	}
	d.isRunning, d.isPending = true, false
	var needsSnapshot bool
	var err error
	s.jobs.run(func() error {
		needsSnapshot, err = s.WithContext(s.jobs.ctx).deleteUpTo(limit)
		if errors.Is(err, ErrUnavailable) {
			return s.jobs.ctx.Err()
		}
		return err
	}, func() {
		if err != nil {
			s.options.Logger.Warn("kept old history on this disk", "error", err)
			s.options.Loop.AfterFunc(deletionRetryDelay, func() { d.finishJob(true) })
			return
		}
		if needsSnapshot && d.mayForceSnapshot {
			d.mayForceSnapshot = false
			s.forceSnapshot()
		}
		s.merges.needsTrim = true
		s.maybeStartMerge()
		d.finishJob(d.isPending)
	})
}

func (d *deleter) finishJob(shouldRepeat bool) {
	d.isRunning = false
	if shouldRepeat {
		d.schedule()
	}
}

// deleteUpTo reports whether a newer local snapshot would let it delete more.
func (s *Store) deleteUpTo(limit deletionLimit) (needsSnapshot bool, _ error) {
	cold := *s.cold.Load()
	coldNumber, err := s.FindNumber(max(limit.coldHeight, cold.Height))
	if err != nil {
		return false, err
	}
	listed := s.catalog.getManifest()
	coldNumber = min(coldNumber, block.Number(limit.snapshot.GetNumber()))
	needsSnapshot, coldNumber = coldNumber > listed.Snapshot.Number, min(coldNumber, listed.Snapshot.Number)
	if coldNumber > cold.Number {
		if cold, err = s.prepareColdInfo(limit.snapshot, coldNumber); err != nil {
			return false, err
		}
	} else if cold.Number > 0 && uint64(cold.Number) <= limit.snapshot.GetNumber() {
		// The spans may be those of a snapshot that a moved or rolled-back location lacks.
		descriptor, err := readDescriptor(s.ctx, s.options.Location, s.options.ChainID, limit.snapshot)
		if err != nil {
			return false, err
		}
		cold.Spans = descriptor.Spans
	}
	dropCount, isBlocked := listed.countObsoleteSegments(cold.Number)
	if dropCount == 0 && reflect.DeepEqual(cold, listed.Cold) {
		return needsSnapshot || isBlocked, nil
	}
	return needsSnapshot || isBlocked, s.catalog.updateManifest(func(next *manifest) {
		next.Cold, next.SealedSegments = cold, next.SealedSegments[dropCount:]
		next.CopyTables = slices.DeleteFunc(slices.Clone(next.CopyTables), func(table index.TableInfo) bool { return table.LastNumber <= uint64(cold.Number) })
		// A reader that sees the store's boundary finds the trees' at least as far.
		for tree := range s.trees {
			s.trees[tree].SetCold(cold.getTreePart(tree))
		}
		s.cold.Store(&cold)
		s.legacyRefunds.Clear()
		s.log.firstSegment.Store(next.getFirstSegment())
	})
}

func (s *Store) prepareColdInfo(snapshot *wire.ShardSnapshot, number block.Number) (coldInfo, error) {
	descriptor, err := readDescriptor(s.ctx, s.options.Location, s.options.ChainID, snapshot)
	if err != nil {
		return coldInfo{}, err
	}
	entry, _, err := s.ReadBlock(number)
	cold := newColdInfo(&entry, descriptor)
	cold.IDKeyLimit = max(cold.IDKeyLimit, s.cold.Load().IDKeyLimit)
	return cold, err
}

// countObsoleteSegments returns the number of oldest segments that hold only blocks up to last, and that Open does not read.
// isBlocked is set if Open reads another such segment.
func (m *manifest) countObsoleteSegments(last block.Number) (count int, isBlocked bool) {
	for ; count < len(m.SealedSegments) && m.SealedSegments[count].MaxNumber <= last; count++ {
		if segment := m.SealedSegments[count]; segment.MaxNumber > m.Snapshot.Number || segment.ID >= m.ReplayFrom.getSegment() {
			return count, true
		}
	}
	return count, false
}
