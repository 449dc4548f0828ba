package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// startDeadNodeScenario returns five nodes. The first blocks of shard 0 have expired, so a new replica must copy a store.
func startDeadNodeScenario(t *testing.T) *scenario {
	s := startScenario(t, func(p *parameters) {
		p.nodeCount, p.deadNodeTimeoutMicros = 5, new(uint64(deadnodes.MinTimeout.Microseconds()))
		p.hasLocation, p.localRetention, p.shardTuning.Store.SegmentBytes = true, time.Hour, 100
	})
	s.payWithReferences(3)
	s.expireAllBlocks()
	s.observeNodes()
	return s
}

// replaceDeadReplica kills a replica of shard 0, and returns an error if that is still a replica after six dead node timeouts.
func (s *scenario) replaceDeadReplica() error {
	const timeout = 6 * deadnodes.MinTimeout
	replicas := s.listReplicas(0)
	victim := replicas[len(replicas)-1]
	s.crash(victim)
	for deadline := s.Now() + timeout; slices.Contains(chain.ListHostedShards(s.config, victim.name), 0); s.observeNodes() {
		if s.Now() > deadline {
			current := s.config.GetPlacements()[0]
			return fmt.Errorf("%s still hosts shard 0 %v after its death, and the learners are %v", victim.name, timeout, current.GetLearners())
		}
		s.runFor(time.Second)
	}
	return nil
}

// The first dead node hosts nothing, but counts as silent, so over a third of the nodes seem to be cut off.
func TestKnownBugSecondDeadNodeOfFiveIsReplaced(t *testing.T) {
	t.Parallel()
	s := startDeadNodeScenario(t)
	if err := s.replaceDeadReplica(); err != nil {
		t.Fatal(err)
	}
	s.waitUntilEmptied(slices.DeleteFunc(slices.Clone(s.nodes), (*machine).isRunning)...)
	knownbug.ExpectFailure(t, `still hosts shard 0 .* the learners are \[\]`, s.replaceDeadReplica())
}

// The small disk is above the reserve that excludes a successor, and below the one that a copy leaves. Each of the two spare
// nodes has it in turn, so the result does not depend on the choice of the successor.
func TestKnownBugAutomaticMoveAvoidsADiskWithoutSpaceForTheCopy(t *testing.T) {
	t.Parallel()
	var errs []error
	for spareIndex := range 2 {
		s := startDeadNodeScenario(t)
		excludeMachines(s.nodes, s.listReplicas(0))[spareIndex].disk.AvailableBytes = store.ReserveBytes + store.ReserveBytes/4
		errs = append(errs, s.replaceDeadReplica())
	}
	if !slices.Contains(errs, nil) {
		t.Errorf("no move has ended, expected the one to the large disk to end: %v", errs)
	}
	knownbug.ExpectFailure(t, `still hosts shard 0 .* the learners are \[node-\d\]`, errors.Join(errs...))
}

// The refusal prevents a loss, but no consent to that loss overrides it.
func TestKnownBugRecoveryHasAWayOutIfANodeHasSeenMoreThanTheLogs(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	lost := s.orderers[:3]
	heal := s.isolate(s.orderers[3:]...)
	s.requireFinality(s.nodes[0], s.listShards())
	s.crash(lost...)
	heal()
	runRecovery := func() (refusal error) {
		s.startRecovery(lost, func(err error) bool {
			refusal = err
			return false
		})
		s.waitForOperator()
		return refusal
	}
	refusal := runRecovery()
	if height := parseDiscardAdvice(refusal); height != nil {
		s.recoveryFlags = &pollardv1.RecoverClusterRequest{DiscardAbove: height}
		refusal = runRecovery()
	}
	s.stopOperator()
	knownbug.ExpectFailure(t, "is final, but the longest surviving log", refusal)
}
