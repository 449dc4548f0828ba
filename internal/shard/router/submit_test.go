package router

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// forwardRecorder is a network that keeps the ID of each forward.
type forwardRecorder struct{ ids []uint64 }

func (*forwardRecorder) GetBulkProgress(string) wire.BulkProgress { return wire.BulkProgress{} }

func (*forwardRecorder) CountAcknowledgedBytes(string) uint64 { return 0 }

func (*forwardRecorder) Send(string, proto.Message) {}
func (f *forwardRecorder) SendBulk(_ string, message proto.Message) {
	f.ids = append(f.ids, message.(*wire.ForwardRequest).GetId())
}

func TestForwardIsResentOnlyOnceTheLeaderHasPassedIt(t *testing.T) {
	const forwardCount, lostIndex = 20, 10
	scheduler, network := simulator.NewScheduler(1), &forwardRecorder{}
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	for range forwardCount {
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	}
	// The leader answers one forward in each 50 ms, so most wait far longer than firstRetryDelay.
	for index := range forwardCount {
		if index == lostIndex {
			if len(network.ids) != forwardCount {
				t.Fatalf("%d forwards were sent while the leader answered earlier ones, expected %d", len(network.ids), forwardCount)
			}
		} else {
			r.handleForwardReply(network.ids[index], []receipt.Update{{Receipt: receipt.NewRefused(0, receipt.RefusalInvalid)}})
		}
		scheduler.RunFor(50 * time.Millisecond)
		r.tickSubmissions(loop.Now())
	}
	if len(network.ids) == forwardCount {
		t.Error("the lost forward was not resent")
	}
}

func TestGroupWithARefusedMemberIsNotResent(t *testing.T) {
	network := &forwardRecorder{}
	loop := simulator.NewScheduler(1).NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	group := make([]block.Operation, 2)
	for index := range group {
		group[index] = block.Operation{From: 1, To: 2, Amount: 1, Details: new(block.Details)}
		group[index].Details.Link = block.Link{Index: uint8(index), Count: 2}
	}
	var statuses []receipt.Status
	r.Submit(r.Loop.Now(), group, []int32{0, 1}, receipt.Options{Wait: receipt.WaitFinal, Timeout: time.Minute}, func(updates []receipt.Update) {
		for _, update := range updates {
			statuses = append(statuses, update.Status)
		}
	})
	r.handleForwardReply(network.ids[0], []receipt.Update{
		{Index: 0, Receipt: receipt.NewRefused(0, receipt.RefusalConflict)},
		{Index: 1, Receipt: receipt.Receipt{Status: receipt.StatusRejectionPending, Epoch: 1, Number: 1}},
	})
	// The next epoch drops the block, and with it the request that the first member conflicted with.
	r.status = &chain.ShardStatus{Epoch: 2, Leader: "node-2"}
	r.checkWatches()
	r.tickSubmissions(loop.Now())
	if expected := []receipt.Status{receipt.StatusRefused, receipt.StatusUnknown}; len(network.ids) != 1 || !slices.Equal(statuses, expected) {
		t.Errorf("got %d forwards and the statuses %v, expected 1 and %v", len(network.ids), statuses, expected)
	}
}

func getZeroDelay() detector.StepDelay { return 0 }

func TestForwardIsResentOnceTheStepDelayHasFallen(t *testing.T) {
	scheduler, network, delay := simulator.NewScheduler(1), &forwardRecorder{}, detector.NewStepDelay(time.Minute)
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: func() detector.StepDelay { return delay }})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	for expected := 1; expected <= 2; expected, delay = expected+1, 0 {
		for range (firstRetryDelay<<maxRetryShift + firstRetryDelay) / TickInterval {
			scheduler.RunFor(TickInterval)
			r.Tick(loop.Now())
		}
		if len(network.ids) != expected {
			t.Fatalf("at a step delay of %v, %d forwards have been sent, expected %d", time.Duration(delay), len(network.ids), expected)
		}
	}
}

func TestOperationIsNotForwardedAheadOfOneThatItsCallerMustResend(t *testing.T) {
	accepted := receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}
	for wait, firstAnswer := range map[receipt.Wait]receipt.Receipt{
		receipt.WaitOutcome: accepted, receipt.WaitAccepted: accepted, receipt.WaitFinal: receipt.NewRefused(0, receipt.RefusalInboxFull),
	} {
		network := &forwardRecorder{}
		loop := simulator.NewScheduler(1).NewProcess().NewLoop("")
		r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
		r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
		confirmAllReceipts(r)
		operations := []block.Operation{{From: 1, To: 3, Amount: 1}, {From: 1, To: 3, Amount: 2}, {From: 2, To: 3, Amount: 3}}
		r.Submit(r.Loop.Now(), operations, []int32{0, 1, 2}, receipt.Options{Wait: wait, Timeout: time.Minute}, func([]receipt.Update) {})
		r.handleForwardReply(network.ids[0], []receipt.Update{{Receipt: firstAnswer}})
		r.status = &chain.ShardStatus{Epoch: 2, Leader: "node-2"}
		r.checkWatches()
		current := r.submissions.all[0]
		r.forwardSubmission(current, loop.Now())
		if !slices.Equal(current.forwardedPositions, []int{2}) || current.unfinishedCount != 1 {
			t.Errorf("wait %d: forwarded the positions %v with %d unfinished, expected only that of the other payer", wait, current.forwardedPositions, current.unfinishedCount)
		}
	}
}

func TestEndedCallIsNotForwarded(t *testing.T) {
	network, loop := &forwardRecorder{}, simulator.NewScheduler(1).NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var status receipt.Status
	r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute, Context: ctx},
		func(updates []receipt.Update) { status = updates[0].Status })
	r.tickSubmissions(loop.Now())
	if len(network.ids) != 0 || status != receipt.StatusRefused {
		t.Errorf("got %d forwards and the status %v, expected none and a refusal", len(network.ids), status)
	}
}

func TestFenceHoldsAndEndsSubmissions(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), &forwardRecorder{}
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	var statuses []receipt.Status
	isHeld, isFenced := true, false
	submitTransfer := func() {
		options := receipt.Options{Timeout: time.Minute, CheckFence: func() (bool, bool) { return isHeld, isFenced }}
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, options, func(updates []receipt.Update) { statuses = append(statuses, updates[0].Status) })
	}
	requireAfterScan := func(forwardCount int, expected ...receipt.Status) {
		t.Helper()
		scheduler.RunFor(cancellationInterval)
		r.Tick(loop.Now())
		if len(network.ids) != forwardCount || !slices.Equal(statuses, expected) {
			t.Fatalf("got %d forwards and the statuses %v, expected %d and %v", len(network.ids), statuses, forwardCount, expected)
		}
	}
	submitTransfer()
	requireAfterScan(0)
	isHeld = false
	requireAfterScan(1)
	isHeld, isFenced = false, true
	submitTransfer()
	requireAfterScan(1, receipt.StatusUnknown, receipt.StatusRefused)
}
