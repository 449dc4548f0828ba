package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestNodesOutlastReadsThatLackResources(t *testing.T) {
	t.Parallel()
	const closeMessage = "closing the store until the process has file descriptors and memory again"
	for _, readError := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		t.Run(readError.Error(), func(t *testing.T) {
			s := startScenario(t)
			transfer := s.newTransfer(2, 4)
			first := s.startSubmission(receipt.WaitFinal, transfer)
			s.requireLastReceipts(first, receipt.StatusFinal, receipt.RefusalNone)
			s.runFor(time.Second)
			for _, m := range s.nodes {
				m.disk.ReadError = readError
			}
			var answers []receipt.Receipt
			s.nodes[2].node.Lookup([]receipt.Lookup{{Key: transfer.Key()}}, query.Options{Timeout: time.Second}, func(result []receipt.Receipt) { answers = result })
			s.runFor(2 * time.Second)
			if s.failure != nil || len(answers) != 1 || answers[0].Status != receipt.StatusUnknown || s.coverage[closeMessage] > 0 {
				t.Fatalf("a lookup got %+v and closed %d stores (failure: %v), expected StatusUnknown and 0", answers, s.coverage[closeMessage], s.failure)
			}
			resent := s.startSubmission(receipt.WaitFinal, transfer)
			s.runFor(3 * time.Second)
			if s.failure != nil || s.coverage[closeMessage] == 0 {
				t.Fatalf("the failed duplicate check closed no store (failure: %v)", s.failure)
			}
			for _, m := range s.nodes {
				m.disk.ReadError = nil
			}
			s.requireLastReceipts(resent, receipt.StatusFinal, receipt.RefusalNone)
			if resent[0].Height != first[0].Height {
				t.Errorf("the resend has height %d, expected %d", resent[0].Height, first[0].Height)
			}
			s.requireRecovery()
			if s.failure != nil || s.coverage["copying a peer's store"] > 0 {
				t.Errorf("%d stores were copied (failure: %v), expected 0", s.coverage["copying a peer's store"], s.failure)
			}
		})
	}
}

func TestCopyOfAStoreOutlastsALackOfFileDescriptors(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardTuning.RepairGap = 1 })
	restart := s.crash(s.nodes[1])
	for range 5 {
		s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	}
	hasFailed := false
	s.nodes[1].disk.BeforeWrite = func(operation errorfs.Op) error {
		if hasFailed || operation.Kind != errorfs.OpCreate || !strings.Contains(operation.Path, ".staging") {
			return nil
		}
		hasFailed = true
		return syscall.EMFILE
	}
	restart()
	s.requireRecovery()
	if s.failure != nil || !hasFailed {
		t.Errorf("hasFailed is %t and the failure is %v, expected true and none", hasFailed, s.failure)
	}
}

func TestNodeSurvivesAListErrorAtStartup(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	follower := s.nodes[1]
	s.crash(follower)()
	follower.disk.ListError = syscall.EIO
	s.runUntil(time.Second, follower.isRunning)
	process := follower.process
	s.runUntil(5*time.Second, process.IsStopped)
	if process.Err() != nil {
		t.Fatal(process.Err())
	}
	follower.disk.ListError = nil
	s.requireRecovery()
}

func TestNodeSurvivesAStoreWriteWithoutFileDescriptors(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardTuning.Store.SegmentBytes = 2000 })
	follower := s.nodes[1]
	process, hasFailed := follower.process, false
	follower.disk.BeforeWrite = func(operation errorfs.Op) error {
		if hasFailed || operation.Kind != errorfs.OpCreate || !strings.Contains(operation.Path, "shard-") {
			return nil
		}
		hasFailed = true
		return syscall.EMFILE
	}
	for transferCount := 0; !hasFailed; transferCount++ {
		if transferCount == 100 {
			t.Fatalf("%s has created no store file in %d transfers", follower.name, transferCount)
		}
		s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	}
	s.runFor(time.Second)
	if process.Err() != nil {
		t.Fatal(process.Err())
	}
	s.requireRecovery()
}
