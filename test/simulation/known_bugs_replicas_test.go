package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A read error closes only its store, whereas a write error ends the node with all its shards.
func TestKnownBugNodeSurvivesOneFailedWriteOfAStore(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	follower, hasFailed := s.nodes[1], false
	process := follower.process
	follower.mayFail = true
	follower.disk.BeforeWrite = func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if hasFailed || !isWrite || !strings.Contains(operation.Path, "shard-") {
			return nil
		}
		hasFailed = true
		return syscall.EIO
	}
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(time.Second)
	if !hasFailed {
		t.Fatalf("%s has written to no store", follower.name)
	}
	knownbug.ExpectFailure(t, "input/output error", process.Err())
	s.requireRecovery()
}

// An emptied replica counts once it has the state. A damaged one accepts only a complete store, which can take hours.
func TestKnownBugDamagedReplicaCountsBeforeItHasCopiedTheHistory(t *testing.T) {
	t.Parallel()
	payWithRepairedReplica := func(loseStore func(*scenario, *machine)) error {
		s := startScenario(t, copyStateFirst)
		s.growHistory()
		s.withholdHistory()
		restart := s.crash(s.nodes[1])
		loseStore(s, s.nodes[1])
		restart()
		s.runFor(20 * time.Second)
		s.crash(s.nodes[2])
		s.timeOrderedIDShare = 1
		transfer := s.newTransfer(2, 4)
		transfer.ID = s.generator.drawID()
		if answer := s.submitThroughGateway(s.nodes[0], &transfer); answer.Status != receipt.StatusFinal {
			return fmt.Errorf("with the repaired replica and one other, a transfer is %s, expected final", answer.Status)
		}
		return nil
	}
	if err := payWithRepairedReplica(func(s *scenario, m *machine) { s.deleteStores([]*machine{m}) }); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "with the repaired replica and one other", payWithRepairedReplica((*scenario).damageManifest))
}
