package history

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// leaderNode answers every lookup with status.
type leaderNode struct {
	backend.Node
	status receipt.Status
}

func (n leaderNode) Lookup(_ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	done([]receipt.Receipt{{Status: n.status}})
}

func TestFeedWithholdsARejectionUntilItsClosureIsConfirmed(t *testing.T) {
	view := &chain.View{Config: new(wire.Config), Shards: []chain.ShardStatus{{Epoch: 1, AccountCount: 2}}}
	closure := block.Entry{Height: 1, Header: block.Header{
		Epoch: 1, Number: 1, AccountCount: 2, OutboxRoot: block.Outbox{}.ComputeRoot(), Closures: block.Closures(binary.AppendUvarint(nil, 0)),
	}}
	closure.ChainHash = block.ExtendChainHash(view.ChainHash, closure.Height, closure.Timestamp, closure.Header.Hash())
	if err := view.ApplyEvent(chain.Event{Block: &chain.OrderedBlock{Entry: closure}}); err != nil {
		t.Fatal(err)
	}
	rejected := block.Operation{ID: block.OperationID{1}, From: 1, To: 2, Amount: 1, Result: block.ResultAccountClosed}
	body := block.Body{Format: block.NewestFormat, Salt: block.Salt{1}, Operations: []block.Operation{rejected}}
	for status, expectedCount := range map[receipt.Status]int{receipt.StatusUnknown: 0, receipt.StatusNotFound: 1} {
		node, ordering := leaderNode{status: status}, restoredChain{view: view}
		loop := eventloop.NewProcess(t.Context()).NewLoop("reads")
		ledger := &backend.Ledger{Node: node, Chain: ordering, ShardCount: 1, Reader: reads.New(loop, node, ordering, 1)}
		f := &feed{service: &Service{ledger: ledger}, filter: &eventFilter{includesAll: true, includesRejected: true}}
		ctx, _ := startCallOnSmallNode(t)
		if expectedCount == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
		}
		err := f.addBlock(ctx, &block.Entry{Height: 2}, body.Encode())
		if count := len(f.unsent.events); count != expectedCount || err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with the leader's answer %s, the feed has %d events and the error %v, expected %d", status, count, err, expectedCount)
		}
	}
}
