package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

func TestReplicaAbandonsACancelledLookup(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{false, true} {
		s, replyCount := startScenario(t), 0
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		s.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
			if _, isReply := message.(*wire.LookupReply); isReply {
				replyCount++
			}
			return true
		}
		// The leader waits for the orderers before it reads the unknown keys a second time.
		for _, m := range s.orderers {
			m.process.Pause()
		}
		transfer := s.newTransfer(2, 4)
		lookups := slices.Repeat([]receipt.Lookup{{Key: transfer.Key()}}, 8192)
		s.nodes[2].node.Lookup(lookups, query.Options{Timeout: time.Minute, Context: ctx}, func([]receipt.Receipt) {})
		s.runFor(50 * time.Millisecond)
		if isCancelled {
			cancel()
		}
		s.runFor(50 * time.Millisecond)
		replyCount = 0
		for _, m := range s.orderers {
			m.process.Resume()
		}
		s.runFor(3 * time.Second)
		if (replyCount == 0) != isCancelled {
			t.Errorf("the replicas sent %d replies if isCancelled is %t", replyCount, isCancelled)
		}
	}
}
