package router

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

const burstCount = 4 * maxSubmissionsPerTask

// orderFirstBlock orders block 1 of epoch 1, and excludes all later ones of that epoch if newestEpoch is above it.
func orderFirstBlock(r *Router, newestEpoch block.Epoch) {
	event := chain.Event{Block: &chain.OrderedBlock{Entry: block.Entry{Height: 7, Header: block.Header{Epoch: 1, Number: 1}}}}
	r.ApplyUpdate(&client.Update{
		View: &chain.View{Shards: []chain.ShardStatus{{Epoch: newestEpoch, Number: 1, Leader: "a"}}, Config: r.config}, Events: []chain.Event{event},
	})
}

func TestOtherTasksRunBetweenTheFinalReceiptsOfABurst(t *testing.T) {
	n := newDelayedReplicas(0, 0)
	var finalIndexes []int
	for index := range burstCount {
		n.submitPayment(receipt.Options{Timeout: time.Minute}, func(updates []receipt.Update) {
			if updates[0].Status == receipt.StatusFinal && updates[0].Height == 7 {
				finalIndexes = append(finalIndexes, index)
			}
		})
	}
	orderFirstBlock(n.router, 1)
	var earlierCount int
	n.router.Loop.Post(func() { earlierCount = len(finalIndexes) })
	n.RunFor(time.Millisecond)
	if earlierCount > 2*maxSubmissionsPerTask || len(finalIndexes) != burstCount || !slices.IsSorted(finalIndexes) {
		t.Errorf("of %d receipts, %d preceded another task and %d were final. In order: %t", burstCount, earlierCount, len(finalIndexes), slices.IsSorted(finalIndexes))
	}
}

func TestQueuedReceiptsDoNotDelayTheResendOfTheirSubmissions(t *testing.T) {
	network := &forwardRecorder{}
	r := newUnsealedRouter(network)
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "a"}
	for index := range burstCount {
		operations := []block.Operation{{From: 1, To: 2, Amount: 1}, {From: 1, To: 2, Amount: 2}}
		r.Submit(r.Loop.Now(), operations, []int32{0, 1}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
		r.handleForwardReply(network.ids[index], []receipt.Update{
			{Index: 0, Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}},
			{Index: 1, Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 2}},
		})
	}
	orderFirstBlock(r, 2)
	if resentCount := len(network.ids) - burstCount; resentCount != burstCount {
		t.Errorf("%d of %d submissions with a dropped operation were resent at the change of the epoch", resentCount, burstCount)
	}
}
