package ledgertime

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// offsetLimit (146 years) keeps the difference of two offsets from overflowing.
const offsetLimit time.Duration = 1<<62 - 1

// offsetRange bounds how far a clock is ahead of a reference time. Its width is the unknown delay of a message.
type offsetRange struct{ low, high time.Duration }

func (r offsetRange) clamp(offset time.Duration) time.Duration {
	return min(max(offset, r.low), r.high)
}

func getLedgerTime(reading Reading) block.Timestamp { return reading.LedgerTime }
func getWallTime(reading Reading) block.Timestamp   { return max(reading.WallTime, 1) }

// listOffsets omits the readings for which getTime returns 0.
func listOffsets(readings []Reading, reference time.Time, getTime func(Reading) block.Timestamp) []offsetRange {
	offsets, limits := make([]offsetRange, 0, len(readings)), offsetRange{-offsetLimit, offsetLimit}
	for _, reading := range readings {
		if reported := getTime(reading); reported != 0 {
			earliest, latest := reported.Time().Add(reading.MinAge), reported.Time().Add(reading.MaxAge)
			offsets = append(offsets, offsetRange{limits.clamp(earliest.Sub(reference)), limits.clamp(latest.Sub(reference))})
		}
	}
	return offsets
}

// findQuorumRange returns the highest offset that count clocks have certainly reached, and the lowest that count clocks
// have certainly not passed. A clock without a reading thus never helps to move ledger time.
func findQuorumRange(offsets []offsetRange, count int) offsetRange {
	lows, highs := make([]time.Duration, len(offsets)), make([]time.Duration, len(offsets))
	for index, offset := range offsets {
		lows[index], highs[index] = offset.low, offset.high
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return offsetRange{lows[len(lows)-count], highs[count-1]}
}

func findMedian(offsets []offsetRange) offsetRange { return findQuorumRange(offsets, len(offsets)/2+1) }
