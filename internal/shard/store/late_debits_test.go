package store

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// newLateDebitHistory returns blocks of which three, from the number firstLate on, are ordered a day late, and their debits.
func newLateDebitHistory(blockCount, firstLate int) (*history, block.LateDebits) {
	const lateCount = 3
	g := newGenerator(1, 40, 50)
	h, expected := &history{generator: g}, block.LateDebits{}
	for number := 1; number <= blockCount; number++ {
		if number == firstLate+lateCount {
			g.timeOffset = 24 * time.Hour
		}
		next := g.buildBlock(8)
		if number >= firstLate && g.timeOffset == 0 {
			next.entry.Timestamp += block.Timestamp((24 * time.Hour).Microseconds())
			for _, operation := range next.body.Operations {
				expected[operation.From] += operation.Amount
			}
		}
		h.blocks = append(h.blocks, next)
	}
	return h, expected
}

func TestReadOrderedDaySumsTheLateDebits(t *testing.T) {
	t.Parallel()
	const blockCount, coldCount = 24, 12
	for _, firstLate := range []int{1, 2, 9, 12, 14, 20, 22} {
		h, expected := newLateDebitHistory(blockCount, firstLate)
		f := newFixture(t, h, 1)
		requireNoError(t, f.openStore())
		f.makeCold(f.exportAt(blockCount, nil), coldCount)
		f.requireColdNumber(coldCount)
		last := &h.blocks[blockCount-1].entry
		actual, err := f.store.ReadOrderedDay(last)
		if firstLate <= coldCount {
			requireError(t, err, ErrUnavailable)
			actual, err = f.store.WithContext(t.Context()).ReadOrderedDay(last)
		}
		if err != nil || !maps.Equal(actual.LateDebits, expected) {
			t.Errorf("with the first late block %d, the late debits are %v with error %v, expected %v", firstLate, actual.LateDebits, err, expected)
		}
	}
}

func TestArchiveKeepsLateDebitsUntilTheNextDay(t *testing.T) {
	t.Parallel()
	const blockCount, firstLate = 60, 20
	h, expected := newLateDebitHistory(blockCount, firstLate)
	h.timeOffset = 48 * time.Hour
	for range blockCount {
		h.blocks = append(h.blocks, h.buildBlock(8))
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(blockCount)
	last := &h.blocks[blockCount-1].entry
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(last.Height)})
	f.scheduler.RunFor(time.Second)
	if actual, err := f.store.ReadOrderedDay(last); err != nil || !maps.Equal(actual.LateDebits, expected) {
		t.Errorf("after the archive, the late debits are %v with error %v, expected %v", actual.LateDebits, err, expected)
	}
	_, _, err := f.store.ReadBlock(1)
	requireError(t, err, ErrArchived)

	f.commitThrough(len(h.blocks))
	f.scheduler.RunFor(time.Second)
	_, _, err = f.store.ReadBlock(firstLate)
	requireError(t, err, ErrArchived)
}

// The previous release deletes archived bodies regardless of late debits. Blocks of a later day make this one delete them too.
func TestKnownBugLateDebitsThatThePreviousReleaseArchivedAreCounted(t *testing.T) {
	t.Parallel()
	const blockCount, firstLate = 60, 20
	h, expected := newLateDebitHistory(blockCount, firstLate)
	h.timeOffset = 48 * time.Hour
	for range blockCount {
		h.blocks = append(h.blocks, h.buildBlock(8))
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	last := &h.blocks[blockCount-1].entry
	f.store.SetHistory(&wire.Config{ArchivedHeight: uint64(last.Height)})
	f.scheduler.RunFor(time.Second)
	var failure error
	if actual, err := f.store.ReadOrderedDay(last); err == nil && !maps.Equal(actual.LateDebits, expected) {
		failure = fmt.Errorf("the late debits are %v, expected %v or an error", actual.LateDebits, expected)
	}
	knownbug.ExpectFailure(t, `the late debits are map\[\]`, failure)
}
