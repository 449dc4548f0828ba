package simulation

import (
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

func TestShardReturnsAfterReadErrorsOnAllReplicas(t *testing.T) {
	s := startScenario(t)
	transfer := s.newTransfer(2, 4)
	first := s.startSubmission(receipt.WaitFinal, transfer)
	s.requireLastReceipts(first, receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(time.Second)
	for _, m := range s.nodes {
		m.disk.ReadError = syscall.EIO
	}
	s.nodes[2].node.Lookup([]receipt.Lookup{{Key: transfer.Key()}}, query.Options{Timeout: 5 * time.Second}, func([]receipt.Receipt) {})
	s.runFor(5 * time.Second)
	s.requireProblem("damaged")
	for _, m := range s.nodes {
		m.disk.ReadError = nil
	}
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	resent := s.startSubmission(receipt.WaitFinal, transfer)
	if s.requireLastReceipts(resent, receipt.StatusFinal, receipt.RefusalNone); resent[0].Height != first[0].Height {
		t.Errorf("the resend has height %d, expected %d", resent[0].Height, first[0].Height)
	}
}
