package simulation

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/replica"
)

// scenario scripts a cluster of two shards, each with a pinned prover. Even accounts are on shard 0,
// which node-1 leads, and odd ones on shard 1. Requests enter through node-3.
type scenario struct {
	*simulation
	t      *testing.T
	lastID uint64
}

func startScenario(t *testing.T, overrides ...func(*parameters)) *scenario {
	s := newSimulation(1, nil)
	s.parameters = parameters{
		shardCount: 2, nodeCount: 3, replicaCount: 3, proverCount: 2, workerCount: 4, areProversPinned: true,
		proofTime: 200 * time.Millisecond, maxLatency: s.maxLatency, ordererTuning: s.ordererTuning,
		shardTuning: replica.Tuning{SharedAccounts: s.shardTuning.SharedAccounts},
	}
	for _, override := range overrides {
		override(&s.parameters)
	}
	s.createGenesis()
	s.startMachines()
	t.Cleanup(func() {
		for _, m := range s.orderers {
			m.closeDatabases()
		}
		if s.failure != nil {
			t.Error(s.failure)
		}
	})
	s.runFor(10 * time.Second)
	return &scenario{simulation: s, t: t}
}

func (s *scenario) newTransfer(from, to block.AccountID) block.Operation {
	s.lastID++
	transfer := block.Operation{From: from, To: to, Amount: 1}
	binary.BigEndian.PutUint64(transfer.ID[8:], s.lastID)
	return transfer
}

// startSubmission returns the newest receipts, which change as the simulation runs.
func (s *scenario) startSubmission(wait receipt.Wait, operations ...block.Operation) []receipt.Update {
	newest := make([]receipt.Update, len(operations))
	s.nodes[2].node.Submit(operations, receipt.Options{Wait: wait, Timeout: time.Hour}, func(updates []receipt.Update) {
		for _, update := range updates {
			newest[update.Index] = update
		}
	})
	return newest
}

func (s *scenario) requireLastReceipts(updates []receipt.Update, status receipt.Status, refusal receipt.Refusal) {
	s.t.Helper()
	for index := range updates {
		update := &updates[index]
		s.runUntil(time.Minute, func() bool { return update.Last })
		if !update.Last || update.Status != status || update.Refusal != refusal {
			s.t.Fatalf("receipt is %+v, expected the last one to be %s %s", *update, status, refusal)
		}
	}
}

func (s *scenario) requireTransfer(from, to block.AccountID, status receipt.Status, refusal receipt.Refusal) {
	s.t.Helper()
	s.requireLastReceipts(s.startSubmission(receipt.WaitOutcome, s.newTransfer(from, to)), status, refusal)
}

func (s *scenario) requireProblem(expected string) *wire.ReplicaReport {
	s.t.Helper()
	var reports []*wire.ReplicaReport
	s.nodes[2].node.GetReplicaReports(time.Second, func(received []*wire.ReplicaReport) { reports = received })
	s.runFor(2 * time.Second)
	index := slices.IndexFunc(reports, func(report *wire.ReplicaReport) bool { return strings.Contains(report.GetProblem(), expected) })
	if index < 0 {
		s.t.Fatalf("no report has the problem %q: %v", expected, reports)
	}
	return reports[index]
}

// restartProver makes shard 0's prover refuse every block, unless chainID is the cluster's.
func (s *scenario) restartProver(chainID block.Hash) {
	s.killProcess(s.provers[0])
	chainID, s.chainID = s.chainID, chainID
	s.startProcess(s.provers[0])
	s.chainID = chainID
}

func TestRefusedBlockIsDroppedAndTheShardRecovers(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	transfer := s.newTransfer(2, 3)
	s.restartProver(block.Hash{})
	s.requireLastReceipts(s.startSubmission(receipt.WaitOutcome, transfer), receipt.StatusDropped, receipt.RefusalNone)
	s.restartProver(s.chainID)
	s.requireLastReceipts(s.startSubmission(receipt.WaitOutcome, transfer), receipt.StatusFinal, receipt.RefusalNone)
}

func TestRepeatedRefusalsHaltOnlyThatShard(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.restartProver(block.Hash{})
	s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
	s.runFor(time.Minute)
	halted := s.requireProblem("halted")
	s.runFor(time.Minute)
	if later := s.requireProblem("halted"); later.GetShard() != 0 || later.GetNumber() != 0 || later.GetEpoch() != halted.GetEpoch() {
		t.Errorf("the shard went on from %v to %v", halted, later)
	}
	s.requireTransfer(3, 2, receipt.StatusFinal, receipt.RefusalNone)
}

func TestStalledProverCapsTheBacklog(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.provers[0].process.Pause()
	var accepted [][]receipt.Update
	for range 1200 {
		updates := s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 3))
		s.runFor(250 * time.Millisecond)
		if updates[0].Status == receipt.StatusAccepted {
			accepted = append(accepted, updates)
		} else if updates[0].Refusal != receipt.RefusalOverloaded || updates[0].RetryAfter == 0 {
			t.Fatalf("receipt is %+v, expected an acceptance or an overload refusal with a hint", updates[0])
		}
	}
	if report := s.requireProblem("no prover is reachable"); report.GetEpoch() != 1 || len(accepted) == 0 || len(accepted) > 26 {
		t.Errorf("%d blocks were accepted in 5 minutes, and the report is %v", len(accepted), report)
	}
	s.requireTransfer(3, 2, receipt.StatusFinal, receipt.RefusalNone)
	s.provers[0].process.Resume()
	for _, updates := range accepted {
		s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	}
}

func TestLowDisksMoveLeadersAndThenRefuse(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.nodes[0].disk.IsLow = true
	s.runFor(2 * time.Second)
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	s.nodes[1].disk.IsLow = true
	s.runFor(2 * time.Second)
	s.requireTransfer(2, 4, receipt.StatusRefused, receipt.RefusalDiskFull)
	s.requireProblem("nearly full")
	s.nodes[1].disk.IsLow = false
	s.runFor(2 * time.Second)
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
}

func TestDrainDropsNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	var submissions [][]receipt.Update
	for index := range 200 {
		if index == 50 {
			s.nodes[0].node.Drain(func() { s.AfterFunc(0, func() { s.killProcess(s.nodes[0]) }) })
		}
		submissions = append(submissions, s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 3)))
		s.runFor(10 * time.Millisecond)
	}
	for _, updates := range submissions {
		s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	}
	if first, last := submissions[0][0].Epoch, submissions[199][0].Epoch; last != first+1 || s.nodes[0].isRunning() {
		t.Errorf("epochs are %d and %d, and the drained node is running: %t", first, last, s.nodes[0].isRunning())
	}
}

func TestDrainOutlastsTheCapOnBacklogAge(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	restartProvers := s.crash(s.provers...)
	updates := s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 3))
	s.runFor(time.Second)
	s.nodes[0].node.Drain(func() { s.AfterFunc(0, func() { s.killProcess(s.nodes[0]) }) })
	s.runFor(4 * time.Second)
	restartProvers()
	s.runFor(2 * time.Second)
	s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	if s.nodes[0].isRunning() {
		t.Error("the drained node still runs after its last block was ordered")
	}
}
