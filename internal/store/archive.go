package store

import "github.com/pollard-pay/pollard/internal/block"

// DropBodies deletes, in the background, the log segments that hold only blocks up to height. The caller has
// verified that those are archived, and has committed all of them. The request itself is not durable. The
// indexes stay, so old balances and IDs remain known.
func (s *Store) DropBodies(height block.Height) {
	if height <= s.archivedHeight {
		return
	}
	s.archivedHeight = height
	s.maybeDropSegments(func() {
		s.flushThreshold, s.snapshotThreshold = 0, 0
		if s.maybeStartFlush(); !s.isFlushing {
			s.maybeStartSnapshot()
		}
	})
}

// maybeDropSegments calls onBlocked if Open still needs an archived segment, which a snapshot would change.
func (s *Store) maybeDropSegments(onBlocked func()) {
	height, isBlocked := s.archivedHeight, false
	if height == 0 || s.jobs.isStopped() {
		return
	}
	s.jobs.run(func() (err error) {
		isBlocked, err = s.dropSegments(height)
		return err
	}, func() {
		if isBlocked {
			onBlocked()
		}
	})
}

func (s *Store) dropSegments(height block.Height) (isBlocked bool, _ error) {
	number, err := s.FindNumber(height)
	if err != nil {
		return false, err
	}
	err = s.catalog.updateManifest(func(next *manifest) {
		for len(next.SealedSegments) > 0 && next.SealedSegments[0].MaxNumber <= number {
			// Open reads the commit record of the snapshot's block, and the log from ReplayFrom.
			oldest := next.SealedSegments[0]
			if isBlocked = oldest.MaxNumber >= next.Snapshot.Number || oldest.ID >= next.ReplayFrom.getSegment(); isBlocked {
				break
			}
			next.SealedSegments = next.SealedSegments[1:]
		}
		s.log.firstSegment.Store(next.getFirstSegment())
	})
	return isBlocked, err
}
