package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The tests in this file script rare interleavings that a seed once found, since any change of the code
// gives that seed another trace.

// runScenario calls script with shard 0's leader and another node, and then makes all the usual checks.
func runScenario(t *testing.T, script func(s *simulation, leader, other *machine), overrides ...func(*parameters)) {
	t.Helper()
	s := newSimulation(*firstSeed, getLogOutput(), overrides...)
	if err := s.run(func() {
		s.requireRecovery()
		name := s.nodes[0].node.Ordering().View().Shards[0].Leader
		index := slices.IndexFunc(s.nodes, func(m *machine) bool { return m.name == name })
		script(s, s.nodes[index], s.nodes[(index+1)%len(s.nodes)])
	}); err != nil {
		t.Fatal(err)
	}
}

// newTransfer returns a transfer from an account of shard 0.
func (s *simulation) newTransfer(id byte, amount uint64) []*block.Operation {
	payer := block.NewAccountID(0, 2, s.shardCount)
	return []*block.Operation{{ID: block.OperationID{id}, From: payer, To: payer + 1, Amount: amount}}
}

func TestDeposedLeaderReportsNoConflictForFinalRequest(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		options, heal := receipt.Options{Timeout: 10 * time.Second}, s.isolate(leader)
		s.submitBatch(leader, s.newTransfer(1, 5), options)
		s.submitBatch(other, s.newTransfer(1, 6), options)
		s.requireFinality(other, []block.ShardID{0})
		s.submitBatch(leader, s.newTransfer(1, 6), options)
		s.runFor(time.Second)
		heal()
	})
}

func TestLeaderThatCannotSendToOrderersIsReplaced(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		heal := s.blockLinks([]*machine{leader}, s.orderers, 1, 0)
		s.requireFinality(other, []block.ShardID{0})
		heal()
	})
}

func TestExitOfLeaderNeedsNoTimeout(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		s.runFor(20 * time.Second)
		restart := s.crash(s.reportExits(leader)...)
		s.runFor(100 * time.Millisecond)
		if other.node.Ordering().View().Shards[0].Leader == leader.name {
			t.Errorf("%s leads shard 0 100 ms after its exit, expected another node", leader.name)
		}
		restart()
	})
}

func TestLossOfOrderingMajorityGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, _, _ *machine) {
		s.startClients()
		s.eraseOrderingMajority()
	})
}

func TestCreditsDoNotStarveOperationsOfShardWithSlowProver(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
		p.areProversPinned, p.proverCount, p.workerCount, p.maxBlocksPerProof, p.proofTime = true, p.shardCount, 2, 1, 200*time.Millisecond
	})
	if err := s.run(func() {
		s.requireRecovery()
		var sendCredit func()
		sendCredit = func() {
			if !s.areClientsStopped {
				transfer := &block.Operation{ID: s.generator.drawID(), From: treasuryAccount, To: block.AccountID(s.shardCount), Amount: 1}
				s.submitBatch(s.nodes[0], []*block.Operation{transfer}, receipt.Options{Timeout: time.Second, Admin: true})
				s.AfterFunc(100*time.Millisecond, sendCredit)
			}
		}
		sendCredit()
		defer slowProver(s.provers[0])()
		s.runFor(10 * time.Second)
		s.requireFinality(s.nodes[0], []block.ShardID{0})
	}); err != nil {
		t.Fatal(err)
	}
}

func TestReplicaCatchesUpAlthoughItsStoreIsCopiedSlowly(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
		p.shardCount, p.nodeCount, p.replicaCount, p.areProversPinned = 2, 3, 3, false
		p.callInterval, p.maxLatency = 40*time.Millisecond, 8*time.Millisecond
		p.shardTuning.RepairGap, p.shardTuning.ChunkBytes = 1, 10
	})
	if err := s.run(func() {
		s.requireRecovery()
		s.startClients()
		s.runFor(3 * time.Second)
		restart := s.crash(s.nodes[2])
		s.nodes[2].disk = s.NewDisk()
		restart()
		s.requireRecovery()
	}); err != nil {
		t.Fatal(err)
	}
	if count := s.coverage["installing a peer's store"]; count != s.shardCount {
		t.Errorf("%d stores were installed, expected %d", count, s.shardCount)
	}
}

// With one block per proof, a small block takes a whole proof, so its weight understates the wait.
func TestScarceProversWithOneBlockPerProofKeepTheBacklogShort(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
		p.shardCount, p.nodeCount, p.replicaCount, p.callInterval = 4, 3, 3, 15*time.Millisecond
		p.areProversPinned, p.proverCount, p.workerCount, p.maxBlocksPerProof, p.proofTime = false, 1, 1, 1, time.Second
	})
	var unorderedCount uint32
	if err := s.run(func() {
		s.requireRecovery()
		s.startClients()
		s.runFor(20 * time.Second)
		s.nodes[0].node.GetReplicaReports(time.Second, func(reports []*wire.ReplicaReport) {
			for _, report := range reports {
				unorderedCount += report.GetUnorderedBlocks()
			}
		})
		s.runFor(time.Second)
	}); err != nil {
		t.Fatal(err)
	}
	if unorderedCount == 0 || unorderedCount > 30 {
		t.Errorf("%d blocks are unordered, expected at most 30 seconds of proofs", unorderedCount)
	}
}
