package store

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// activityLog sums up the blocks that the store has applied since it was opened, by the second of their ordering.
// It uses only fields of the chain, so every replica that has applied a second's blocks has the same sums.
type activityLog struct {
	// seconds is indexed by the Unix second modulo its length. It covers wire.ActivitySeconds and the unfinished seconds.
	seconds [wire.ActivitySeconds + 4]activitySecond
	// firstSecond is the second from which no block is missing. It is valid if hasBlocks is set.
	firstSecond int64
	hasBlocks   bool
}

type activitySecond struct {
	second                                               int64
	paymentCount, rejectionCount, maxLatency, latencySum uint64
}

// getFirstSecond takes the newest applied entry.
func (a *activityLog) getFirstSecond(tip *block.Entry) int64 {
	if a.hasBlocks {
		return a.firstSecond
	}
	return tip.Timestamp.Time().Unix() + 1
}

// addBlock adds entry, which follows tip.
func (a *activityLog) addBlock(tip, entry *block.Entry, body *block.Body) {
	a.firstSecond, a.hasBlocks = a.getFirstSecond(tip), true
	paymentCount, rejectionCount := body.CountOutcomes()
	if paymentCount+rejectionCount == 0 {
		return
	}
	second := entry.Timestamp.Time().Unix()
	sums := &a.seconds[second%int64(len(a.seconds))]
	if sums.second != second {
		*sums = activitySecond{second: second}
	}
	latency := uint64(max(entry.Timestamp.Time().Sub(entry.Header.Timestamp.Time()).Microseconds(), 0))
	sums.paymentCount += uint64(paymentCount)
	sums.rejectionCount += uint64(rejectionCount)
	sums.latencySum += latency * uint64(paymentCount+rejectionCount)
	sums.maxLatency = max(sums.maxLatency, latency)
}

func (a *activityLog) createReport(tip *block.Entry) *wire.ActivityReport {
	report := &wire.ActivityReport{FirstSecond: a.getFirstSecond(tip)}
	for _, sums := range a.seconds {
		if sums.second != 0 {
			report.Seconds = append(report.Seconds, &wire.ActivitySecond{
				Second: sums.second, PaymentCount: sums.paymentCount, RejectionCount: sums.rejectionCount,
				MaxLatencyMicros: sums.maxLatency, LatencySumMicros: sums.latencySum,
			})
		}
	}
	return report
}

// CreateActivityReport returns the outcomes of the newest blocks by second.
func (s *Store) CreateActivityReport() *wire.ActivityReport {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.activity.createReport(&s.tip)
}
