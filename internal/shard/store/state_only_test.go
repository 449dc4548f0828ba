package store

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// newSourceAt returns a store whose snapshot and tables end at block number, and which copies its state first.
func newSourceAt(t *testing.T, h *history, number int) *fixture {
	f := newFixture(t, h, 1)
	f.tuning.StateFirstBytes = 1
	requireNoError(t, f.openStore())
	f.takeSnapshotAt(number)
	return f
}

func (f *fixture) takeSnapshotAt(number int) {
	f.t.Helper()
	f.commitThrough(number)
	f.scheduler.RunFor(time.Second)
	f.store.snapshot.entryCount++
	f.store.forceSnapshot()
	f.scheduler.RunFor(time.Second)
	if actual := f.store.catalog.current.Snapshot.Number; actual != block.Number(number) {
		f.t.Fatalf("the snapshot has block %d, expected %d", actual, number)
	}
}

func (f *fixture) createStateFirstFileSet() (fileSet *FileSet) {
	f.waitFor(func(done func()) {
		f.store.CreateStateFirstFileSet(func(created *FileSet, err error) {
			requireNoError(f.t, err)
			fileSet = created
			done()
		})
	})
	return fileSet
}

// copyStateFirst returns an open copy that lacks the history up to missingNumber.
func (f *fixture) copyStateFirst(missingNumber block.Number) *fixture {
	f.t.Helper()
	peer := newFixture(f.t, f.history, 2)
	peer.location = f.location
	requireNoError(f.t, peer.installFileSet(f.createStateFirstFileSet(), ""))
	requireNoError(f.t, peer.openStore())
	if actual := peer.store.GetMissingHistoryNumber(); actual != missingNumber {
		f.t.Fatalf("the copy lacks the history up to block %d, expected %d", actual, missingNumber)
	}
	return peer
}

// verifyStateOnlyStore requires that each read is right or unavailable, and that later blocks are readable. It returns the
// number of keys that the store has answered.
func (f *fixture) verifyStateOnlyStore() (answeredCount int) {
	f.t.Helper()
	if err := f.verifyStore(f.t, f.store); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) {
		f.t.Fatalf("the reads failed with %v, expected only ErrUnavailable", err)
	}
	v, tipNumber := &verifier{t: f.t}, f.store.Tip().Header.Number
	for number := f.store.GetMissingHistoryNumber() + 1; number <= tipNumber; number++ {
		f.verifyNumber(v, f.store, number)
	}
	requireNoError(f.t, v.err)
	for _, key := range f.keys {
		var actual []Record
		expected := filterSlice(f.records[key], func(record Record) bool { return record.Number <= tipNumber })
		isCandidate := []bool{false}
		f.store.MarkCandidates([]block.Key{key}, 0, isCandidate)
		if !isCandidate[0] && len(expected) > 0 {
			f.t.Fatalf("key %v is no candidate, but has the records %+v", key, expected)
		}
		err := f.store.FindRecords([]block.Key{key}, func(_ int, record Record) { actual = append(actual, record) })
		if err != nil {
			requireError(f.t, err, ErrUnavailable)
		} else {
			answeredCount++
			if !reflect.DeepEqual(actual, expected) {
				f.t.Fatalf("FindRecords(%v) = %+v, expected %+v", key, actual, expected)
			}
		}
	}
	return answeredCount
}

