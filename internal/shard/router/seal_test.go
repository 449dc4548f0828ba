package router

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// setSeal gives r a view in which block 5 of epoch 1 is the last ordered one. seal may be nil.
func setSeal(r *Router, seal *wire.Seal) {
	r.ApplyUpdate(&client.Update{View: &chain.View{
		Config: &wire.Config{Seal: seal, Placements: []*wire.Placement{{Replicas: []string{"node-1"}}}},
		Shards: []chain.ShardStatus{{Epoch: 1, Number: 5, Leader: "node-1"}},
	}})
}

func newUnsealedRouter(network wire.Network) *Router {
	r := New(Options{
		Incarnation: 2, Loop: simulator.NewScheduler(1).NewProcess().NewLoop(""), Network: network, StartTicking: func() {},
		GetStepDelay: getZeroDelay, ListImpairedNodes: func() []string { return nil },
	})
	setSeal(r, nil)
	confirmAllReceipts(r)
	return r
}

func TestOpenCallEndsAsDroppedAtASeal(t *testing.T) {
	for _, wait := range []receipt.Wait{receipt.WaitFinal, receipt.WaitOutcome} {
		network := &forwardRecorder{}
		r := newUnsealedRouter(network)
		var last receipt.Update
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Wait: wait, Timeout: time.Minute},
			func(updates []receipt.Update) { last = updates[0] })
		r.handleForwardReply(network.ids[0], []receipt.Update{{Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 6}}})
		r.Tick(r.Loop.Now())
		if last.Last {
			t.Fatalf("wait %d: the call has ended with %v before the seal", wait, last.Status)
		}
		setSeal(r, new(wire.Seal))
		r.Tick(r.Loop.Now())
		if !last.Last || last.Status != receipt.StatusDropped || last.Epoch != 1 || len(network.ids) != 1 {
			t.Errorf("wait %d: the last update is %+v after %d forwards, expected a drop in epoch 1 and no resend", wait, last, len(network.ids))
		}
	}
}

func TestLookupReportsOnlyTheBlocksAboveASealAsDropped(t *testing.T) {
	for _, test := range []struct {
		seal             *wire.Seal
		number           block.Number
		lookupEpoch      block.Epoch
		answer, expected receipt.Status
	}{
		{nil, 6, 1, receipt.StatusAccepted, receipt.StatusAccepted},
		{new(wire.Seal), 6, 1, receipt.StatusAccepted, receipt.StatusDropped},
		{new(wire.Seal), 6, 1, receipt.StatusRejectionPending, receipt.StatusDropped},
		{new(wire.Seal), 6, 0, receipt.StatusAccepted, receipt.StatusNotFound},
		{new(wire.Seal), 6, block.Generation(7).FirstEpoch(), receipt.StatusAccepted, receipt.StatusNotFound},
		// The leader has yet to learn that this block is ordered.
		{new(wire.Seal), 5, 1, receipt.StatusAccepted, receipt.StatusAccepted},
		{new(wire.Seal), 5, 1, receipt.StatusFinal, receipt.StatusFinal},
	} {
		r := newUnsealedRouter(&forwardRecorder{})
		setSeal(r, test.seal)
		var actual receipt.Receipt
		r.Lookup([]receipt.Lookup{{Epoch: test.lookupEpoch}}, query.Options{Timeout: time.Minute}, func(receipts []receipt.Receipt) { actual = receipts[0] })
		r.handleReadReply("", r.lastID, reply{updates: []receipt.Update{{Receipt: receipt.Receipt{Status: test.answer, Epoch: 1, Number: test.number}}}})
		if actual.Status != test.expected || actual.Status != receipt.StatusNotFound && actual.Epoch != 1 {
			t.Errorf("%+v: the receipt is %+v", test, actual)
		}
	}
}
