package simulation

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestCopyWaitsForDiskSpace(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(s.observeNodes())
		restart := s.crash(s.nodes[2])
		s.nodes[2].disk = s.NewDisk()
		s.nodes[2].disk.IsLow = true
		restart()
		s.runFor(5 * time.Second)
		if s.coverage["installing a peer's store"] > 0 || s.coverage["postponed the copy of a peer's store"] == 0 {
			s.failf("a node without free space has reached the paths %v", s.coverage)
		}
		s.nodes[2].disk.IsLow = false
		s.requireRecovery()
	}, func(p *parameters) { p.shardCount, p.nodeCount, p.replicaCount = 2, 3, 3 })
}

// TestOutageFailsOnlyColdKeys has one batch, and one lookup, with a cold ID and a newer one.
func TestOutageFailsOnlyColdKeys(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.hasLocation, p.localRetention = true, time.Second })
	newTransfer := func(from, to block.AccountID) block.Operation {
		transfer := s.newTransfer(from, to)
		binary.BigEndian.PutUint64(transfer.ID[:], uint64(simulator.StartTime.Add(s.Now()).UnixMilli())<<16|0x7000)
		transfer.ID[8] = 0x80
		return transfer
	}
	old := newTransfer(2, 4)
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, old), receipt.StatusFinal, receipt.RefusalNone)
	s.waitForColdHeight(s.observeNodes())
	s.runFor(2 * time.Second)
	undo := s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)
	for _, m := range s.nodes { // A restart empties the cache.
		s.crash(m)()
	}
	s.runFor(10 * time.Second)

	// A refund reads the store although its own ID is new.
	recent := newTransfer(4, 6)
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, recent), receipt.StatusFinal, receipt.RefusalNone)
	refund := newTransfer(6, 4)
	refund.Kind, refund.Details = block.KindRefund, &block.Details{Target: recent.Key()}
	updates := s.startSubmission(receipt.WaitFinal, old, recent, refund)
	s.requireLastReceipts(updates[:1], receipt.StatusRefused, receipt.RefusalUnavailable)
	s.requireLastReceipts(updates[1:], receipt.StatusFinal, receipt.RefusalNone)
	requireStatuses := func(expected ...receipt.Status) {
		var receipts []receipt.Receipt
		s.nodes[2].node.Lookup([]receipt.Lookup{{Key: old.Key()}, {Key: recent.Key()}}, query.Options{Timeout: time.Second}, func(received []receipt.Receipt) { receipts = received })
		s.runFor(2 * time.Second)
		if len(receipts) != 2 || receipts[0].Status != expected[0] || receipts[1].Status != expected[1] {
			t.Fatalf("the receipts are %+v, expected %v", receipts, expected)
		}
	}
	requireStatuses(receipt.StatusUnknown, receipt.StatusFinal)
	undo()
	requireStatuses(receipt.StatusFinal, receipt.StatusFinal)
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, old), receipt.StatusFinal, receipt.RefusalNone)
}