func TestStateOnlyStoreAnswersRightlyOrIsUnavailable(t *testing.T) {
	t.Parallel()
	for name, prepareSource := range map[string]func(*history) *fixture{
		"of a complete store": func(h *history) *fixture { return newSourceAt(t, h, 40) },
		"of a store with cold blocks": func(h *history) *fixture {
			source := newSourceAt(t, h, 40)
			source.makeCold(source.exportAt(40, nil), 40)
			source.requireColdNumber(40)
			return source
		},
		"of a state-only store": func(h *history) *fixture {
			source := newSourceAt(t, h, 20).copyStateFirst(20)
			source.takeSnapshotAt(40)
			return source
		},
	} {
		source := prepareSource(newHistory(t, 1, 60, 8))
		source.store.options.Tuning.SnapshotEntries = 1 << 30
		source.commitThrough(45)
		f := source.copyStateFirst(40)
		f.verifyStateOnlyStore()
		f.commitThrough(60)
		f.scheduler.RunFor(time.Second)
		f.waitFor(f.store.Close)
		requireNoError(t, f.openStore())
		if f.verifyStateOnlyStore() == 0 {
			t.Errorf("the copy %s has answered no key, expected it to answer the later time-ordered ones", name)
		}
	}
}

func TestIDsDatedInTheFutureMakeOnlyTheirOwnMomentsUnavailable(t *testing.T) {
	t.Parallel()
	const hourMilliseconds = 3_600_000
	// The second history has more of those moments than spans.
	for _, blockCount := range []int{20, 300} {
		h := &history{generator: newGenerator(1, 40, 0)}
		var keys []block.Key
		for number := range uint64(blockCount) {
			h.blocks = append(h.blocks, h.buildBlockWith(func() {
				transfer := h.drawTransfer(testShard, testShard)
				transfer.ID = h.drawIDAt(testStartMilliseconds + (1+number)*hourMilliseconds)
				h.builder.Execute(&transfer)
				keys = append(keys, transfer.Key())
			}))
		}
		copied := newSourceAt(t, h, blockCount).copyStateFirst(block.Number(blockCount)).store
		isCandidate := []bool{false}
		for _, key := range keys {
			_, err := copied.FindOperation(key)
			requireError(t, err, ErrUnavailable)
			copied.MarkCandidates([]block.Key{key}, 0, isCandidate)
			if !isCandidate[0] {
				t.Fatalf("the stored key %v is no candidate", key)
			}
		}
		newKey := block.Key{From: keys[0].From, ID: h.drawIDAt(testStartMilliseconds + 3*hourMilliseconds/2)}
		copied.MarkCandidates([]block.Key{newKey}, 0, isCandidate)
		if found, err := copied.FindOperation(newKey); found != nil || err != nil || isCandidate[0] {
			t.Errorf("a new ID has the operation %v with error %v, and is a candidate: %t, expected none of these", found, err, isCandidate[0])
		}
	}
}

func TestShortHistoryIsCopiedWithTheState(t *testing.T) {
	t.Parallel()
	source := newSourceAt(t, newHistory(t, 1, 30, 8), 20)
	source.store.options.Tuning.StateFirstBytes = 0
	source.copyStateFirst(0).finishAndVerify()
}

func TestStaleSnapshotIsReplacedBeforeAStateFirstCopy(t *testing.T) {
	t.Parallel()
	source := newSourceAt(t, newHistory(t, 1, 30, 8), 10)
	source.store.snapshot.threshold = 1 << 30
	source.commitThrough(30)
	source.copyStateFirst(30).verifyStateOnlyStore()
}

func TestStateFirstThresholdGrowsWithTheState(t *testing.T) {
	for _, test := range []struct {
		stateMiB, historyMiB int64
		expected             bool
	}{{1, 100, false}, {1, 200, true}, {250, 200, false}, {250, 300, true}} {
		listed := manifest{Snapshot: snapshotInfo{Number: 1, Size: test.stateMiB << 20}, SealedSegments: []segmentInfo{{Size: test.historyMiB << 20}}}
		if actual := listed.prefersStateOnlyCopy(0); actual != test.expected {
			t.Errorf("%+v: prefersStateOnlyCopy is %t", test, actual)
		}
	}
}

