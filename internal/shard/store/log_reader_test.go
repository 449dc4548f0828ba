package store

import "testing"

// The copy of a segment that was sealed at its replay position ends there, and Open reads the empty rest.
func TestEmptyReadAtTheEndOfASealedSegmentIsNoDamage(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 20, 20), 1)
	requireNoError(t, source.openStore())
	source.commitThrough(20)
	segment := source.store.catalog.current.SealedSegments[0]
	requireNoError(t, source.store.log.readAt(nil, newLogPosition(segment.ID, segment.Size+1<<20)))
}
