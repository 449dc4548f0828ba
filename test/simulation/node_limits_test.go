package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestOneCallerCannotFillTheRouterOfAShardWithoutALeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.crash(s.nodes[0], s.nodes[1])
	countRefusals := func(caller string, batchCount int) (count int) {
		operations := slices.Repeat([]block.Operation{s.newTransfer(2, 4)}, batchCount*block.MaxWeight)
		s.nodes[2].node.Submit(operations, receipt.Options{Timeout: time.Hour, Caller: caller}, func(updates []receipt.Update) {
			if updates[0].Refusal == receipt.RefusalOverloaded {
				count += len(updates)
			}
		})
		s.runFor(150 * time.Millisecond)
		return count
	}
	if noisy, quiet := countRefusals("noisy", 17), countRefusals("quiet", 1); noisy != block.MaxWeight || quiet != 0 {
		t.Errorf("%d and %d operations were refused, expected only the first caller's last batch", noisy, quiet)
	}
}

func TestCancelledCallsEndAndSendNothingMore(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.crash(s.nodes[0], s.nodes[1])
	ctx, cancel := context.WithCancel(t.Context())
	endedCount := 0
	s.nodes[2].node.Submit([]block.Operation{s.newTransfer(2, 4)}, receipt.Options{Timeout: time.Hour, Context: ctx}, func([]receipt.Update) { endedCount++ })
	s.nodes[2].node.Query(0, 1000, &wire.ShardQuery{}, query.Options{Timeout: time.Hour, Context: ctx}, func(*wire.ShardAnswer, error) { endedCount++ })
	s.runFor(time.Second)
	cancel()
	s.runFor(2 * time.Second)
	s.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
		switch message.(type) {
		case *wire.ForwardRequest, *wire.QueryRequest:
			t.Errorf("the node sent %v after the cancellation", message)
		}
		return true
	}
	s.runFor(10 * time.Second)
	if endedCount != 2 {
		t.Errorf("%d calls have ended, expected 2", endedCount)
	}
}

func TestLeaderThatCannotFetchAnAdoptedBlockResigns(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	// Only node-3 gets the block, and its answers to node-2 are lost. It then restarts, which loses the header.
	s.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		body, isBody := message.(*wire.BlockBody)
		return !isBody || to != "node-2" || len(body.GetHeader()) == 0
	}
	s.provers[0].process.Pause()
	updates := s.startSubmission(receipt.WaitAccepted, s.newTransfer(2, 4))
	s.runFor(time.Second)
	s.crash(s.reportExits(s.nodes[0])...)
	s.runFor(200 * time.Millisecond)
	if status := s.nodes[1].node.Ordering().View().Shards[0]; status.Leader != "node-2" || len(status.Adopted) != 1 || updates[0].Status != receipt.StatusAccepted {
		t.Fatalf("the shard is at %+v, expected node-2 to have adopted the block of %+v", status, updates[0])
	}
	s.crash(s.nodes[2])()
	s.runFor(5 * time.Second)
	s.network.Filter = nil
	s.provers[0].process.Resume()
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
}

func TestFirstCandidateKeepsAStandbyForALargeShard(t *testing.T) {
	t.Parallel()
	for standbyAccounts, expected := range map[uint64]bool{accountsPerShard: true, accountsPerShard + 1: false} {
		s := startScenario(t)
		s.shardTuning.StandbyAccounts = standbyAccounts
		s.crash(s.nodes[1], s.nodes[2])()
		s.runFor(5 * time.Second)
		isWarm := map[string]bool{}
		s.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			if heartbeat, isHeartbeat := message.(*wire.NodeHeartbeat); isHeartbeat {
				isWarm[from.Name] = heartbeat.GetReplicas()[0].GetWarm()
			}
			return true
		}
		s.runFor(time.Second)
		if isWarm["node-2"] != expected || isWarm["node-3"] {
			t.Errorf("with a threshold of %d accounts, the warm replicas are %v", standbyAccounts, isWarm)
		}
	}
}

func TestNoStandbyStartsWhileTheFollowersAreNoMajority(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.shardTuning.StandbyAccounts = 1 })
	hasStandby := map[string]bool{}
	s.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		if heartbeat, isHeartbeat := message.(*wire.NodeHeartbeat); isHeartbeat && len(heartbeat.GetReplicas()) > 0 {
			status := heartbeat.GetReplicas()[0]
			hasStandby[from.Name] = status.GetWarm() && !status.GetLeading()
		}
		return true
	}
	restartLeader := s.crash(s.nodes[0])
	s.runFor(10 * time.Second)
	if hasStandby["node-2"] || hasStandby["node-3"] {
		t.Errorf("without node-1, the standbys of shard 0 are %v, expected none", hasStandby)
	}
	restartLeader()
	s.runFor(15 * time.Second)
	if !hasStandby["node-2"] && !hasStandby["node-3"] {
		t.Errorf("after node-1 has returned, the standbys of shard 0 are %v, expected one", hasStandby)
	}
}
