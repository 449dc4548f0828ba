package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
)

// runLossScenario runs script under load for several seeds, on six nodes with three replicas per shard, and then makes all the usual checks.
func runLossScenario(t *testing.T, script func(*simulation), overrides ...func(*parameters)) {
	t.Helper()
	for offset := range (*seedCount + 3) / 4 {
		seed := *firstSeed + offset
		s := newSimulation(seed, getLogOutput(), append([]func(*parameters){func(p *parameters) {
			p.nodeCount, p.replicaCount, p.callInterval = 6, 3, max(p.callInterval, 100*time.Millisecond)
		}}, overrides...)...)
		if err := s.run(func() {
			s.startClients()
			s.requireRecovery()
			s.runFor(s.DrawDuration(0, 2*time.Second))
			script(s)
		}); err != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./test/simulation -run '%s' -seed %[1]d -seeds 1 -log", seed, err, t.Name())
		}
	}
}

// runOperatorTask returns once task has ended.
func (s *simulation) runOperatorTask(name string, task func(operator)) {
	s.startOperatorTask(name, task)
	s.waitForOperator()
}

func (s *simulation) setDeadNodeTimeout(timeout time.Duration) {
	s.runOperatorTask("change of the dead node timeout", func(o operator) {
		callAdmin(o, (*admin.Service).SetDeadNodeTimeout, &pollardv1.SetDeadNodeTimeoutRequest{Timeout: durationpb.New(timeout)})
	})
}

// waitForPlacements polls isReached with the newest configuration.
func (s *simulation) waitForPlacements(expected string, isReached func() bool) {
	s.waitUntilResolved(func() string {
		s.observeNodes()
		if !isReached() {
			return "expected " + expected
		}
		return ""
	})
}

// waitUntilEmptied also checks the limit of the automatic moves.
func (s *simulation) waitUntilEmptied(nodes ...*machine) {
	s.waitForPlacements("the dead nodes to host nothing", func() bool {
		moves := slices.DeleteFunc(slices.Clone(s.config.GetPlacements()), func(current *wire.Placement) bool {
			return !placement.IsAutomatic(current) || len(current.GetRepairReplicas()) > 0
		})
		if len(moves) > placement.MaxAutomaticMoves {
			s.failf("%d replicas move at a time, expected at most %d", len(moves), placement.MaxAutomaticMoves)
		}
		return !slices.ContainsFunc(nodes, func(m *machine) bool { return len(chain.ListHostedShards(s.config, m.name)) > 0 })
	})
}

// requirePlacementsKept runs for three times the shortest dead node timeout.
func (s *simulation) requirePlacementsKept() {
	s.observeNodes()
	before := &wire.Config{Placements: s.config.GetPlacements()}
	s.runFor(3 * deadnodes.MinTimeout)
	s.observeNodes()
	if !proto.Equal(before, &wire.Config{Placements: s.config.GetPlacements()}) {
		s.failf("the placements have changed from %v to %v, expected no move", before.GetPlacements(), s.config.GetPlacements())
	}
}

func TestReplicasOfADeadNodeMoveSoThatTheNextFailureStopsNoShard(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.setDeadNodeTimeout(deadnodes.MinTimeout)
		victims := drawSubset(s.Scheduler, 2, s.listReplicas(0))
		defer s.crash(victims[0])()
		s.waitUntilEmptied(victims[0])
		defer s.crash(victims[1])()
		s.requireFinality(excludeMachines(s.nodes, victims)[0], s.listShards())
	}, func(p *parameters) {
		if !p.areProversPinned && !p.hasLocation {
			p.shardCount = 10
		}
	})
}

func TestNodeThatReturnsDuringItsReplacementLosesNothing(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.setDeadNodeTimeout(deadnodes.MinTimeout)
		victim := drawElement(s.Scheduler, s.listReplicas(0)...)
		undo := drawElement(s.Scheduler, s.crash, s.isolate, s.pause)(victim)
		s.waitForPlacements(victim.name+" to count as dead", func() bool { return chain.IsAbsent(s.config, victim.name) })
		s.runFor(s.DrawDuration(0, 2*time.Second))
		undo()
		s.waitForPlacements("every move to end", func() bool {
			return !chain.IsAbsent(s.config, victim.name) && !slices.ContainsFunc(s.config.GetPlacements(), placement.IsMoving)
		})
		// The returned node counts again, so any other may fail.
		other := drawElement(s.Scheduler, excludeMachines(s.nodes, []*machine{victim})...)
		s.requireRecovery()
		defer s.crash(other)()
		s.requireFinality(victim, s.listShards())
	})
}

