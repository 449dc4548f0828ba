package ledgertime

import (
	"testing"
	"time"
)

func (g *group) requireMaxLag(expected time.Duration) {
	g.t.Helper()
	for index, h := range g.hosts {
		if actual := h.GetMaxLag(); !h.isSuspended && (actual < expected || actual > expected+min(expected, 5*time.Second)) {
			g.t.Fatalf("after %v, host %d has the lag %v, expected %v", g.now.Sub(startTime), index, actual, expected)
		}
	}
}

func newGroupAfterStop(t *testing.T, stopTime, wallOffset time.Duration) *group {
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	g.now = g.now.Add(stopTime)
	setWallOffset(wallOffset, g.hosts...)
	g.runFor(3 * time.Second)
	return g
}

func TestLagOfALongStopOutlastsRestartsUntilTheStepIsAdopted(t *testing.T) {
	g := newGroupAfterStop(t, day, 0)
	for _, h := range g.hosts {
		g.restartHosts(h)
		g.runFor(time.Second)
		g.requireMaxLag(day)
	}
	nodeTime, nodeLag := g.hosts[0].GetTime(g.hosts[0].monotonicTime), g.hosts[0].GetMaxLag()
	g.restartHosts(g.hosts...)
	for _, h := range g.hosts {
		h.ObserveNode(Sample{nodeTime, h.monotonicTime}, nodeLag)
	}
	g.runFor(3 * time.Second)
	g.requireMaxLag(day)
	g.runFor(StepoutInterval)
	g.requireMaxLag(0)

	setWallOffset(day, g.hosts[:2]...)
	g.runFor(3 * time.Second)
	g.requireMaxLag(0)
}

func TestForwardStepOfAMajorityIsALagUntilItIsCorrected(t *testing.T) {
	g := newGroup(t)
	for _, offset := range []time.Duration{day, 0} {
		setWallOffset(offset, g.hosts...)
		g.runFor(3 * time.Second)
		g.requireMaxLag(offset)
	}
}

func TestLagEndsWhenTheClocksAreCorrected(t *testing.T) {
	g := newGroupAfterStop(t, 0, day)
	g.requireMaxLag(day)
	setWallOffset(g.hosts[0].GetTime(g.hosts[0].monotonicTime).Time().Sub(g.now), g.hosts...)
	g.runFor(2 * time.Second)
	g.requireMaxLag(0)
}

func TestClocksThatAreSetAfterTheStartRevealTheLag(t *testing.T) {
	g := newGroupAfterStop(t, day, -year)
	setWallOffset(0, g.hosts...)
	g.runFor(2 * time.Second)
	g.requireMaxLag(day)
}

func TestOnlyASuspendOfAllHostsLeavesALag(t *testing.T) {
	for hostCount, expected := range map[int]time.Duration{2: 0, 4: 0, 5: time.Minute} {
		g := newGroup(t)
		g.suspendHosts(time.Minute, g.hosts[:hostCount]...)
		for _, h := range g.hosts[:hostCount] {
			h.ObserveSuspend(h.monotonicTime, time.Minute)
		}
		for _, duration := range []time.Duration{2 * time.Second, time.Minute} {
			g.runFor(duration)
			g.requireMaxLag(expected)
		}
	}
}

func TestReadingsFromBeforeASuspendEndNoLag(t *testing.T) {
	g := newGroup(t)
	g.now = g.now.Add(day)
	for _, h := range g.hosts {
		h.ObserveSuspend(h.monotonicTime, day)
	}
	for range 15 * time.Second / heartbeatInterval {
		g.runFor(heartbeatInterval)
		g.requireMaxLag(day)
	}
}
