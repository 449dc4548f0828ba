package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// scanNumbers returns the sorted numbers of the commits and of the bodies that ScanLog visits.
func (f *fixture) scanNumbers(minHeight block.Height) (commits, bodies []block.Number) {
	f.t.Helper()
	isDamaged, err := NewSalvager(f.getOptions()).ScanLog(f.t.Context(), minHeight, LogVisitor{
		VisitCommit: func(entry *block.Entry) error { commits = append(commits, entry.Header.Number); return nil },
		VisitBody:   func(body BodyLocator) error { bodies = append(bodies, body.Number); return nil },
	})
	if err != nil || isDamaged {
		f.t.Fatalf("the scan of an intact log gives damage %t and error %v", isDamaged, err)
	}
	slices.Sort(commits)
	slices.Sort(bodies)
	return commits, bodies
}

func TestCommitOutlivesAKillWithoutASync(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 5, 1), 1)
	f.tuning = Tuning{}
	requireNoError(t, f.openStore())
	for _, next := range f.blocks {
		f.waitFor(func(done func()) { f.store.SaveBody(next.entry.Header.BodyHash, next.encoded, done) })
	}
	f.disk.BeforeWrite = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			t.Error("a commit has caused a sync")
		}
		return nil
	}
	for _, next := range f.blocks {
		requireNoError(t, f.store.Commit(&next.entry, nil))
	}
	f.scheduler.RunFor(100 * time.Millisecond)
	f.restartProcess()
	if commits, _ := f.scanNumbers(0); !slices.Equal(commits, []block.Number{1, 2, 3, 4, 5}) {
		t.Errorf("the log has the commits %v, expected 1 to 5", commits)
	}
}

func TestLogScanSkipsOnlySegmentsBelowItsHeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 40, 6), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(40)
	f.waitFor(f.store.Close)
	expected := []block.Number{35, 36, 37, 38, 39, 40}
	commits, bodies := f.scanNumbers(f.blocks[34].entry.Height)
	if !slices.Equal(commits, expected) || len(bodies) < len(expected) || !slices.Equal(bodies[len(bodies)-len(expected):], expected) || bodies[0] < 20 {
		t.Errorf("the scan visits the commits %v and the bodies %v, expected %v and no early body", commits, bodies, expected)
	}
}

func TestFlushIsBehindOnlyWhileTheNextOneIsDue(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 40, 6), 1)
	requireNoError(t, f.openStore())
	for _, next := range f.blocks {
		f.waitFor(func(done func()) { f.store.SaveBody(next.entry.Header.BodyHash, next.encoded, done) })
	}
	for index, next := range f.blocks {
		requireNoError(t, f.store.Commit(&next.entry, nil))
		if index == 0 && f.store.IsFlushBehind() {
			t.Error("the flush is behind after one block")
		}
	}
	if !f.store.IsFlushBehind() {
		t.Errorf("the flush is not behind after %d blocks without a pause", len(f.blocks))
	}
	f.scheduler.RunFor(time.Minute)
	if f.store.IsFlushBehind() {
		t.Error("the flush is still behind after a minute")
	}
}