func TestNothingMovesByItself(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*simulation) (undo func()){
		"while over a third of the nodes are silent": func(s *simulation) func() { return s.crash(drawSubset(s.Scheduler, 3, s.nodes)...) },
		"for one broken link":                        func(s *simulation) func() { return s.blockLinks(s.nodes[:1], s.nodes[1:2], 1, 1) },
		"with a timeout of 0": func(s *simulation) func() {
			s.setDeadNodeTimeout(0)
			return s.crash(s.listReplicas(0)[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation, _, _ *machine) {
				s.setDeadNodeTimeout(deadnodes.MinTimeout)
				defer startFault(s)()
				s.requirePlacementsKept()
			}, func(p *parameters) { p.nodeCount, p.replicaCount = 6, 3 })
		})
	}
}

// loseMajority kills all replicas of shard 0 but one, once that has the tip. The other hosts of the shard stay.
func (s *simulation) loseMajority() (victims []*machine, restart func()) {
	s.observeNodes()
	replicas := drawSubset(s.Scheduler, s.replicaCount, s.listReplicas(0))
	// A replica that was slow may lack the newest block, which the operator can then only get from a dead node.
	defer s.pause(s.provers...)()
	s.runFor(time.Second)
	return replicas[1:], s.crash(replicas[1:]...)
}

func TestShardWithoutAMajorityIsRepairedByItself(t *testing.T) {
	t.Parallel()
	for _, isMoving := range []bool{false, true} {
		t.Run(fmt.Sprint("isMoving=", isMoving), func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				s.setDeadNodeTimeout(deadnodes.MinTimeout)
				if isMoving {
					s.interruptMove()
				}
				victims, restart := s.loseMajority()
				s.waitUntilEmptied(victims...)
				s.requireFinality(excludeMachines(s.nodes, victims)[0], s.listShards())
				if s.config.GetLastRepairs() == nil {
					s.failf("the configuration records no repair")
				}
				restart()
			})
		})
	}
}

// interruptMove leaves shard 0 in the first or the second phase of a move.
func (s *simulation) interruptMove() {
	outgoing, awaitsSwap := drawElement(s.Scheduler, s.listReplicas(0)...), s.DrawBool(0.7)
	s.runOperatorTask("interrupted move", func(o operator) {
		callAdmin(o, (*admin.Service).SetDraining, &pollardv1.SetDrainingRequest{Node: outgoing.name, Draining: true})
		o.retryCall(func(ctx context.Context, backend adminBackend) error {
			_, err := admin.NewService(backend, backend, o.logger).Rebalance(ctx, new(pollardv1.RebalanceRequest))
			s.observeNodes()
			if current := s.config.GetPlacements()[0]; err == nil && (!placement.IsMoving(current) || awaitsSwap && current.GetSwapVersion() == 0) {
				return fmt.Errorf("the placement of shard 0 is %v", current)
			}
			return err
		})
		callAdmin(o, (*admin.Service).SetDraining, &pollardv1.SetDrainingRequest{Node: outgoing.name})
	})
}

func TestRepairWaitsForTheTipAndIsCancelledWhenTheMajorityReturns(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.setDeadNodeTimeout(deadnodes.MinTimeout)
		replicas, expected := s.listReplicas(0), s.config.GetPlacements()[0]
		heal := s.isolate(replicas[0])
		s.requireFinality(replicas[1], []block.ShardID{0})
		restart := s.crash(replicas[1:]...)
		heal()
		s.waitForPlacements("a repair of shard 0", func() bool { return len(s.config.GetPlacements()[0].GetRepairReplicas()) > 0 })
		s.runFor(5 * time.Second)
		s.observeNodes()
		if !slices.Equal(s.config.GetPlacements()[0].GetReplicas(), expected.GetReplicas()) {
			s.failf("shard 0 has the placement %v, expected the replicas with its newest block to stay", s.config.GetPlacements()[0])
		}
		restart()
		s.waitForPlacements("every move to end", func() bool { return !slices.ContainsFunc(s.config.GetPlacements(), placement.IsMoving) })
	}, func(p *parameters) { p.hasLocation = false })
}

// With a timeout below the permitted one, most random faults start moves and repairs, and most of those meet the next fault.
func TestSeedsWithAShortDeadNodeTimeout(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 3) / 4 {
		runSeed(t, *firstSeed+offset, func(p *parameters) {
			p.nodeCount, p.deadNodeTimeoutMicros = max(p.nodeCount, 6), new(uint64(time.Second.Microseconds()))
		})
	}
}
