package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// minSurgePerCore, in operations per second, takes about a tenth of a node's CPU time.
	minSurgePerCore = 4096
	// surgeBurstPerCore lets a token that has been idle submit a few full batches at once.
	surgeBurstPerCore = 2048
	// A limited token's batch of minBulkOperations counts twice: it arrives at once, and fills the blocks of others.
	minBulkOperations = 4096
	// The allowance changes by these factors in each window of the loadShedder. It grows slowly, since a receipt
	// shows the effect of an increase only a proof later.
	surgeIncrease, surgeDecrease = 1.02, 0.9
	// usualRateWindow is the time constant of a token's usual rate.
	usualRateWindow = 5 * time.Second
	// usualRateFactor covers the load that a token moves to this node when another fails.
	usualRateFactor = 2

	// maxLatencyRatio is the rise of the time to a final receipt from which the cluster has no capacity to spare.
	maxLatencyRatio = 1.05
	// These are the weights of a window's mean latency in the recent one, and of that in the usual one.
	recentLatencyWeight, usualLatencyWeight = 0.25, 0.002
)

// surgeLimiter keeps a token's sudden load from delaying the payments of others. The loadShedder and the shards refuse
// only at saturation, at which point every payment is already slow.
//
// While another token pays, a token may submit usualRateFactor times its usual rate, plus an allowance. The allowance
// grows while it is needed, the node has idle cores, and receipts take as long as usual. Otherwise it shrinks. A rate
// becomes usual only once the node takes all of it, so a flood never does.
type surgeLimiter struct {
	coreCount float64
	// allowance is in operations per second. Below its minimum it counts as that.
	allowance  float64
	hasRefused bool
	// quietWindows have ended since the last refusal. A rate that fits has become usual before the allowance shrinks.
	quietWindows int

	// latencySum is the total time to finality of the window's finalCount operations.
	latencySum, finalCount      atomic.Int64
	recentLatency, usualLatency float64
}

// tokenSurge is the surgeLimiter's state for one token.
type tokenSurge struct {
	// operations may be overdrawn by one batch.
	operations bucket
	// usualRate is a moving average of the operations per second, as of updateTime.
	usualRate               float64
	updateTime, refusalTime time.Time
}

func (s *surgeLimiter) getAllowance() float64 { return max(s.allowance, minSurgePerCore*s.coreCount) }

// adjustAllowance ends a window in which goroutines have waited for a core for wait on average.
func (s *surgeLimiter) adjustAllowance(wait time.Duration) {
	if sum, count := s.latencySum.Swap(0), s.finalCount.Swap(0); count > 0 {
		mean := float64(sum) / float64(count)
		if s.usualLatency == 0 {
			s.recentLatency, s.usualLatency = mean, mean
		}
		s.recentLatency += recentLatencyWeight * (mean - s.recentLatency)
		// While no token is limited, a change of the latency has another cause, and becomes usual within seconds.
		weight := usualLatencyWeight
		if !s.hasRefused {
			weight *= 20
		}
		s.usualLatency += weight * (s.recentLatency - s.usualLatency)
	}
	switch {
	case wait >= idleWait || s.recentLatency > maxLatencyRatio*s.usualLatency:
		s.allowance = surgeDecrease * s.getAllowance()
	case s.hasRefused:
		s.allowance = surgeIncrease * s.getAllowance()
	case s.quietWindows > int(usualRateWindow/shedderWindow):
		s.allowance = surgeDecrease * s.getAllowance()
	}
	if s.quietWindows++; s.hasRefused {
		s.quietWindows = 0
	}
	s.hasRefused = false
}

func (s *surgeLimiter) refill(now time.Time, token *tokenSurge) {
	token.operations.refill(now, usualRateFactor*token.usualRate+s.getAllowance())
}

// isExceeded reports whether the token has used up its limit. The caller then refuses or delays its operations.
func (s *surgeLimiter) isExceeded(now time.Time, token *tokenSurge) bool {
	s.refill(now, token)
	if token.operations.deficit <= token.usualRate+surgeBurstPerCore*s.coreCount {
		return false
	}
	s.hasRefused, token.refusalTime = true, now
	return true
}

// recordOperations counts admitted operations. The usual rate stays constant for a second after a refusal.
func (t *tokenSurge) recordOperations(now time.Time, count int) {
	t.operations.deficit += float64(count)
	if now.Sub(t.refusalTime) > time.Second {
		t.usualRate = t.usualRate*math.Exp(-float64(now.Sub(t.updateTime))/float64(usualRateWindow)) + float64(count)/usualRateWindow.Seconds()
	} else if count >= minBulkOperations {
		t.operations.deficit += float64(count)
	}
	t.updateTime = now
}
