package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const rebuildMessage = "no peer can supply a copy; rebuilding the store from the intact blocks of all replicas"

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
	t.Parallel()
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
	s.runFor(15 * time.Second)
	if updates[0].Status != receipt.StatusFinal {
		t.Fatalf("the shard has stopped: %s", s.requireProblem("damaged").GetProblem())
	}
	s.requireRecovery()
}

// payWithReferences makes count final transfers, each in its own block and with the reference "transfer-INDEX".
func (s *scenario) payWithReferences(count int) (lookups []receipt.Lookup) {
	for index := range count {
		transfer := s.newTransfer(2, 4)
		transfer.Reference, lookups = fmt.Sprint("transfer-", index), append(lookups, receipt.Lookup{Key: transfer.Key()})
		s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, transfer), receipt.StatusFinal, receipt.RefusalNone)
		s.runFor(2 * time.Second)
	}
	return lookups
}

func (s *scenario) requireFinalLookups(lookups []receipt.Lookup) {
	s.t.Helper()
	var answers []receipt.Receipt
	s.nodes[2].node.Lookup(lookups, query.Options{Timeout: 5 * time.Second}, func(found []receipt.Receipt) { answers = found })
	s.runUntil(time.Minute, func() bool { return answers != nil })
	for index := range lookups {
		if answers[index].Status != receipt.StatusFinal {
			s.t.Errorf("transfer %d is %s, expected final", index, answers[index].Status)
		}
	}
}

// damageManifest keeps the store of shard 0 on m from opening.
func (s *scenario) damageManifest(m *machine) { s.damageText(m, `"Shard":0,"SealedSegments"`) }

func TestRebuildOutlastsCrashesAndNeedsOnlyTheLogs(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardTuning.Store.SegmentBytes = 1000 })
	lookups := s.payWithReferences(3)
	restart := s.crash(s.nodes...)
	for index, m := range s.nodes {
		s.damageManifest(m)
		s.damageText(m, fmt.Sprint("transfer-", index))
		s.damageText(m, fmt.Sprint("transfer-", (index+1)%3))
	}
	restart()
	for round := range 3 {
		startCount := s.coverage[rebuildMessage]
		s.runUntil(time.Minute, func() bool { return s.coverage[rebuildMessage] > startCount })
		s.runFor(time.Duration(round) * 400 * time.Millisecond)
		s.crash(s.nodes...)()
	}
	s.requireRecovery()
	s.requireFinalLookups(lookups)
}

func TestRebuildWaitsForTheOnlyIntactCopyOfABlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	lookups := s.payWithReferences(3)
	restart, restartHolder := s.crash(s.nodes[1:]...), s.crash(s.nodes[0])
	for index, m := range s.nodes {
		s.damageManifest(m)
		s.damageText(m, fmt.Sprint("transfer-", min(index, 1)))
	}
	restart()
	s.runFor(30 * time.Second)
	s.requireProblem("a rebuild, which is at block")
	restartHolder()
	s.requireRecovery()
	s.requireFinalLookups(lookups)
}

func TestShardWithoutAMajorityDoesNotWaitForASlowCopy(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardTuning.RepairGap, p.shardTuning.ChunkBytes = 1, 4 })
	restart := s.crash(s.nodes[1])
	lookups := s.payWithReferences(5)
	s.setSlowdown(slowdown{linkDelay: 100 * time.Millisecond})
	// The copy's source must survive the crash, so an attempt to copy from node-1 gets no answer.
	isCopying := false
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if _, isRequest := message.(*wire.StoreChunkRequest); isRequest {
			isCopying = to != s.nodes[0].name
			return isCopying
		}
		return s.observeMessage(from, to, message)
	}
	restart()
	s.runUntil(time.Minute, func() bool { return isCopying })
	s.runFor(2 * time.Second)
	s.crash(s.nodes[0])
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4)), receipt.StatusFinal, receipt.RefusalNone)
	s.requireFinalLookups(lookups)
	if count := s.coverage["the replay has overtaken the copy of a peer's store"]; count != 1 {
		t.Errorf("the replay overtook %d copies, expected 1", count)
	}
}

func TestRebuildReadsAnUnexpiredBlockFromTheLocation(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.hasLocation, p.localRetention = true, 24*time.Hour })
	lookups := s.payWithReferences(3)
	s.runFor(30 * time.Second)
	restart := s.crash(s.nodes...)
	for _, m := range s.nodes {
		s.damageManifest(m)
		s.damageText(m, "transfer-1")
	}
	restart()
	s.requireRecovery()
	s.requireFinalLookups(lookups)
}

func TestRebuildDeletesExpiredHistoryAsItReplays(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) {
		p.hasLocation, p.localRetention = true, time.Second
		p.shardTuning.Store.SegmentBytes, p.shardTuning.Store.MemtableEntries, p.shardTuning.Store.SnapshotEntries = 1000, 100, 100
	})
	lookups := s.payWithReferences(60)
	s.requireExpiry()
	restart := s.crash(s.nodes...)
	for _, m := range s.nodes {
		s.damageManifest(m)
	}
	s.setSlowdown(slowdown{linkDelay: 20 * time.Millisecond})
	restart()
	// A rebuild has deleted its first segment if its directory has a later one only.
	hasDeleted := func(m *machine) bool {
		segments := slices.DeleteFunc(m.disk.ListFiles(), func(name string) bool { return !strings.Contains(name, ".staging") || path.Ext(name) != ".log" })
		return len(segments) > 0 && path.Base(slices.Min(segments)) != "00000001.log"
	}
	for end := s.Now() + time.Minute; s.coverage["installing the rebuilt store"] == 0 && !slices.ContainsFunc(s.nodes, hasDeleted) && s.Now() < end; {
		s.runFor(5 * time.Millisecond)
	}
	if !slices.ContainsFunc(s.nodes, hasDeleted) {
		t.Errorf("%d rebuilds have started, and none has deleted an expired block", s.coverage[rebuildMessage])
	}
	s.requireRecovery()
	s.requireFinalLookups(lookups)
}
