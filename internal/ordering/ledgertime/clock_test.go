package ledgertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// heartbeatInterval is that of real orderers.
	heartbeatInterval = 50 * time.Millisecond
)

var startTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

type host struct {
	Clock
	monotonicTime time.Time
	// extraTick is added to each tick of the monotonic clock.
	wallOffset, extraTick time.Duration
	loggedTime            block.Timestamp
	// A suspended host sends nothing, and its monotonic clock stops.
	isSuspended bool
	report      *Reading
}

// group is five orderers whose reports take one tick, and then delay, which the recipient knows only as a bound.
type group struct {
	t     *testing.T
	hosts []*host
	now   time.Time
	delay time.Duration
}

func newGroup(t *testing.T) *group {
	g := &group{t: t, now: startTime}
	for range 5 {
		g.hosts = append(g.hosts, &host{Clock: Clock{Majority: 3}, monotonicTime: time.Unix(1, 0)})
	}
	g.runFor(2 * time.Second)
	g.requireError(0, 0)
	return g
}

func (g *group) runFor(duration time.Duration) {
	for range duration / heartbeatInterval {
		g.now = g.now.Add(heartbeatInterval)
		reports := make([]*Reading, len(g.hosts))
		for index, h := range g.hosts {
			if !h.isSuspended {
				reports[index] = g.updateHost(h)
			}
		}
		for index, h := range g.hosts {
			h.report = reports[index]
		}
	}
}

func (g *group) updateHost(h *host) *Reading {
	peers := make([]Reading, 0, len(g.hosts))
	for _, other := range g.hosts {
		if other != h && other.report != nil {
			peers = append(peers, *other.report)
		}
	}
	h.monotonicTime = h.monotonicTime.Add(heartbeatInterval + h.extraTick)
	h.Update(h.monotonicTime, Reading{WallTime: block.NewTimestamp(g.now.Add(h.wallOffset)), LoggedTime: h.loggedTime}, peers)
	return &Reading{
		WallTime: block.NewTimestamp(g.now.Add(h.wallOffset - g.delay)), LedgerTime: h.GetTime(h.monotonicTime.Add(-g.delay)), LoggedTime: h.loggedTime,
		Step: h.GetStep(), MaxLag: h.GetMaxLag(), MinAge: heartbeatInterval, MaxAge: heartbeatInterval + 2*g.delay,
	}
}

func setWallOffset(offset time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.wallOffset = offset
	}
}

func (g *group) restartHosts(hosts ...*host) {
	for _, h := range hosts {
		h.Clock, h.report, h.loggedTime = Clock{Majority: 3}, nil, h.GetTime(h.monotonicTime)
	}
}

func (g *group) suspendHosts(duration time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.isSuspended = true
	}
	g.runFor(duration)
	for _, h := range hosts {
		h.isSuspended = false
	}
}

// requireError bounds each running host's ledger time minus the true time.
func (g *group) requireError(minimum, maximum time.Duration) {
	g.t.Helper()
	for index, h := range g.hosts {
		if actual := h.GetTime(h.monotonicTime).Time().Sub(g.now); !h.isSuspended && (actual < minimum || actual > maximum) {
			g.t.Fatalf("after %v, the ledger time of host %d is off by %v, expected %v to %v", g.now.Sub(startTime), index, actual, minimum, maximum)
		}
	}
}

func (g *group) requireStep(expected time.Duration) {
	g.t.Helper()
	if actual := g.hosts[0].GetStep().Size; actual != expected {
		g.t.Fatalf("after %v, the pending step is %v, expected %v", g.now.Sub(startTime), actual, expected)
	}
}

func TestStepOfTenMinutesChangesNothing(t *testing.T) {
	for _, size := range []time.Duration{3 * time.Second, -3 * time.Second, 30 * time.Minute, day, -day, 100 * year, -50 * year} {
		for _, hostCount := range []int{2, 3, 5} {
			t.Run(fmt.Sprint(size, " on ", hostCount), func(t *testing.T) {
				t.Parallel()
				g := newGroup(t)
				// Two such steps do not add up to one of 15 minutes.
				for range 2 {
					setWallOffset(size, g.hosts[:hostCount]...)
					for index := range g.hosts {
						g.restartHosts(g.hosts[index:min(index+4, len(g.hosts))]...)
						g.runFor(2 * time.Minute)
						g.requireError(0, 0)
					}
					g.requireStep(size * time.Duration(hostCount/3))
					setWallOffset(0, g.hosts...)
					g.runFor(time.Second)
					g.requireStep(0)
				}
			})
		}
	}
}

func TestStepBeyondTheRangeOfADurationIsPending(t *testing.T) {
	g := newGroup(t)
	trueTime := g.now
	g.now = g.now.AddDate(7000, 0, 0)
	g.runFor(time.Minute)
	g.now = trueTime.Add(time.Minute)
	g.requireError(0, 0)
	g.requireStep(offsetLimit)
}

