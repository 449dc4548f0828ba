package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// slowReplay lets node-1 get the bodies of shard 1 only up to lastNumber.
type slowReplay struct {
	*scenario
	lastNumber block.Number
	// hasRequestedHistory is set once node-1 has requested the history of shard 0.
	hasRequestedHistory bool
}

func (s *slowReplay) filterMessage(from wire.Peer, to string, message proto.Message) bool {
	switch message := message.(type) {
	case *wire.BlockBody:
		body, _ := block.PeekBody(message.GetBody())
		return to != "node-1" || message.GetShard() != 1 || body.Number <= s.lastNumber
	case *wire.StoreChunkRequest:
		s.hasRequestedHistory = s.hasRequestedHistory || from.Name == "node-1" && message.GetShard() == 0 && message.GetIsResumable()
	}
	return true
}

// addBlocks orders blockCount blocks of the shard of payer.
func (s *slowReplay) addBlocks(payer block.AccountID, blockCount int) {
	for range blockCount {
		s.startSubmission(receipt.WaitFinal, s.newTransfer(payer, payer+2))
		s.runFor(300 * time.Millisecond)
	}
}

// replayBlocks releases one block each second.
func (s *slowReplay) replayBlocks(blockCount int) {
	for range blockCount {
		s.lastNumber++
		s.runFor(time.Second)
	}
}

func (s *slowReplay) requireLeader(phase string, expectsReturn bool) {
	if leader := s.nodes[2].node.Ordering().View().Shards[0].Leader; (leader == "node-1") != expectsReturn {
		s.t.Errorf("%s, %s leads shard 0; expected a return to node-1: %t", phase, leader, expectsReturn)
	}
}

func TestShardReturnsOnlyOnceTheNodeHasStoppedReplaying(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*simulation, ...*machine) func(){"cut off": (*simulation).isolate, "crashed": (*simulation).crash} {
		t.Run(name, func(t *testing.T) {
			s := &slowReplay{scenario: startScenario(t)}
			s.network.Filter = s.filterMessage
			endFault := startFault(s.simulation, s.nodes[0])
			s.addBlocks(2, 15)
			s.addBlocks(3, 30)
			endFault()
			s.replayBlocks(15)
			s.requireLeader("while shard 1 is replayed", false)
			s.runFor(10 * time.Second)
			s.requireLeader("once that replay makes no progress", true)
		})
	}
}

func TestNodeIsCatchingUpFromAnOutageUntilItHasReplayedItsBlocks(t *testing.T) {
	t.Parallel()
	s := &slowReplay{scenario: startScenario(t)}
	requireCatchingUp := func(phase string, expected bool) {
		if actual := s.nodes[0].node.IsCatchingUp(); actual != expected {
			t.Errorf("%s, IsCatchingUp is %t, expected %t", phase, actual, expected)
		}
	}
	s.network.Filter = s.filterMessage
	heal := s.isolate(s.nodes[0])
	s.addBlocks(3, 15)
	heal()
	s.replayBlocks(5)
	requireCatchingUp("while shard 1 is replayed", true)
	s.replayBlocks(15)
	requireCatchingUp("after the replay", false)
	s.lastNumber = s.nodes[2].node.Ordering().View().Shards[1].Number
	s.runFor(15 * time.Second)
	s.addBlocks(3, 8)
	requireCatchingUp("while a replica lags without an outage", false)
}

func TestHistoryIsCopiedOnlyOnceTheNodeHasStoppedReplaying(t *testing.T) {
	t.Parallel()
	s := &slowReplay{scenario: startScenario(t, copyStateFirst, func(p *parameters) {
		p.shardTuning.RepairGap, p.shardTuning.Store.MemtableEntries, p.shardTuning.Store.SnapshotEntries = 40, 10, 20
	})}
	s.network.Filter = s.filterMessage
	restart := s.crash(s.nodes[0])
	s.addBlocks(2, 50)
	s.addBlocks(3, 30)
	s.deleteStores(s.nodes[:1])
	restart()
	s.replayBlocks(15)
	if s.hasRequestedHistory {
		t.Error("node-1 has requested the history of shard 0 while it replays shard 1")
	}
	s.replayBlocks(20)
	if !s.hasRequestedHistory {
		t.Error("node-1 has not requested the history of shard 0 after the replay of shard 1")
	}
}