func TestReopenTakesOverOnlyAnIndexedState(t *testing.T) {
	t.Parallel()
	for _, isFlushed := range []bool{false, true} {
		f := newSourceAt(t, newHistory(t, 1, 30, 8), 10)
		f.store.flush.threshold = 1 << 30
		f.commitThrough(20)
		if isFlushed {
			f.scheduler.RunUntil(time.Minute, f.store.FlushTip)
		}
		closed := f.store
		f.waitFor(closed.Close)
		var err error
		f.store, err = Reopen(f.getOptions(), closed)
		requireNoError(t, err)
		if (f.store.state == closed.state) != isFlushed {
			t.Errorf("with isFlushed %t, the store has taken over the state: %t", isFlushed, !isFlushed)
		}
		f.finishAndVerify()
	}
}

func TestStateOnlyStoreCountsNoMissingRefundAsZero(t *testing.T) {
	t.Parallel()
	h := newRefundHistory(block.NewAccountID(testShard, 9, testShardCount), 10, 2)
	f := newSourceAt(t, h.history, 5).copyStateFirst(5)
	f.commitThrough(10)
	for _, source := range []*Store{f.store, f.store.WithContext(t.Context())} {
		for _, payment := range h.payments {
			_, err := source.GetPaymentTotals(payment, 10)
			requireError(t, err, ErrUnavailable)
			_, err = source.SumRefunds([]block.Payment{payment}, 10)
			requireError(t, err, ErrUnavailable)
		}
	}
}

func TestStateOnlyStoreCountsNoMissingLateDebitAsZero(t *testing.T) {
	t.Parallel()
	const blockCount, missingCount = 24, 12
	for _, firstLate := range []int{1, 11, 12, 14, 20} {
		h, expected := newLateDebitHistory(blockCount, firstLate, 24*time.Hour)
		f := newSourceAt(t, h, missingCount).copyStateFirst(missingCount)
		f.commitThrough(blockCount)
		actual, err := f.store.WithContext(t.Context()).ReadOrderedPeriod(&h.blocks[blockCount-1].entry, block.Cycle{})
		if firstLate <= missingCount {
			requireError(t, err, ErrUnavailable)
		} else if err != nil || !maps.Equal(actual.LateDebits, expected) {
			t.Errorf("with the first late block %d, the late debits are %v with error %v, expected %v", firstLate, actual.LateDebits, err, expected)
		}
	}
}

func TestStateOnlyStoreExportsOnlyItsOwnBlocksAndDeletesNone(t *testing.T) {
	t.Parallel()
	source := newSourceAt(t, newHistory(t, 1, 40, 8), 20)
	previous := source.exportAt(20, nil)
	f := source.copyStateFirst(20)
	f.commitThrough(30)
	if snapshot, err := f.tryExport(nil); err == nil {
		t.Fatalf("the export of all blocks gave %v, expected an error", snapshot)
	}
	snapshot := f.exportAt(40, previous)
	f.makeCold(snapshot, 40)
	f.requireColdNumber(20)
	f.verifyStateOnlyStore()
	source.installPeer(snapshot).finishAndVerify()
}

func TestCrashAtEveryWriteOfAStateOnlyStore(t *testing.T) {
	t.Parallel()
	source := newSourceAt(t, newHistory(t, 1, 24, 6), 12)
	fileSet := source.createStateFirstFileSet()
	if names := slices.Collect(maps.Keys(fileSet.manifest.getNameSet())); len(names) != 3 {
		t.Fatalf("the files are %v, expected the manifest, the snapshot and an empty segment", names)
	}
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		for _, losesPower := range []bool{true, false} {
			f := newFixture(t, source.history, 1)
			isReached = f.injectFault(faultIndex, true)
			installErr := f.installFileSet(fileSet, "")
			if installErr == nil && f.openStore() == nil {
				f.commitThrough(20)
				f.scheduler.RunFor(time.Second)
			}
			f.crashProcess(losesPower)
			requireNoError(t, f.openStore())
			f.requireSavedBodies()
			if f.store.Tip().Header.Number == 0 && installErr != nil {
				continue
			}
			f.commitThrough(24)
			f.verifyStateOnlyStore()
		}
	}
}