func TestSmallOffsetIsSlewedAt500PPM(t *testing.T) {
	for _, offset := range []time.Duration{time.Second, -time.Second} {
		g := newGroup(t)
		setWallOffset(offset, g.hosts...)
		g.runFor(1000 * time.Second)
		g.requireError(offset/2-time.Millisecond, offset/2+time.Millisecond)
		g.runFor(1100 * time.Second)
		g.requireError(offset, offset)
	}
}

func TestLastingForwardStepIsAdoptedDespiteRestarts(t *testing.T) {
	g := newGroup(t)
	setWallOffset(day, g.hosts...)
	for _, h := range g.hosts {
		g.runFor(StepoutInterval/5 - time.Second)
		g.restartHosts(h)
	}
	g.runFor(4 * time.Second)
	g.requireError(0, 0)
	g.runFor(2 * time.Second)
	g.requireError(day, day)
	g.requireStep(0)
}

func TestSecondStepDoesNotInheritTheAgeOfTheFirst(t *testing.T) {
	g := newGroup(t)
	setWallOffset(time.Hour, g.hosts...)
	g.runFor(StepoutInterval - time.Minute)
	setWallOffset(year, g.hosts...)
	g.runFor(10 * time.Minute)
	g.requireError(0, 0)
}

func TestPauseDoesNotAgeAStep(t *testing.T) {
	g := newGroup(t)
	setWallOffset(day, g.hosts...)
	g.runFor(time.Second)
	// The reports arrive during the pause, so the host has them at its first update.
	h, peers := g.hosts[0], []Reading{*g.hosts[1].report, *g.hosts[2].report}
	for index := range peers {
		peers[index].MinAge, peers[index].MaxAge = StepoutInterval, StepoutInterval
	}
	h.Update(h.monotonicTime.Add(StepoutInterval), Reading{WallTime: block.NewTimestamp(g.now.Add(day + StepoutInterval))}, peers)
	if step := h.GetStep(); step.Size != day || step.Age > 2*time.Second {
		t.Errorf("the pending step is %+v, expected a day with an age of at most 2 s", step)
	}
}

func TestLastingBackwardStepIsFollowedAtHalfSpeed(t *testing.T) {
	g := newGroup(t)
	setWallOffset(-time.Minute, g.hosts...)
	g.runFor(StepoutInterval)
	g.requireError(0, 0)
	g.runFor(time.Minute)
	g.requireError(-30*time.Second, -29*time.Second)
	g.runFor(time.Minute)
	g.requireError(-time.Minute, MaxOffset-time.Minute)
	g.requireStep(0)
}

func TestTwoWrongWallClocksNeverMoveLedgerTime(t *testing.T) {
	for _, offset := range []time.Duration{day, -day, time.Second} {
		g := newGroup(t)
		g.hosts[3].isSuspended, g.hosts[4].isSuspended = true, true
		setWallOffset(offset, g.hosts[:2]...)
		g.runFor(2 * StepoutInterval)
		g.requireError(0, 0)
	}
}

func TestTwoWrongMonotonicClocksDoNotMoveLedgerTime(t *testing.T) {
	for _, extraTick := range []time.Duration{heartbeatInterval / 10, -heartbeatInterval / 10} {
		g := newGroup(t)
		g.hosts[0].extraTick, g.hosts[1].extraTick = extraTick, extraTick
		for _, offset := range []time.Duration{0, day, -day} {
			setWallOffset(offset, g.hosts...)
			g.runFor(10 * time.Minute)
			g.requireError(-tolerance, tolerance)
		}
	}
}

func TestDelayedReportsDoNotMoveLedgerTime(t *testing.T) {
	g := newGroup(t)
	g.delay = 10 * time.Second
	g.runFor(time.Minute)
	g.requireError(0, 0)
	g.requireStep(0)
}

func TestSuspendedHostsTakeTheTimeFromOneThatKeptRunning(t *testing.T) {
	g := newGroup(t)
	for hostCount := 1; hostCount < len(g.hosts); hostCount++ {
		g.suspendHosts(time.Minute, g.hosts[:hostCount]...)
		g.runFor(time.Second)
		g.requireError(-tolerance, 0)
	}
}

func TestSuspendOfAllHostsIsAPendingStep(t *testing.T) {
	g := newGroup(t)
	g.suspendHosts(time.Minute, g.hosts...)
	g.runFor(StepoutInterval - time.Second)
	g.requireError(-time.Minute, -time.Minute)
	g.runFor(2 * time.Second)
	g.requireError(0, 0)
}

