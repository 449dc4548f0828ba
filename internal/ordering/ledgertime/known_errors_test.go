package ledgertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkTrueTime returns an error if the first host has a ledger time that is not the true time.
func (g *group) checkTrueTime() error {
	now := g.hosts[0].GetTime(g.hosts[0].monotonicTime)
	if offset := now.Time().Sub(g.now); now != 0 && offset.Abs() > MaxOffset {
		return fmt.Errorf("ledger time is off by %v", offset.Round(time.Minute))
	}
	return nil
}

func TestKnownBugRestartOfAllHostsAdoptsNoClockError(t *testing.T) {
	g := newGroupAfterStop(t, time.Minute, 30*time.Minute)
	knownbug.ExpectFailure(t, "off by 30m0s", g.checkTrueTime())
}

func TestKnownBugBlocksAfterALongStopHaveTheTrueTime(t *testing.T) {
	g := newGroupAfterStop(t, 2*time.Hour, 0)
	knownbug.ExpectFailure(t, "off by -2h0m0s", g.checkTrueTime())
}
