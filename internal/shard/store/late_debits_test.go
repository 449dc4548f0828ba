package store

import (
	"maps"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestReadOrderedDaySumsTheLateDebits(t *testing.T) {
	t.Parallel()
	const blockCount, lateCount, coldCount = 24, 3, 12
	for _, firstLate := range []int{1, 2, 9, 12, 14, 20, 22} {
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