func TestRestartOfAllHosts(t *testing.T) {
	for name, test := range map[string]struct {
		stopTime, wallOffset, expectedError time.Duration
		hasNode, isNewChain                 bool
	}{
		"a short stop":                      {stopTime: 59 * time.Minute},
		"a long stop":                       {stopTime: 61 * time.Minute, expectedError: -61*time.Minute - peerTimeout - heartbeatInterval},
		"clocks behind the log":             {wallOffset: -day, expectedError: -peerTimeout - heartbeatInterval},
		"the first start, long after init":  {stopTime: year, isNewChain: true},
		"a long stop beside a running node": {stopTime: day, hasNode: true},
		"a step beside a running node":      {stopTime: time.Minute, wallOffset: 30 * time.Minute, hasNode: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.restartHosts(g.hosts...)
			// One host has lost its disk.
			g.now, g.hosts[0].loggedTime = g.now.Add(test.stopTime), 0
			setWallOffset(test.wallOffset, g.hosts...)
			for _, h := range g.hosts {
				if test.isNewChain {
					h.loggedTime = 0
				}
			}
			g.runFor(peerTimeout / 2)
			for _, h := range g.hosts {
				if test.hasNode {
					h.ObserveNode(Sample{block.NewTimestamp(g.now), h.monotonicTime}, 0)
				}
				h.ObserveNode(Sample{At: h.monotonicTime}, 0) // A node that has restarted too.
			}
			g.runFor(peerTimeout)
			g.requireError(test.expectedError, test.expectedError)
			setWallOffset(0, g.hosts...)
			g.runFor(StepoutInterval)
			g.requireError(-time.Second, 0)
		})
	}
}

func TestRestartWaitsForMoreNodesIfTheFirstDisagreesWithTheClocks(t *testing.T) {
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	g.now = g.now.Add(time.Minute)
	// The first node was suspended, or has read an old heartbeat after a pause.
	for _, lag := range []time.Duration{30 * time.Second, 0} {
		for _, h := range g.hosts {
			h.ObserveNode(Sample{block.NewTimestamp(g.now.Add(-lag)), h.monotonicTime}, 0)
		}
		g.runFor(peerTimeout / 2)
	}
	g.requireError(0, 0)
}

func TestLedgerTimeIsNeverBeforeTheLog(t *testing.T) {
	g := newGroup(t)
	for _, h := range g.hosts {
		h.loggedTime = block.NewTimestamp(g.now.Add(day))
	}
	g.runFor(time.Second)
	g.requireError(day-heartbeatInterval, day)
}

func TestFirstStartWaitsForMoreClocksIfAMajorityDisagrees(t *testing.T) {
	g := newGroup(t)
	for _, h := range g.hosts {
		h.Clock, h.report = Clock{Majority: 3}, nil
	}
	setWallOffset(-year, g.hosts[0])
	g.suspendHosts(peerTimeout/2, g.hosts[3:]...)
	g.runFor(peerTimeout)
	g.requireError(0, 0)
}

func TestStepNearTheLimitStaysPendingDespiteJitter(t *testing.T) {
	g := newGroup(t)
	for _, offset := range []time.Duration{MaxOffset + tolerance, MaxOffset - tolerance} {
		setWallOffset(offset, g.hosts...)
		g.runFor(time.Second)
		g.requireStep(offset)
	}
}

func TestLeadChangesOnlyOnEvidence(t *testing.T) {
	g := newGroup(t)
	var lead time.Duration
	for _, stage := range []struct {
		wallOffset, delay, expected time.Duration
		silentCount                 int
	}{
		{delay: time.Hour},
		{wallOffset: -time.Minute, expected: time.Minute + leadMargin},
		{wallOffset: -time.Minute - leadMargin/2, expected: time.Minute + leadMargin},
		{wallOffset: -time.Minute + leadMargin/2, expected: time.Minute + leadMargin},
		{wallOffset: -time.Minute, delay: time.Hour, expected: time.Minute + leadMargin},
		{silentCount: 3, expected: time.Minute + leadMargin},
		{wallOffset: -time.Minute / 2, expected: time.Minute/2 + leadMargin},
		{wallOffset: time.Minute},
	} {
		g.delay = stage.delay
		setWallOffset(stage.wallOffset, g.hosts...)
		g.suspendHosts(2*time.Second, g.hosts[:stage.silentCount]...)
		lead = g.hosts[4].ReviseLead(lead)
		if lead != stage.expected {
			t.Fatalf("the lead is %v in the stage %+v", lead, stage)
		}
	}
}

func TestRestartWithSlowReportsLeavesNoStep(t *testing.T) {
	for _, hasNode := range []bool{false, true} {
		g := newGroup(t)
		g.restartHosts(g.hosts...)
		g.suspendHosts(time.Minute, g.hosts...)
		g.delay = 3 * time.Second
		for _, h := range g.hosts {
			if hasNode {
				h.ObserveNode(Sample{block.NewTimestamp(g.now.Add(-g.delay)), h.monotonicTime}, 0)
			}
		}
		g.runFor(5 * time.Second)
		g.delay = 0
		g.runFor(5 * time.Second)
		g.requireStep(0)
		g.requireError(-tolerance, tolerance)
	}
}
