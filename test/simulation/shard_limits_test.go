package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/node"
)

func TestCreditsDoNotFillLowDisks(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	countUnconsumedCredits := func() uint64 {
		s.runFor(5 * time.Second)
		status := s.nodes[2].node.Ordering().View().Shards[0]
		return status.InboxEnd - status.InboxCursor
	}
	s.provers[1].process.Pause()
	payment := s.startSubmission(receipt.WaitFinal, s.newTransfer(3, 2))
	s.runFor(time.Second)
	s.nodes[0].disk.IsLow, s.nodes[2].disk.IsLow = true, true
	s.runFor(time.Second)
	s.provers[1].process.Resume()
	s.requireLastReceipts(payment, receipt.StatusFinal, receipt.RefusalNone)
	if count := countUnconsumedCredits(); count != 1 {
		t.Errorf("%d credits are unconsumed while the disks are low, expected 1", count)
	}
	s.nodes[2].disk.IsLow = false
	if count := countUnconsumedCredits(); count != 0 {
		t.Errorf("%d credits are unconsumed after a disk was freed, expected 0", count)
	}
}

// The damaged store may hold the only other copy of a block, which an operator could still extract.
func TestDamagedStoreIsNotReplacedByAnOlderOne(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.payWithReferences(1)
	restartIntact, restartOthers := s.crash(s.nodes[0]), s.crash(s.nodes[1], s.nodes[2])
	s.nodes[2].disk = s.NewDisk()
	fs := s.nodes[1].disk.Mount(s.NewProcess())
	manifest, err := fs.OpenReadWrite(fs.PathJoin(node.GetShardDirectory(fs, dataDirectory, 0), "MANIFEST"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := manifest.WriteAt([]byte("damage"), 40); errors.Join(err, manifest.Close()) != nil {
		t.Fatal(err)
	}
	s.damageText(s.nodes[1], "transfer-0") // An intact block would let the store be rebuilt.
	restartOthers()
	s.runFor(30 * time.Second)
	s.requireProblem("damaged")
	restartIntact()
	s.runFor(30 * time.Second)
	s.crash(s.nodes[0])
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4)), receipt.StatusFinal, receipt.RefusalNone)
}
