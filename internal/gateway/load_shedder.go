package gateway

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	shedderWindow = 100 * time.Millisecond
	// The mean wait of a goroutine for a core decides whether a window lowers the rate limit, raises it by
	// a little, or raises it quickly.
	saturatedWait  = 6 * time.Millisecond
	idleWait       = 2 * time.Millisecond
	decreaseFactor = 0.9
	increaseFactor = 1.02
	// minRatePerCore keeps other work, such as a large export, from shutting out all payments.
	minRatePerCore = 2000
	// burstPerCore, in operations, lets a node pass a garbage collection or a failover without refusals.
	burstPerCore = 4096
)

// loadShedder limits the rate of new operations while the process is short of CPU. Without it, heartbeats
// wait behind the excess work, shards fail over, and the resends and rebuilt trees add more work, until
// almost nothing becomes final. See journal/overload.md.
type loadShedder struct {
	coreCount float64
	// measureWait returns the mean wait for a core since its previous call.
	measureWait func() time.Duration

	mutex sync.Mutex
	// rateLimit is in operations per second, or 0 for none. tokens may be negative after a large batch.
	rateLimit, tokens       float64
	refillTime, windowStart time.Time
	admittedCount           int
	hasRefused              bool
}

func newLoadShedder(waitSeconds prometheus.Gauge) *loadShedder {
	sample := []runtimemetrics.Sample{{Name: "/sched/latencies:seconds"}}
	var previousCount, previousSum float64
	return &loadShedder{coreCount: float64(runtime.GOMAXPROCS(0)), measureWait: func() time.Duration {
		runtimemetrics.Read(sample)
		histogram := sample[0].Value.Float64Histogram()
		var count, sum float64
		for bucket, bucketCount := range histogram.Counts {
			count += float64(bucketCount)
			sum += float64(bucketCount) * max(histogram.Buckets[bucket], 0)
		}
		mean := (sum - previousSum) / max(count-previousCount, 1)
		previousCount, previousSum = count, sum
		waitSeconds.Set(mean)
		return time.Duration(mean * float64(time.Second))
	}}
}

// admit reports whether count operations that arrive at now may enter.
func (s *loadShedder) admit(now time.Time, count int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.windowStart) >= shedderWindow {
		s.adjustRateLimit(now)
	}
	if s.rateLimit > 0 {
		s.tokens, s.refillTime = min(s.tokens+s.rateLimit*now.Sub(s.refillTime).Seconds(), burstPerCore*s.coreCount), now
		if s.tokens < 0 {
			s.hasRefused = true
			return false
		}
		s.tokens -= float64(count)
	}
	s.admittedCount += count
	return true
}

func (s *loadShedder) adjustRateLimit(now time.Time) {
	admittedRate := float64(s.admittedCount) / now.Sub(s.windowStart).Seconds()
	switch wait := s.measureWait(); {
	case now.Sub(s.windowStart) > 2*time.Second:
		// The window includes idle time, so its rate says nothing about the node's capacity.
		s.rateLimit = 0
	case wait >= saturatedWait:
		if s.rateLimit == 0 {
			s.rateLimit, s.tokens, s.refillTime = admittedRate, burstPerCore*s.coreCount, now
		}
		s.rateLimit = max(decreaseFactor*min(s.rateLimit, 1.25*admittedRate), minRatePerCore*s.coreCount)
	case s.hasRefused || s.rateLimit < 2*admittedRate:
		s.rateLimit *= increaseFactor
		if wait < idleWait {
			s.rateLimit /= decreaseFactor
		}
	default:
		s.rateLimit = 0
	}
	s.windowStart, s.admittedCount, s.hasRefused = now, 0, false
}
