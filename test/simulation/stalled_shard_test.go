package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// dropBodies loses the block bodies that sender sends, as a wrong MTU does.
func (s *scenario) dropBodies(sender *machine) {
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isBody := message.(*wire.BlockBody)
		return s.observeMessage(from, to, message) && (!isBody || from.Name != sender.name)
	}
}

func TestLeaderThatCannotReplicateIsReplaced(t *testing.T) {
	t.Parallel()
	t.Run("partition", func(t *testing.T) {
		s := startScenario(t, func(p *parameters) { p.nodeCount, p.replicaCount = 5, 5 })
		s.crash(s.nodes[4])
		s.blockLinks(s.nodes[:1], []*machine{s.nodes[1], s.nodes[3]}, 1, 0)
		s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	})
	t.Run("lost bodies", func(t *testing.T) {
		s := startScenario(t)
		s.dropBodies(s.nodes[0])
		s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4)), receipt.StatusFinal, receipt.RefusalNone)
	})
	t.Run("lost bodies and an earlier handover", func(t *testing.T) {
		s := startScenario(t)
		s.dropBodies(s.nodes[0])
		updates := s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
		s.runFor(100 * time.Millisecond)
		s.nodes[0].disk.IsLow = true
		s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	})
}

// startSlowBlock submits a batch to shard 0 whose block needs several stall timeouts to reach any follower.
func (s *scenario) startSlowBlock() []receipt.Update {
	transfers := make([]block.Operation, 200)
	for index := range transfers {
		transfers[index] = s.newTransfer(2, 4)
	}
	// The batch enters at the leader, so that only the block crosses the slow links.
	updates := make([]receipt.Update, len(transfers))
	s.nodes[0].node.Submit(transfers, receipt.Options{Wait: receipt.WaitOutcome, Timeout: time.Hour}, func(received []receipt.Update) {
		for _, update := range received {
			updates[update.Index] = update
		}
	})
	s.network.RateLimitedRole = wire.RoleNode
	for _, m := range s.nodes {
		s.network.BulkRates[m.name] = 500
	}
	return updates
}

func (s *scenario) requireEpoch(expected uint64) {
	s.t.Helper()
	var epoch uint64
	s.nodes[2].node.GetReplicaReports(time.Second, func(reports []*wire.ReplicaReport) {
		for _, report := range reports {
			if report.GetShard() == 0 {
				epoch = max(epoch, report.GetEpoch())
			}
		}
	})
	s.runFor(2 * time.Second)
	if epoch != expected {
		s.t.Errorf("shard 0 is in epoch %d, expected %d", epoch, expected)
	}
}

func TestEquallySlowLinksMoveNoLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.requireLastReceipts(s.startSlowBlock(), receipt.StatusFinal, receipt.RefusalNone)
	s.requireEpoch(1)
}

func TestHandoverOnSlowLinksDropsNoBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	updates := s.startSlowBlock()
	s.runFor(500 * time.Millisecond)
	s.nodes[0].disk.IsLow = true
	s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	s.requireEpoch(2)
}

func TestShardReturnsAfterReadErrorsOnAllReplicas(t *testing.T) {
	t.Parallel()
	t.Run("files", func(t *testing.T) { requireRecoveryFromReadErrors(t, nil) })
	t.Run("directories", func(t *testing.T) { requireRecoveryFromReadErrors(t, syscall.EIO) })
	t.Run("directory checksums", func(t *testing.T) { requireRecoveryFromReadErrors(t, syscall.EBADMSG) })
}

