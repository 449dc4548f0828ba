package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// toleratedFault is a lasting fault, during which every shard that still has a majority of its replicas
// and a prover must order transfers.
type toleratedFault struct {
	name string
	// start returns the machines that the fault takes out of service.
	start func(*simulation) (lost []*machine, undo func())
	// dropsNothing means that every operation that is accepted meanwhile must be ordered in its block.
	dropsNothing bool
}

var toleratedFaults = []toleratedFault{
	{"the ordering leader is lost", func(s *simulation) ([]*machine, func()) { return s.disable(s.findOrderingLeader()) }, true},
	{"a prover is lost", func(s *simulation) ([]*machine, func()) { return s.disable(drawElement(s.Scheduler, s.provers...)) }, true},
	{"a prover is slow", func(s *simulation) ([]*machine, func()) {
		slow := drawSubset(s.Scheduler, 1, s.provers)
		return slow, slowProver(slow[0])
	}, true},
	{"all provers stall and return", func(s *simulation) ([]*machine, func()) {
		resume := s.pause(s.provers...)
		s.runFor(drawElement(s.Scheduler, 5*time.Second, 20*time.Second))
		resume()
		return nil, func() {}
	}, true},
	{"a node is lost", func(s *simulation) ([]*machine, func()) { return s.disable(drawElement(s.Scheduler, s.nodes...)) }, false},
	{"a node loses one kind of peer", func(s *simulation) ([]*machine, func()) {
		lost := drawSubset(s.Scheduler, 1, s.nodes)
		directions := drawElement(s.Scheduler, [2]float64{1, 1}, [2]float64{1, 0}, [2]float64{0, 1})
		return lost, s.blockLinks(lost, drawElement(s.Scheduler, s.orderers, s.provers, excludeMachines(s.nodes, lost)), directions[0], directions[1])
	}, false},
	{"the ordering leader is partitioned", func(s *simulation) ([]*machine, func()) {
		return nil, s.partition([]*machine{s.findOrderingLeader()})
	}, false},
	{"two orderers and a node are lost", func(s *simulation) ([]*machine, func()) {
		return s.disable(append(drawSubset(s.Scheduler, 2, s.orderers), drawElement(s.Scheduler, s.nodes...))...)
	}, false},
	{"three orderers crash and one returns", func(s *simulation) ([]*machine, func()) {
		crashed := drawSubset(s.Scheduler, 3, s.orderers)
		undo, restart := s.crash(crashed[1:]...), s.crash(crashed[0])
		s.runFor(s.DrawDuration(0, 3*time.Second))
		restart()
		return nil, undo
	}, false},
	{"all replicas of a shard are lost", func(s *simulation) ([]*machine, func()) { return s.disable(s.listReplicas(s.drawShard())...) }, false},
}

func (s *simulation) disable(machines ...*machine) ([]*machine, func()) {
	return machines, drawElement(s.Scheduler, s.crash, s.pause, s.isolate)(machines...)
}

func (s *simulation) requireTolerance(current toleratedFault) {
	s.logger.Info("tolerated fault: " + current.name)
	firstAttempt := len(s.attempts)
	lost, undo := current.start(s)
	s.runFor(s.DrawDuration(0, 2*time.Second))
	if gateways := excludeMachines(s.nodes, lost); len(gateways) > 0 {
		s.requireFinality(drawElement(s.Scheduler, gateways...), s.listServiceableShards(lost))
	}
	undo()
	attempts := s.attempts[firstAttempt:]
	if s.failure != nil {
		s.failure = fmt.Errorf("while %s: %w", current.name, s.failure)
	} else if current.dropsNothing {
		// The blocks of this phase must be ordered before other faults may drop them. An operation that waits for ordered state or
		// for an escrow runs after later ones, so the probes follow the end of every call.
		s.waitUntilResolved(func() string {
			if index := slices.IndexFunc(attempts, func(current *attempt) bool { return !current.isFinished }); index >= 0 {
				return fmt.Sprintf("%v does not end", attempts[index].invocation)
			}
			return ""
		})
		s.requireFinality(s.nodes[0], s.listShards())
		s.deferCheck(func(reference *model) error { return reference.checkNothingDropped(current.name, attempts) })
	}
}

func (s *simulation) listServiceableShards(lost []*machine) []block.ShardID {
	return slices.DeleteFunc(s.listShards(), func(id block.ShardID) bool {
		replicas := s.listReplicas(id)
		hasProver := slices.ContainsFunc(s.config.GetProvers(), func(prover *wire.ProverConfig) bool {
			return !prover.GetRevoked() && (len(prover.GetShards()) == 0 || slices.Contains(prover.GetShards(), uint32(id))) &&
				!slices.ContainsFunc(lost, func(m *machine) bool { return m.name == prover.GetName() })
		})
		return !hasProver || len(excludeMachines(replicas, lost)) < chain.ComputeMajority(len(replicas))
	})
}

func (m *model) checkNothingDropped(faultName string, attempts []*attempt) error {
	for _, current := range attempts {
		ordered := m.records[current.operation.Key()]
		for _, answer := range current.receipts {
			if answer.Status.IsPending() && (ordered == nil || ordered.entry.Header.Epoch != answer.Epoch) {
				return fmt.Errorf("while %s: an accepted operation was dropped: %v got %+v", faultName, current.invocation, answer.Receipt)
			}
		}
	}
	return nil
}
