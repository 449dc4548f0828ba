package store

import (
	"maps"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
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
		actual, err := f.store.ReadOrderedDay(last, 0)
		if firstLate <= coldCount {
			requireError(t, err, ErrUnavailable)
			actual, err = f.store.WithContext(t.Context()).ReadOrderedDay(last, 0)
		}
		if err != nil || !maps.Equal(actual.LateDebits, expected) {
			t.Errorf("with the first late block %d, the late debits are %v with error %v, expected %v", firstLate, actual.LateDebits, err, expected)
		}
	}
}

// An earlier release deleted archived bodies regardless of late debits.
func TestLateDebitsThatAnEarlierReleaseArchivedAreCounted(t *testing.T) {
	t.Parallel()
	const blockCount, archivedCount = 60, 30
	for firstLate, expectedErr := range map[int]error{1: ErrUnavailable, 10: ErrUnavailable, archivedCount + 2: nil, 45: nil} {
		h, expected := newLateDebitHistory(blockCount, firstLate)
		f := newFixture(t, h, 1)
		requireNoError(t, f.openStore())
		f.commitThrough(blockCount)
		f.scheduler.RunFor(time.Second)
		f.deleteAsEarlierArchive(archivedCount)
		last := &h.blocks[blockCount-1].entry
		for _, isDown := range []bool{true, false} {
			f.location.IsDown.Store(isDown)
			actual, err := f.store.WithContext(t.Context()).ReadOrderedDay(last, 0)
			if isDown && expectedErr != nil {
				requireError(t, err, expectedErr)
			} else if err != nil || !maps.Equal(actual.LateDebits, expected) {
				t.Errorf("with the first late block %d, the late debits are %v with error %v, expected %v", firstLate, actual.LateDebits, err, expected)
			}
		}
	}
}
