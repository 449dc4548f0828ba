package ledgertime

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestOneWrongClockDoesNotAdvanceAStartWithSlowReports(t *testing.T) {
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	g.suspendHosts(time.Minute, g.hosts...)
	g.delay, g.hosts[0].wallOffset = 5*time.Second, 5*time.Second
	for range 15 * time.Second / heartbeatInterval {
		g.runFor(heartbeatInterval)
		for index, h := range g.hosts {
			now := h.GetTime(h.monotonicTime)
			if offset := now.Time().Sub(g.now); now != 0 && (offset > MaxOffset || offset < -MaxOffset-h.GetMaxLag()) {
				t.Fatalf("the ledger time of host %d is off by %v, with a lag of %v", index, offset, h.GetMaxLag())
			}
		}
	}
	g.requireError(-2*g.delay, 0)
	g.delay = 0
	g.runFor(3 * time.Second)
	g.requireError(-tolerance, tolerance)
	g.requireStep(0)
	g.requireMaxLag(0)
}

func TestReportThatWaitedOutAPauseStartsNoLedgerTime(t *testing.T) {
	const pause = 14 * time.Second
	sentAt, loggedTime := block.NewTimestamp(startTime.Add(-pause)), block.NewTimestamp(startTime.Add(-time.Minute))
	for name, ledgerTime := range map[string]block.Timestamp{"running": sentAt, "restarted": 0} {
		clock := Clock{Majority: 3}
		for age := time.Duration(0); age < 2*MaxReadingAge; age += heartbeatInterval {
			now := startTime.Add(age)
			fresh := Reading{WallTime: block.NewTimestamp(now), LoggedTime: loggedTime}
			peers := []Reading{fresh, fresh}
			if age <= MaxReadingAge {
				peers[1] = Reading{WallTime: sentAt, LedgerTime: ledgerTime, LoggedTime: loggedTime, MinAge: age, MaxAge: age + pause}
			}
			clock.Update(now, fresh, peers)
			if clock.GetTime(now) != 0 && clock.GetTime(now) != fresh.WallTime {
				t.Fatalf("after the old report of a %s peer, ledger time is %v, expected %v", name, clock.GetTime(now).Time(), now)
			}
		}
		if clock.GetTime(startTime) == 0 {
			t.Errorf("there is no ledger time after the old report of a %s peer was replaced", name)
		}
	}
}

func TestStartFromOldLogsKeepsItsLagWhenNewerOnesJoin(t *testing.T) {
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	for _, h := range g.hosts[:3] {
		h.loggedTime = block.NewTimestamp(g.now.Add(-2 * time.Hour))
	}
	g.now = g.now.Add(18 * time.Second)
	g.suspendHosts(3*time.Second, g.hosts[3:]...)
	g.runFor(5 * time.Second)
	g.requireMaxLag(20 * time.Second)
}

func TestStartFromTheSlowReportOfANodeIsALag(t *testing.T) {
	const delay = 3 * time.Second
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	g.now = g.now.Add(20 * time.Second)
	for _, h := range g.hosts {
		h.ObserveNode(Sample{block.NewTimestamp(g.now.Add(-delay)), h.monotonicTime}, 0)
	}
	g.runFor(5 * time.Second)
	g.requireMaxLag(delay)
}
