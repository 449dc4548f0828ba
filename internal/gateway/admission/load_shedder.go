package admission

import (
	"math"
	"time"
)

const (
	// A delay above its target is an overload once it has recurred for overloadTime, with no gap above maxExcessGap. So a
	// garbage collection, a stall or a burst refuses nothing.
	overloadTime, maxExcessGap = 250 * time.Millisecond, 50 * time.Millisecond
	// An overload lasts until no delay has been above its target for recoveryTime.
	recoveryTime = 200 * time.Millisecond
	// loadWindow is the time constant of the admitted rates.
	loadWindow = 200 * time.Millisecond
	// graceTime covers a node that takes over shards, which is saturated for a second whatever it refuses.
	graceTime = 2 * time.Second
	// From severeCoreWait on, the several steps of a heartbeat approach its timeout. A busy host alone causes shorter waits.
	severeCoreWait = 20 * time.Millisecond
	// A wait in the socket above backlogDelay is a backlog once it has lasted for backlogTime, or within graceTime of another.
	backlogDelay, backlogTime = 250 * time.Millisecond, time.Second
	// While any of a token's calls wait above lateCallDelay in their socket, all its reads count as that late.
	lateCallDelay = 50 * time.Millisecond
	// guaranteedOperationRate is per core and second. That many single payments take about a quarter of the core.
	guaranteedOperationRate = 12_000
)

// delays are what work waits for at present.
type delays struct {
	// queue is the time for which a call has waited in its socket, and core the wait of a goroutine for a core. Both are 0
	// without saturation.
	queue, core time.Duration
	// isWindowFull means that the cores are busy, and admitted work of this kind exceeds the window of its congestion.Meter. It
	// then waits on this node's loops or at its peers, where neither delay shows it.
	isWindowFull bool
}

// shedLimits say when a loadShedder refuses. The rates are for each core, and are admitted at any delay.
type shedLimits struct {
	targets delays
	// firstQueueTarget is a wait in the socket that starts no overload, although it is above targets.queue.
	firstQueueTarget time.Duration
	// minRate replaces guaranteedRate once the wait for a core has been above severeCoreWait for graceTime.
	guaranteedRate, minRate float64
	// probeRate replaces both for recoveryTime after a full window or a backlog, which prove that the cluster cannot serve them.
	probeRate float64
	// yieldsToAnyBacklog is false if only a backlog of canceled calls counts: see Policy.ObserveCancellations.
	yieldsToAnyBacklog bool
	// burst is admitted beyond that at the start of an overload. It covers the resends of a failover.
	burst float64
}

// Reads have the lower targets, so they are shed first, and operations only if that is not enough. If even the refusals saturate a
// node, flow control holds back calls while payments continue.
var (
	readLimits = shedLimits{
		targets:        delays{queue: 8 * time.Millisecond, core: 3 * time.Millisecond},
		guaranteedRate: 3000, minRate: 3000, probeRate: 25, yieldsToAnyBacklog: true, burst: 256,
	}
	// A refused payment returns after 250 ms, so a shorter wait in the socket costs its caller less.
	operationLimits = shedLimits{
		targets: delays{queue: 25 * time.Millisecond, core: 6 * time.Millisecond}, firstQueueTarget: retryAfterOverload,
		guaranteedRate: guaranteedOperationRate, minRate: 2000, probeRate: 500, burst: 8192,
	}
)

// loadShedder bounds a node's queues by their delay. During an overload it refuses new work whenever a delay is above its
// target, and otherwise admits all, so it needs no estimate of the capacity. Without it, heartbeats wait behind the excess
// work, shards fail over, and the resends add more work. See journal/overload.md.
//
// It refuses only tokens that get at least half as much as the heaviest, so their shares become equal within that factor.
type loadShedder struct {
	limits    shedLimits
	coreCount float64
	// excess covers both delays, coreExcess only a wait above severeCoreWait, and queueExcess only one above backlogDelay.
	excess, coreExcess, queueExcess excessPeriod
	// overloadEnd lies ahead during an overload.
	overloadEnd time.Time
	// probeEnd lies ahead while probeRate applies.
	probeEnd time.Time
	// guaranteed meters the guaranteed rate during an overload.
	guaranteed bucket
	// total is the admitted rate of all tokens, and heaviest the highest of any one.
	total, heaviest recentRate
}

// excessPeriod is the newest series of delays above their target.
type excessPeriod struct{ start, end time.Time }

