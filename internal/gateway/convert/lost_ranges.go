package convert

import (
	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// BuildLostRanges returns the lost ranges of history, which may be nil.
func BuildLostRanges(history *wire.HistoryConfig) (ranges []*pollardv1.LostRange) {
	for _, lost := range history.GetLostRanges() {
		ranges = append(ranges, &pollardv1.LostRange{FirstHeight: lost.GetFirstHeight(), LastHeight: lost.GetLastHeight()})
	}
	return ranges
}