// requireRecoveryFromReadErrors fails all nodes' file reads with EIO, and their directory reads with listError, for 5 s.
func requireRecoveryFromReadErrors(t *testing.T, listError error) {
	s := startScenario(t)
	transfer := s.newTransfer(2, 4)
	first := s.startSubmission(receipt.WaitFinal, transfer)
	s.requireLastReceipts(first, receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(time.Second)
	for _, m := range s.nodes {
		m.disk.ReadError, m.disk.ListError = syscall.EIO, listError
	}
	s.nodes[2].node.Lookup([]receipt.Lookup{{Key: transfer.Key()}}, query.Options{Timeout: 5 * time.Second}, func([]receipt.Receipt) {})
	s.runFor(5 * time.Second)
	s.requireProblem("damaged")
	for _, m := range s.nodes {
		m.disk.ReadError, m.disk.ListError = nil, nil
	}
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	resent := s.startSubmission(receipt.WaitFinal, transfer)
	s.requireLastReceipts(resent, receipt.StatusFinal, receipt.RefusalNone)
	if resent[0].Height != first[0].Height {
		t.Errorf("the resend has height %d, expected %d", resent[0].Height, first[0].Height)
	}
}

func TestLeaderWithSlowBulkLinksIsReplaced(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	leader, startTime := s.nodes[0], s.Now()
	updates := s.startSlowBlock()
	// BulkRates is keyed by the receiver. Filter runs before each send, and so can restrict it to one sender.
	leaderRates := s.network.BulkRates
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		s.network.BulkRates = nil
		if from.Name == leader.name {
			s.network.BulkRates = leaderRates
		}
		return s.observeMessage(from, to, message)
	}
	s.runUntil(time.Minute, func() bool { return updates[len(updates)-1].Last })
	latency := s.Now() - startTime
	s.runFor(10 * time.Second)
	if shard := s.nodes[2].node.Ordering().View().Shards[0]; shard.Leader == leader.name && latency > 5*time.Second {
		t.Errorf("%s still leads shard 0 after a batch took %s", leader.name, latency)
	}
	s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
}

func TestStatusNamesAProverThatReceivesNoJobs(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.areProversPinned = false })
	listReportedProvers := func() (names []string) {
		for range 50 {
			s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
			s.runFor(250 * time.Millisecond)
		}
		for _, report := range s.collectReports() {
			names = append(names, report.GetProversWithoutJobs()...)
		}
		return names
	}
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isJob := message.(*wire.ProofJob)
		return (!isJob || to != "prover-1") && s.observeMessage(from, to, message)
	}
	if names := listReportedProvers(); len(names) != 1 || names[0] != "prover-1" {
		t.Errorf("the nodes report %q, expected prover-1", names)
	}
	s.network.Filter = s.observeMessage
	if names := listReportedProvers(); len(names) > 0 {
		t.Errorf("after the fault the nodes report %q, expected no prover", names)
	}
}

// dropLargeMessages loses the messages above one packet for which isAffected holds.
func (s *scenario) dropLargeMessages(isAffected func(from wire.Peer, to string) bool) {
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		return (proto.Size(message) <= 1400 || from.Name == to || !isAffected(from, to)) && s.observeMessage(from, to, message)
	}
}

func TestLeaderIsReplacedOnlyIfItsOwnLinksLoseLargeMessages(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]struct {
		isAffected    func(from wire.Peer, to string) bool
		expectedEpoch uint64
	}{
		"to the orderers":      {func(from wire.Peer, to string) bool { return from.Name == "node-1" && strings.HasPrefix(to, "orderer") }, 2},
		"from the other nodes": {func(from wire.Peer, to string) bool { return from.Role == wire.RoleNode && to == "node-1" }, 2},
		"from one node":        {func(from wire.Peer, to string) bool { return from.Name == "node-3" && to == "node-1" }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			s.dropLargeMessages(current.isAffected)
			transfers := make([]block.Operation, 200)
			for index := range transfers {
				transfers[index] = s.newTransfer(2, 3)
			}
			s.requireLastReceipts(s.startSubmission(receipt.WaitOutcome, transfers...), receipt.StatusFinal, receipt.RefusalNone)
			s.runFor(10 * time.Second)
			s.requireEpoch(current.expectedEpoch)
		})
	}
}

func TestOrderingOutageMovesNoShardLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	resume := s.pause(s.orderers[:3]...)
	updates := s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 3))
	s.runFor(20 * time.Second)
	resume()
	s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	s.requireEpoch(1)
}

func TestOrderersThatCommitNothingMoveNoShardLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.dropLargeMessages(func(from wire.Peer, to string) bool {
		return from.Role == wire.RoleOrderer && strings.HasPrefix(to, "orderer")
	})
	transfers := make([]block.Operation, 200)
	for index := range transfers {
		transfers[index] = s.newTransfer(2, 3)
	}
	updates := s.startSubmission(receipt.WaitOutcome, transfers...)
	s.runFor(22 * time.Second)
	s.network.Filter = s.observeMessage
	s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(5 * time.Second)
	s.requireEpoch(1)
}