// extend adds a delay that ends at now.
func (p *excessPeriod) extend(now time.Time, delay time.Duration) {
	if now.Sub(p.end) > delay+maxExcessGap {
		p.start = now
	}
	if now.After(p.end) {
		p.end = now
	}
}

// recentRate is an exponential moving average of a count per second, as of updateTime.
type recentRate struct {
	perSecond  float64
	updateTime time.Time
}

func (r *recentRate) decay(now time.Time) float64 {
	if elapsed := now.Sub(r.updateTime); elapsed >= time.Millisecond {
		r.perSecond, r.updateTime = r.perSecond*math.Exp(-float64(elapsed)/float64(loadWindow)), now
	}
	return r.perSecond
}

func (l *shedLimits) isExceeded(current delays) bool {
	return current.isWindowFull || current.queue > l.targets.queue || current.core > l.targets.core
}

// observeDelays reports whether the node is overloaded, and a delay is above its target.
func (s *loadShedder) observeDelays(now time.Time, current delays) bool {
	if current.core > severeCoreWait {
		s.coreExcess.extend(now, current.core)
	}
	if s.limits.yieldsToAnyBacklog && current.queue > backlogDelay {
		s.observeBacklog(now, current.queue)
	}
	if current.isWindowFull {
		s.startProbing(now)
	}
	if current.queue <= s.limits.firstQueueTarget && !now.Before(s.overloadEnd) {
		current.queue = 0
	}
	if s.limits.isExceeded(current) {
		s.excess.extend(now, max(current.queue, current.core))
		if now.Before(s.overloadEnd) || now.Sub(s.excess.start) >= overloadTime {
			s.overloadEnd = now.Add(recoveryTime)
			return true
		}
		s.guaranteed = bucket{refillTime: now}
		return false
	}
	// A stream's excess waits at its caller, where no delay shows it. It reaches the node to be refused only if cores are idle.
	return s.overloadEnd.Sub(now) > recoveryTime/2 && current.core > spareCoreWait
}

// observeBacklog takes a queueDelay above backlogDelay.
func (s *loadShedder) observeBacklog(now time.Time, queueDelay time.Duration) {
	s.queueExcess.extend(now, queueDelay)
	if now.Sub(s.queueExcess.start) >= backlogTime || now.Sub(s.probeEnd) < graceTime {
		s.startProbing(now)
	}
}

// startProbing applies probeRate. The congestion has already lasted, so it gets no further burst.
func (s *loadShedder) startProbing(now time.Time) {
	s.overloadEnd, s.probeEnd = now.Add(recoveryTime), now.Add(recoveryTime)
	s.guaranteed.deficit = max(s.guaranteed.deficit, s.limits.burst*s.coreCount)
}

func (s *loadShedder) getGuaranteedRate(now time.Time) float64 {
	if now.Before(s.probeEnd) {
		return s.limits.probeRate
	}
	return s.limits.guaranteedRate
}

// isAboveShare reports whether the token whose admitted rate is load may be refused.
func (s *loadShedder) isAboveShare(now time.Time, load *recentRate) bool {
	guaranteedRate := s.getGuaranteedRate(now)
	if s.coreExcess.end.Sub(s.coreExcess.start) >= graceTime && now.Sub(s.coreExcess.end) <= maxExcessGap {
		guaranteedRate = min(guaranteedRate, s.limits.minRate)
	}
	s.guaranteed.refill(now, guaranteedRate*s.coreCount)
	return s.guaranteed.deficit > s.limits.burst*s.coreCount && 2*load.decay(now) >= s.heaviest.decay(now)
}

// canShedMore reports whether the admitted rate is still well above the guaranteed one.
func (s *loadShedder) canShedMore(now time.Time) bool {
	return s.total.decay(now) > 2*s.getGuaranteedRate(now)*s.coreCount
}

// recordWork counts admitted work of the token whose rate is load.
func (s *loadShedder) recordWork(now time.Time, load *recentRate, count float64) {
	// Work beyond the guaranteed rate leaves no debt.
	s.guaranteed.deficit = min(s.guaranteed.deficit, s.limits.burst*s.coreCount) + count
	increase := count / loadWindow.Seconds()
	load.perSecond = load.decay(now) + increase
	s.total.perSecond = s.total.decay(now) + increase
	s.heaviest.perSecond = max(s.heaviest.decay(now), load.perSecond)
}
