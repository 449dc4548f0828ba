package election

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// testReplica is an election with the least of a replica around it.
type testReplica struct {
	election    Election
	member      peers.Member
	isDown      bool
	isStopping  bool
	isStalled   bool
	lacksChain  bool
	isCutOffTo  []string
	hasResigned bool
}

// testShard delivers statuses and grants claims at once.
type testShard struct {
	status          chain.ShardStatus
	replicas        []*testReplica
	ticks           int
	isChainElecting bool
	stepDelay       time.Duration
	output          strings.Builder
}

func (s *testShard) findReplica(name string) *testReplica {
	return s.replicas[slices.IndexFunc(s.replicas, func(r *testReplica) bool { return r.member.Name == name })]
}

func (s *testShard) logEvent(format string, arguments ...any) {
	fmt.Fprintf(&s.output, "%v: %s\n", time.Duration(s.ticks)*TickInterval, fmt.Sprintf(format, arguments...))
}

func (s *testShard) runReplica(r *testReplica, step func(*Input) Decision) {
	// A stalled replica stays connected, but learns of no new epoch.
	status := r.member.Status
	if r.isStalled && status.GetEpoch() != uint64(s.status.Epoch) {
		return
	}
	if status.GetEpoch() != uint64(s.status.Epoch) {
		status.Epoch, status.Successor, status.Warm, r.hasResigned = uint64(s.status.Epoch), "", false, false
	}
	status.Leading = s.status.Leader == r.member.Name && s.status.Incarnation == r.member.Incarnation && !r.hasResigned
	input := &Input{Shard: &s.status, Own: r.member, IsStopping: r.isStopping, IsChainElecting: s.isChainElecting, StepDelay: detector.NewStepDelay(s.stepDelay)}
	for _, other := range s.replicas {
		member := other.member
		member.IsConnected = !other.isDown && !slices.Contains(r.isCutOffTo, member.Name) && !slices.Contains(other.isCutOffTo, r.member.Name)
		member.IsStopping = other.isStopping
		input.Voters = append(input.Voters, member)
	}
	decision := step(input)
	status.TrustedEpoch = uint64(decision.TrustedEpoch)
	status.Warm = status.GetWarm() || decision.IsSuccessor
	if decision.Successor != "" {
		status.Successor = decision.Successor
	}
	if decision.Successor != "" && s.findReplica(decision.Successor).member.Status.GetWarm() {
		r.hasResigned = true
		s.logEvent("%s resigns for %s", r.member.Name, decision.Successor)
	}
	if decision.ShouldClaim && s.isChainElecting {
		s.logEvent("%s claims", r.member.Name)
	} else if decision.ShouldClaim && !r.lacksChain {
		s.status = chain.ShardStatus{Epoch: s.status.Epoch + 1, Leader: r.member.Name, Incarnation: r.member.Incarnation}
		s.logEvent("%s leads epoch %d", r.member.Name, s.status.Epoch)
	}
}

func (s *testShard) run(duration time.Duration) string {
	s.ticks = 0
	s.output.Reset()
	for ; s.ticks < int(duration/TickInterval); s.ticks++ {
		for round := range 5 {
			for _, r := range s.replicas {
				if !r.isDown && round < 4 {
					s.runReplica(r, r.election.Step)
				} else if !r.isDown {
					s.runReplica(r, r.election.Tick)
				}
			}
		}
	}
	return s.output.String()
}

