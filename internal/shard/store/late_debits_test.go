package store

import (
	"maps"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// newLateDebitHistory returns blocks of which three, from the number firstLate on, are ordered late by delay, and their debits.
func newLateDebitHistory(blockCount, firstLate int, delay time.Duration) (*history, block.LateDebits) {
	const lateCount = 3
	g := newGenerator(1, 40, 50)
	h, expected := &history{generator: g}, block.LateDebits{}
	for number := 1; number <= blockCount; number++ {
		if number == firstLate+lateCount {
			g.timeOffset = delay
		}
		next := g.buildBlock(8)
		if number >= firstLate && g.timeOffset == 0 {
			next.entry.Timestamp += block.Timestamp(delay.Microseconds())
			for _, operation := range next.body.Operations {
				expected[operation.From] += operation.Amount
			}
		}
		h.blocks = append(h.blocks, next)
	}
	return h, expected
}

func TestReadOrderedPeriodSumsTheLateDebits(t *testing.T) {
	t.Parallel()
	t.Run("day", func(t *testing.T) { checkReadOrderedPeriod(t, block.Cycle{}, 24*time.Hour, 0) })
	t.Run("month", func(t *testing.T) {
		checkReadOrderedPeriod(t, block.Cycle{IsMonthly: true, Offset: 8 * 60}, 5*24*time.Hour, 20*24*time.Hour)
	})
}

// checkReadOrderedPeriod reads the period of a time that is age after the last block's.
func checkReadOrderedPeriod(t *testing.T, cycle block.Cycle, delay, age time.Duration) {
	const blockCount, coldCount = 24, 12
	for _, firstLate := range []int{1, 2, 9, 12, 14, 20, 22} {
		h, expected := newLateDebitHistory(blockCount, firstLate, delay)
		f := newFixture(t, h, 1)
		requireNoError(t, f.openStore())
		f.makeCold(f.exportAt(blockCount, nil), coldCount)
		f.requireColdNumber(coldCount)
		last := new(h.blocks[blockCount-1].entry)
		last.Timestamp += block.Timestamp(age.Microseconds())
		actual, err := f.store.ReadOrderedPeriod(last, cycle)
		if firstLate <= coldCount {
			requireError(t, err, ErrUnavailable)
			actual, err = f.store.WithContext(t.Context()).ReadOrderedPeriod(last, cycle)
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
		h, expected := newLateDebitHistory(blockCount, firstLate, 24*time.Hour)
		f := newFixture(t, h, 1)
		requireNoError(t, f.openStore())
		f.commitThrough(blockCount)
		f.scheduler.RunFor(time.Second)
		f.deleteAsEarlierArchive(archivedCount)
		last := &h.blocks[blockCount-1].entry
		for _, isDown := range []bool{true, false} {
			f.location.IsDown.Store(isDown)
			actual, err := f.store.WithContext(t.Context()).ReadOrderedPeriod(last, block.Cycle{})
			if isDown && expectedErr != nil {
				requireError(t, err, expectedErr)
			} else if err != nil || !maps.Equal(actual.LateDebits, expected) {
				t.Errorf("with the first late block %d, the late debits are %v with error %v, expected %v", firstLate, actual.LateDebits, err, expected)
			}
		}
	}
}
