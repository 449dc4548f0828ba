package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestNodeWithoutALinkToTheLeaderCompletesAPayment(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		defer s.blockLinks([]*machine{other}, []*machine{leader}, 1, 1)()
		_, answer := s.waitForReceipt(other, s.newTransfer(1, 5))
		if err := checkFinal(answer); err != nil {
			s.failf("payment: %v", err)
		}
	})
}

func TestReplicaReportsTheHeightOfAHoldEnding(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		holds, voids := s.newHoldAndVoid()
		hold, _ := s.waitForReceipt(leader, holds)
		_, ending := s.waitForReceipt(leader, voids)
		if err := checkFinal(ending); err != nil {
			s.failf("void: %v", err)
		}
		defer s.isolate(s.orderers...)()
		var answers []receipt.Receipt
		s.lookUp(other, []*attempt{hold}, func(found []receipt.Receipt) { answers = found })
		s.runUntil(time.Minute, func() bool { return answers != nil })
		if answers[0].HoldEndingHeight != ending.Height {
			s.failf("the lookup returned %+v, expected an ending at height %d", answers[0], ending.Height)
		}
	})
}

func TestIsolatedReplicaDoesNotShowAnEndedHoldAsOpen(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		holds, voids := s.newHoldAndVoid()
		hold, _ := s.waitForReceipt(leader, holds)
		s.runFor(time.Second)
		defer s.isolate(leader)()
		if _, ending := s.waitForReceipt(other, voids); checkFinal(ending) != nil {
			s.failf("void: %v", checkFinal(ending))
		}
		var answers []receipt.Receipt
		s.lookUp(leader, []*attempt{hold}, func(found []receipt.Receipt) { answers = found })
		s.runUntil(time.Minute, func() bool { return answers != nil })
		if answers[0].Status != receipt.StatusUnknown {
			s.failf("the lookup returned %+v, expected an unknown status", answers[0])
		}
	})
}

func (s *simulation) newHoldAndVoid() (holds, voids []*block.Operation) {
	holds, voids = s.newTransfer(1, 5), s.newTransfer(2, 5)
	holds[0].Kind, holds[0].Details = block.KindHold, new(block.Details)
	*voids[0] = block.Operation{Kind: block.KindVoid, ID: voids[0].ID, From: holds[0].From, Details: &block.Details{Target: holds[0].Key()}}
	return holds, voids
}

func TestReplicasReportWhetherTheyReachTheLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.blockLinks(s.nodes[1:2], s.nodes[:1], 1, 1)
	s.runFor(3 * time.Second)
	var names []string
	s.nodes[2].node.GetReplicaReports(time.Second, func(reports []*wire.ReplicaReport) {
		for _, report := range reports {
			if report.GetShard() == 0 && report.GetReachesLeader() {
				names = append(names, report.GetNode())
			}
		}
	})
	s.runFor(2 * time.Second)
	if len(names) != 1 || names[0] != "node-3" {
		t.Errorf("%q reach the leader of shard 0, expected node-3", names)
	}
}

func TestStatusShowsTheStallOfARelayedShard(t *testing.T) {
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
	if !slices.ContainsFunc(reports, func(report *wire.ReplicaReport) bool {
		return strings.Contains(report.GetLeaderProblem(), "has waited")
	}) {
		t.Errorf("none of the %d reports at node-2 has the leader's problem", len(reports))
	}
}
