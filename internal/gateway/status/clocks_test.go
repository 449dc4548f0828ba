package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestStatusNamesWrongClocks(t *testing.T) {
	view := &chain.View{Config: &wire.Config{
		Orderers: []*wire.OrdererConfig{{Name: "orderer"}}, Nodes: []*wire.NodeConfig{{Name: "own"}, {Name: "silent"}}, Provers: []*wire.ProverConfig{{Name: "prover"}},
	}}
	for _, test := range []struct {
		// The offsets are from ledger time.
		ordererOffset, ownOffset, proverOffset time.Duration
		expected                               []string
	}{
		{0, 2 * time.Second, -2 * time.Second, nil},
		{0, time.Hour, -time.Minute, []string{"the clock of own is 1h0m0s ahead of ledger time", "the clock of prover is 1m0s behind ledger time"}},
		{time.Hour, time.Hour, 0, []string{"the orderers' clocks are 1h0m0s ahead of ledger time: unless they are corrected, expiry and dates follow them in 14m0s"}},
		{-time.Hour, 0, 0, []string{"the orderers' clocks are 1h0m0s behind ledger time: an operation that depends on an expiry between the two is refused as unavailable"}},
	} {
		status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{OrderingLeader: "orderer"}, processes: map[string]discovery.Process{}}
		for name, offset := range map[string]time.Duration{"orderer": test.ordererOffset, "own": test.ownOffset, "prover": test.proverOffset} {
			status.processes[name] = discovery.Process{Hello: new(wire.Hello), ClockOffset: offset - test.ownOffset}
		}
		status.addClockProblems([]client.OrdererStatus{{Name: "orderer", PendingStep: ledgertime.Step{Size: test.ordererOffset, Age: time.Minute}}}, test.ownOffset)
		if !slices.Equal(status.GetProblems(), test.expected) {
			t.Errorf("problems are %q, expected %q", status.GetProblems(), test.expected)
		}
	}
}

func TestStatusNamesARecordedLeadThatNoOrdererReports(t *testing.T) {
	status := statusBuilder{view: &chain.View{Clock: &wire.ClockRecord{Lead: 60e6}}, GetStatusResponse: new(pollardv1.GetStatusResponse)}
	status.addClockProblems(nil, 0)
	if len(status.GetProblems()) != 1 || !strings.Contains(status.GetProblems()[0], "1m0s behind ledger time") {
		t.Errorf("problems are %q, expected the lead of 1 minute", status.GetProblems())
	}
}
