package status

import (
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
)

// maxClockOffset is above ledgertime.MaxOffset plus the delays with which this node learns the two times.
const maxClockOffset = 5 * time.Second

// addClockProblems names a pending step, and each clock that agrees neither with it nor with ledger time. ownOffset is
// this node's wall clock minus ledger time.
func (s statusBuilder) addClockProblems(orderers []client.OrdererStatus, ownOffset time.Duration) {
	step := ledgertime.Step{Size: -s.view.GetLead()}
	for _, orderer := range orderers {
		if orderer.Name == s.OrderingLeader && orderer.PendingStep.Size != 0 {
			step = orderer.PendingStep
		}
	}
	const stepFormat = "the orderers' clocks are %s ledger time: "
	switch remaining := max(ledgertime.StepoutInterval-step.Age, 0).Round(time.Second); {
	case step.Size > 0:
		s.addProblem(stepFormat+"unless they are corrected, expiry and dates follow them in %v", describeOffset(step.Size), remaining)
	case step.Size < 0:
		s.addProblem(stepFormat+"an operation that depends on an expiry between the two is refused as unavailable", describeOffset(step.Size))
	}
	for _, name := range discovery.ListProcesses(s.view.Config) {
		process := s.processes[name]
		if offset := ownOffset + process.ClockOffset; process.Hello != nil && min(offset.Abs(), (offset-step.Size).Abs()) > maxClockOffset {
			s.addProblem("the clock of %s is %s ledger time", name, describeOffset(offset))
		}
	}
}

func describeOffset(offset time.Duration) string {
	offset = offset.Round(time.Second)
	if offset < 0 {
		return offset.Abs().String() + " behind"
	}
	return offset.String() + " ahead of"
}