// TestScenarios runs the files in testdata. Each command may have these arguments, and then runs for=DURATION:
//
//	start replicas=(a,b,c)   creates the shard, the preferred leader first
//	set NAME down | up | restart | stopping | avoids-leading | state-only | stalled | no-chain | warm | latency=D | cpu-delay=D | unconfirmed-delay=D | lacks-prover=B | eligible=B | catching-up=B | cut=(NAMES)
//	wait [chain-electing=B] [step-delay=D]
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *testShard
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			var duration time.Duration
			var r *testReplica
			for _, argument := range data.CmdArgs {
				switch argument.Key {
				case "for":
					data.ScanArgs(t, "for", &duration)
				case "replicas":
					s = new(testShard)
					for _, name := range argument.Vals {
						s.replicas = append(s.replicas, &testReplica{member: peers.Member{Name: name, Status: &wire.ReplicaStatus{Eligible: true}}})
					}
				case "down", "up":
					r.isDown = argument.Key == "down"
				case "restart":
					*r = testReplica{member: peers.Member{Name: r.member.Name, Incarnation: r.member.Incarnation + 1, Status: &wire.ReplicaStatus{Eligible: true}}}
				case "stopping":
					r.isStopping, r.member.Status.AvoidsLeading = true, true
				case "avoids-leading":
					r.member.Status.AvoidsLeading = true
				case "state-only":
					r.member.Status.AvoidsLeading, r.member.Status.MissingHistoryNumber = true, 1
				case "warm":
					r.member.Status.Warm = true
				case "chain-electing":
					s.isChainElecting = argument.Vals[0] == "true"
				case "step-delay":
					data.ScanArgs(t, "step-delay", &s.stepDelay)
				case "stalled":
					r.isStalled = true
				case "no-chain":
					r.lacksChain = true
				case "latency":
					r.member.Latency, _ = time.ParseDuration(argument.Vals[0])
				case "cpu-delay":
					data.ScanArgs(t, "cpu-delay", &r.member.CPUDelay)
				case "unconfirmed-delay":
					data.ScanArgs(t, "unconfirmed-delay", &r.member.UnconfirmedDelay)
				case "lacks-prover":
					r.member.Status.LacksProver = argument.Vals[0] == "true"
				case "eligible":
					r.member.Status.Eligible = argument.Vals[0] == "true"
				case "catching-up":
					r.member.Status.IsNodeCatchingUp = argument.Vals[0] == "true"
				case "cut":
					r.isCutOffTo = argument.Vals
				default:
					r = s.findReplica(argument.Key)
				}
			}
			return s.run(duration)
		})
	})
}

func TestReplicaThatAvoidsLeadingOutwaitsTheBackoffOfOthers(t *testing.T) {
	for _, avoidsLeading := range []bool{false, true} {
		own := peers.Member{Name: "a", IsConnected: true, Status: &wire.ReplicaStatus{Epoch: 2, Eligible: true, AvoidsLeading: avoidsLeading}}
		holder := peers.Member{Name: "b", IsConnected: true, Status: &wire.ReplicaStatus{Epoch: 2, Eligible: true}}
		input := &Input{Shard: &chain.ShardStatus{Epoch: 2, Leader: "b"}, Own: own, Voters: []peers.Member{own, holder}}
		const maxGraceTicks = graceTicks << maxBackoffShift
		var e Election
		for !e.Tick(input).ShouldClaim {
			if e.ticks > 2*maxGraceTicks {
				t.Fatalf("no claim after %d ticks with AvoidsLeading %t", e.ticks, avoidsLeading)
			}
		}
		if (e.ticks > maxGraceTicks) != avoidsLeading {
			t.Errorf("claimed after %d ticks with AvoidsLeading %t; the longest grace period is %d", e.ticks, avoidsLeading, maxGraceTicks)
		}
	}
}

func TestShardReturnsToADistantRegion(t *testing.T) {
	own := &peers.Member{Latency: 33 * time.Millisecond}
	for allowance, expected := range map[time.Duration]bool{0: false, 30 * time.Millisecond: true} {
		voter := &peers.Member{IsConnected: true, Latency: 90 * time.Millisecond, Allowance: allowance, Status: &wire.ReplicaStatus{Eligible: true}}
		if actual := isFit(voter, own); actual != expected {
			t.Errorf("with an allowance of %v, isFit is %t, expected %t", allowance, actual, expected)
		}
	}
}
