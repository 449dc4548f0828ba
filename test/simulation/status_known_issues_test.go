package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugStatusShowsTheStallOfARelayedShard(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.blockLinks(s.nodes[1:2], s.nodes[:1], 1, 1)
	s.pause(s.provers...)
	s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
	s.runFor(12 * time.Second)
	s.requireProblem("has waited") // node-3 has a link to the leader.
	var reports []*wire.ReplicaReport
	s.nodes[1].node.GetReplicaReports(time.Second, func(received []*wire.ReplicaReport) { reports = received })
	s.runFor(2 * time.Second)
	var err error
	if !slices.ContainsFunc(reports, func(report *wire.ReplicaReport) bool { return strings.Contains(report.GetProblem(), "has waited") }) {
		err = fmt.Errorf("none of the %d reports at node-2 has the leader's problem", len(reports))
	}
	knownbug.ExpectFailure(t, "none of the [1-9][0-9]* reports", err)
}
