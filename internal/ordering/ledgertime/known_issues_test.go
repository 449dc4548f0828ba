package ledgertime

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestOneWrongClockDoesNotAdvanceAStartWithSlowReports(t *testing.T) {
	g := newGroup(t)
	g.restartHosts(g.hosts...)
	g.suspendHosts(time.Minute, g.hosts...)
	h := g.hosts[0]
	g.delay, h.wallOffset = 5*time.Second, 5*time.Second
	for count := 0; count < 10 && h.GetTime(h.monotonicTime) == 0; count++ {
		g.runFor(g.tickInterval)
	}
	var err error
	if offset := h.GetTime(h.monotonicTime).Time().Sub(g.now); offset > MaxOffset {
		err = fmt.Errorf("ledger time starts %v ahead", offset)
	}
	knownbug.ExpectFailure(t, "starts 5s ahead", err)
}
