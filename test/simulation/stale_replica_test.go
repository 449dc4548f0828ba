package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A replica that must copy a store waits until its saved bodies are ordered. Here it has saved one of two blocks that
// share a proof, and the third replica is down.
func TestShardProgressesWhileAStaleReplicaHoldsPartOfARun(t *testing.T) {
	t.Parallel()
	t.Run("FirstBlock", func(t *testing.T) { checkStaleReplica(t, 1) })
	t.Run("SecondBlock", func(t *testing.T) { checkStaleReplica(t, 2) })
}

func checkStaleReplica(t *testing.T, savedOffset block.Number) {
	const orderedCount = 6
	s := startScenario(t, func(p *parameters) { p.shardTuning.RepairGap = 1 })
	stale, third := s.nodes[1], s.nodes[2]
	dropsBodies, observe := true, s.network.Filter
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		switch message := message.(type) {
		case *wire.BodyRequest: // The ordered bodies cannot be replayed, as after their expiry.
			return false
		case *wire.BlockBody:
			body, _ := block.PeekBody(message.GetBody())
			if dropsBodies && (to == stale.name && body.Number != orderedCount+savedOffset || to == third.name && body.Number > orderedCount) {
				return false
			}
		}
		return observe == nil || observe(from, to, message)
	}
	heal := s.blockLinks([]*machine{stale}, s.orderers, 1, 1)
	for range orderedCount {
		s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
	}
	restartProvers := s.crash(s.provers...)
	for range 2 {
		s.startSubmission(receipt.WaitOutcome, s.newTransfer(2, 4))
		s.runFor(time.Second)
	}
	s.killProcess(third)
	restartProvers()
	heal()
	s.runFor(5 * time.Second)
	dropsBodies = false
	s.runFor(time.Minute)
	if number, count := s.nodes[0].node.Ordering().View().Shards[0].Number, s.coverage["installing a peer's store"]; number != orderedCount+2 || count != 1 {
		t.Errorf("shard 0 has ordered %d blocks and %d stores were installed, expected %d and 1", number, count, orderedCount+2)
	}
}
