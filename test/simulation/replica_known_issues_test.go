package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// damageText changes one byte of text in each file of m that has it.
func (s *scenario) damageText(m *machine, text string) {
	fs := m.disk.Mount(s.NewProcess())
	for _, path := range m.disk.ListFiles() {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			s.t.Fatal(err)
		}
		content, err := io.ReadAll(file)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			_, err = file.WriteAt([]byte{0}, int64(offset))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			s.t.Fatal(err)
		}
	}
}

func TestShardSurvivesDamageToADifferentBlockOnEachReplica(t *testing.T) {
	s := startScenario(t)
	var lookups []receipt.Lookup
	for index := range len(s.nodes) + 1 {
		transfer := s.newTransfer(2, 4)
		transfer.Reference, lookups = fmt.Sprint("transfer-", index), append(lookups, receipt.Lookup{Key: transfer.Key()})
		s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, transfer), receipt.StatusFinal, receipt.RefusalNone)
		s.runFor(5 * time.Second)
	}
	restart := s.crash(s.nodes...)
	for index, m := range s.nodes {
		s.damageText(m, fmt.Sprint("transfer-", index))
	}
	restart()
	s.runFor(5 * time.Second)
	s.nodes[2].node.Lookup(lookups, query.Options{Timeout: 5 * time.Second}, func([]receipt.Receipt) {})
	s.runFor(30 * time.Second)
	updates := s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
	var err error
	if s.runFor(15 * time.Second); updates[0].Status != receipt.StatusFinal {
		err = fmt.Errorf("the shard has stopped: %s", s.requireProblem("damaged").GetProblem())
	}
	knownbug.ExpectFailure(t, "the shard has stopped", err)
}

func TestNodeSurvivesAListErrorAtStartup(t *testing.T) {
	s := startScenario(t)
	follower := s.nodes[1]
	s.crash(follower)()
	follower.disk.ListError = syscall.EIO
	s.runUntil(time.Second, follower.isRunning)
	process := follower.process
	follower.mayFail = true
	s.runUntil(5*time.Second, process.IsStopped)
	knownbug.ExpectFailure(t, `store of shard \d+: .*`+syscall.EIO.Error(), process.Err())
	follower.disk.ListError = nil
	s.requireRecovery()
}

func TestNodeSurvivesAStoreWriteWithoutFileDescriptors(t *testing.T) {
	s := startScenario(t, func(p *parameters) { p.shardTuning.Store.SegmentBytes = 2000 })
	follower := s.nodes[1]
	process, hasFailed := follower.process, false
	follower.mayFail = true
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
	knownbug.ExpectFailure(t, `store of shard 0: .*`+syscall.EMFILE.Error(), process.Err())
	s.requireRecovery()
}

func TestLeaderWithSlowBulkLinksIsReplaced(t *testing.T) {
	s := startScenario(t)
	leader, startTime := s.nodes[0], s.Now()
	updates := s.startSlowBlock()
	// BulkRates is keyed by the receiver. Filter runs before each send, and so can restrict it to one sender.
	leaderRates := s.network.BulkRates
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if s.network.BulkRates = nil; from.Name == leader.name {
			s.network.BulkRates = leaderRates
		}
		return s.observeMessage(from, to, message)
	}
	s.runUntil(time.Minute, func() bool { return updates[len(updates)-1].Last })
	latency := s.Now() - startTime
	s.runFor(10 * time.Second)
	var err error
	if shard := s.nodes[2].node.Ordering().View().Shards[0]; shard.Leader == leader.name && latency > 5*time.Second {
		err = fmt.Errorf("%s still leads shard 0 after a batch took %s", leader.name, latency)
	}
	knownbug.ExpectFailure(t, "still leads shard 0", err)
}
