package admission

import (
	"math"
	"time"
)

const (
	// The allowance, in operations per second, starts at most of a node's CPU time. Its minimum is the rate that the loadShedder
	// guarantees, since a cluster at its rated peak also has waits. Its maximum matters only to batches that count bulkWeight times.
	minSurgePerCore, initialSurgePerCore, maxSurgePerCore = guaranteedOperationRate, 32_768, 98_304
	// surgeBurstPerCore lets a token that has been idle submit a few full batches at once.
	surgeBurstPerCore = 2048
	// A limited token's batch of minBulkOperations counts bulkWeight times: it arrives at once, and fills the blocks of others.
	minBulkOperations, bulkWeight = 1024, 6

	// The allowance changes by one of these factors in each surgeWindow. It grows slowly, since the provers' queue shows the
	// effect of an increase only some blocks later.
	surgeWindow                  = 100 * time.Millisecond
	surgeIncrease, surgeDecrease = 1.02, 0.85
	// From these waits for a core and for a prover, there is no capacity to spare.
	spareCoreWait, spareProverWait = 2 * time.Millisecond, 40 * time.Millisecond

	// averageRateWindow is the time constant of a token's average rate.
	averageRateWindow = 5 * time.Second
	// averageRateFactor covers the load that a token moves to this node when another fails.
	averageRateFactor = 2
)

// surgeLimiter keeps a token's sudden load from delaying the payments of others. The loadShedder and the shards refuse
// only at saturation, at which point every payment is already slow.
//
// While another token pays, a token may submit averageRateFactor times its average rate, plus an allowance. That is the node's
// whole capacity while cores and provers are free, so a step in load that fits is not refused. It shrinks while they are
// not. A rate becomes usual only once the node has taken all of it for seconds, so a flood never does.
type surgeLimiter struct {
	coreCount float64
	// allowance is in operations per second. refusalTime is that of the last refusal of any token.
	allowance                float64
	windowStart, refusalTime time.Time
}

// tokenSurge is the surgeLimiter's state for one token.
type tokenSurge struct {
	// operations may be overdrawn by one batch.
	operations bucket
	// averageRate is a moving average of the operations per second, as of updateTime. newCount have been admitted since.
	averageRate, newCount   float64
	updateTime, refusalTime time.Time
}

// adjustAllowance acts once in each surgeWindow.
func (s *surgeLimiter) adjustAllowance(now time.Time, meter Meter) {
	elapsed := now.Sub(s.windowStart)
	if elapsed < surgeWindow {
		return
	}
	s.windowStart = now
	switch {
	case elapsed < averageRateWindow && (meter.GetCoreWait() >= spareCoreWait || meter.GetProverWait() >= spareProverWait):
		s.allowance = max(surgeDecrease*s.allowance, minSurgePerCore*s.coreCount)
	case now.Sub(s.refusalTime) < averageRateWindow:
		s.allowance = min(surgeIncrease*s.allowance, maxSurgePerCore*s.coreCount)
	default:
		s.allowance = initialSurgePerCore * s.coreCount
	}
}

func (s *surgeLimiter) refill(now time.Time, token *tokenSurge) {
	token.operations.refill(now, averageRateFactor*token.averageRate+s.allowance)
}

// isExceeded reports whether the token has used up its limit. The caller then refuses or delays its operations.
func (s *surgeLimiter) isExceeded(now time.Time, token *tokenSurge) bool {
	s.refill(now, token)
	if token.operations.deficit <= token.averageRate+surgeBurstPerCore*s.coreCount {
		return false
	}
	s.refusalTime, token.refusalTime = now, now
	return true
}

// recordOperations counts admitted operations. The average rate stays constant for a second after a refusal. Beside another
// token it follows at most the rate that the least allowance admits, since a flood is admitted until its effect shows.
func (s *surgeLimiter) recordOperations(now time.Time, token *tokenSurge, count int, hasOtherPayer bool) {
	isLimited := now.Sub(token.refusalTime) <= time.Second
	token.operations.deficit += float64(count)
	if isLimited && count >= minBulkOperations {
		token.operations.deficit += float64((bulkWeight - 1) * count)
	}
	if elapsed := now.Sub(token.updateTime); elapsed >= surgeWindow {
		rate := token.newCount / elapsed.Seconds()
		if hasOtherPayer {
			rate = min(rate, averageRateFactor*token.averageRate+minSurgePerCore*s.coreCount)
		}
		if !isLimited {
			token.averageRate = rate + (token.averageRate-rate)*math.Exp(-float64(elapsed)/float64(averageRateWindow))
		}
		token.newCount, token.updateTime = 0, now
	}
	token.newCount += float64(count)
}
