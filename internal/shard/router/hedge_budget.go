package router

import "time"

const (
	// maxHedgeCount reads may be hedged at once.
	maxHedgeCount = 64
	// A timely answer earns this many hedges, if it is that of a first attempt and of a later one.
	hedgesPerFirstAnswer, hedgesPerLaterAnswer = 0.1, 2
	// hedgeRefillInterval earns one hedge, so that a lost message is repeated also without any answer.
	hedgeRefillInterval = 200 * time.Millisecond
)

// hedgeBudget limits the attempts that start while their read still awaits another. They help if one replica is slow or a message is
// lost, and then earn more of their kind. If all replicas are behind they only multiply the load, and the budget runs out.
// The zero value is full.
type hedgeBudget struct {
	// Invariant: 0 <= usedCount <= maxHedgeCount, as of refillTime.
	usedCount  float64
	refillTime time.Time
}

// recordTimelyAnswer follows a read's completion before the timeout of its attempt at attemptIndex.
func (b *hedgeBudget) recordTimelyAnswer(attemptIndex int) {
	earnedCount := hedgesPerFirstAnswer
	if attemptIndex > 0 {
		earnedCount = hedgesPerLaterAnswer
	}
	b.usedCount = max(b.usedCount-earnedCount, 0)
}

// takeHedge reports whether one more may start.
func (b *hedgeBudget) takeHedge(now time.Time) bool {
	b.usedCount, b.refillTime = max(b.usedCount-float64(now.Sub(b.refillTime))/float64(hedgeRefillInterval), 0), now
	if b.usedCount+1 > maxHedgeCount {
		return false
	}
	b.usedCount++
	return true
}
