package admission

import (
	"cmp"
	"time"
)

const (
	shedderWindow = 100 * time.Millisecond
	// The mean wait of a goroutine for a core decides whether a window lowers the rate limit, raises it by
	// a little, or raises it quickly.
	saturatedWait  = 6 * time.Millisecond
	idleWait       = 2 * time.Millisecond
	decreaseFactor = 0.9
	increaseFactor = 1.02
	// recentRateWeight is the weight of one window in the moving average of the admitted rate.
	recentRateWeight = 0.2
	// minRatePerCore keeps other work, such as a large export, from shutting out all payments.
	minRatePerCore = 2000
	// In the first graceTime of a shortage the limit stays above graceRatePerCore, which is half of what a core can do.
	// A node that takes over shards is saturated for a second, whatever it refuses.
	graceTime        = 2 * time.Second
	graceRatePerCore = 12_000
	// burstPerCore, in operations, lets a node pass a garbage collection or a failover without refusals.
	burstPerCore = 8192
)

// loadShedder limits the rate of new operations while the process is short of CPU. Without it, heartbeats
// wait behind the excess work, shards fail over, and the resends and rebuilt trees add more work, until
// almost nothing becomes final. See journal/overload.md.
//
// Every token gets the same limit, which follows the rate of the heaviest. That is a max-min fair share: a token
// is refused only once no other gets more.
type loadShedder struct {
	coreCount float64
	// measureWait returns the mean wait for a core since its previous call.
	measureWait func() time.Duration

	// rateLimit is in operations per second and token, or 0 for none.
	rateLimit float64
	// recentRate is the moving average of the heaviest token's admitted rate.
	recentRate float64
	// shortageStart is when rateLimit was last 0.
	shortageStart, windowStart time.Time
	// tokenCount tokens have submitted in this window, and the heaviest got maxAdmittedCount operations admitted.
	tokenCount, maxAdmittedCount int
	hasRefused                   bool
}

// tokenLoad is the loadShedder's state for one token.
type tokenLoad struct {
	// operations may be overdrawn by one batch.
	operations    bucket
	windowStart   time.Time
	admittedCount int
}

// admit reports whether count operations of a token that arrive at now may enter.
func (s *loadShedder) admit(now time.Time, load *tokenLoad, count int) bool {
	s.advanceWindow(now)
	if load.windowStart != s.windowStart {
		load.windowStart, load.admittedCount = s.windowStart, 0
		s.tokenCount++
	}
	if s.rateLimit == 0 {
		load.operations = bucket{}
	} else if load.operations.refill(now, s.rateLimit); load.operations.deficit > burstPerCore*s.coreCount {
		s.hasRefused = true
		return false
	}
	load.operations.deficit += float64(count)
	load.admittedCount += count
	s.maxAdmittedCount = max(s.maxAdmittedCount, load.admittedCount)
	return true
}

// advanceWindow adjusts the limit if the window has ended.
func (s *loadShedder) advanceWindow(now time.Time) {
	if now.Sub(s.windowStart) < shedderWindow {
		return
	}
	admittedRate := float64(s.maxAdmittedCount) / now.Sub(s.windowStart).Seconds()
	s.recentRate += recentRateWeight * (admittedRate - s.recentRate)
	minRate := minRatePerCore * s.coreCount / float64(max(s.tokenCount, 1))
	if s.rateLimit == 0 {
		s.shortageStart = now
	}
	if now.Sub(s.shortageStart) < graceTime {
		minRate = graceRatePerCore * s.coreCount
	}
	switch wait := s.measureWait(); {
	case now.Sub(s.windowStart) > 2*time.Second:
		// The window includes idle time, so its rate says nothing about the node's capacity.
		s.rateLimit = 0
	case wait >= saturatedWait:
		// One window in which the node stalled, or repaid a burst, must not cut the limit to its minimum.
		rate := max(admittedRate, s.recentRate)
		s.rateLimit = max(decreaseFactor*min(cmp.Or(s.rateLimit, rate), 1.25*rate), minRate)
	case s.hasRefused || s.rateLimit < 2*admittedRate:
		s.rateLimit *= increaseFactor
		if wait < idleWait {
			s.rateLimit /= decreaseFactor
		}
	default:
		s.rateLimit = 0
	}
	s.windowStart, s.tokenCount, s.maxAdmittedCount, s.hasRefused = now, 0, 0, false
}
