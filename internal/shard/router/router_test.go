package router

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestForwardIsNotResentWhileItsLeaderReportsIt(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), &forwardRecorder{}
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	for range 2 {
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	}
	reported, lost := r.submissions.all[0], r.submissions.all[1]
	for _, isReporting := range []bool{true, false} {
		for range 10 {
			scheduler.RunFor(100 * time.Millisecond)
			if isReporting {
				r.HandleReply("node-1", &wire.ForwardReply{Id: network.ids[0], Updates: receipt.EncodeUpdates(nil)})
			}
			r.Tick(loop.Now())
		}
		if (reported.attemptCount == 1) != isReporting || lost.attemptCount == 1 {
			t.Errorf("with isReporting %t, the reported forward was sent %d times and the lost one %d times", isReporting, reported.attemptCount, lost.attemptCount)
		}
	}
}

func TestWithheldOperationsAreResentAtOnceOnlyAfterAnAnswer(t *testing.T) {
	network, loop := &forwardRecorder{}, simulator.NewScheduler(1).NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	r.Submit(r.Loop.Now(), slices.Repeat([]block.Operation{{From: 1, To: 2, Amount: 1}}, 4), []int32{0, 1, 2, 3}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	refusal := []receipt.Update{{Receipt: receipt.NewRefused(0, receipt.RefusalAccountClosed)}}
	for index, step := range []struct {
		forwardIndex         int
		updates              []receipt.Update
		needsResend          bool
		expectedForwardCount int
	}{
		{0, refusal, true, 2},
		{0, refusal, true, 2}, // A duplicate.
		{1, refusal, false, 2},
		{1, nil, true, 3},
		{2, nil, true, 3}, // The reply with the refusal is lost.
	} {
		r.HandleReply("node-1", &wire.ForwardReply{Id: network.ids[step.forwardIndex], Updates: receipt.EncodeUpdates(step.updates), NeedsResend: step.needsResend})
		if len(network.ids) != step.expectedForwardCount {
			t.Fatalf("after reply %d, %d forwards have been sent, expected %d", index, len(network.ids), step.expectedForwardCount)
		}
	}
	if current := r.submissions.all[0]; !slices.Equal(current.forwardedPositions, []int{2, 3}) || current.retryTime.Sub(loop.Now()) != firstRetryDelay {
		t.Errorf("the positions %v are resent after %v, expected [2 3] after %v", current.forwardedPositions, current.retryTime.Sub(loop.Now()), firstRetryDelay)
	}
}

func TestAnsweredForwardCausesNoScanAndALostOneIsResent(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), &forwardRecorder{}
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	r.Tick(loop.Now())
	checkCount := 0
	options := receipt.Options{Timeout: time.Minute, CheckFence: func() (isHeld, isFenced bool) {
		checkCount++
		return false, false
	}}
	submitAndWait := func(isAnswered bool) {
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, options, func([]receipt.Update) {})
		if isAnswered {
			accepted := receipt.Update{Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}}
			r.HandleReply("node-1", &wire.ForwardReply{Id: network.ids[len(network.ids)-1], Updates: receipt.EncodeUpdates([]receipt.Update{accepted})})
		}
		for range firstRetryDelay/TickInterval + 1 {
			scheduler.RunFor(TickInterval)
			r.Tick(loop.Now())
		}
	}
	submitAndWait(true)
	if checkCount != 1 {
		t.Errorf("CheckFence was called %d times, expected only before the forward", checkCount)
	}
	submitAndWait(false)
	if len(network.ids) != 3 {
		t.Errorf("%d forwards were sent, expected two and one resend", len(network.ids))
	}
}

func TestSweepEndsAnOldCancelledSubmissionAndKeepsARecentOne(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), &forwardRecorder{}
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	r.Tick(loop.Now())
	ctx, cancel := context.WithCancel(t.Context())
	var endedIndexes []int
	for index := range int32(2) {
		r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{index}, receipt.Options{Timeout: time.Hour, Context: ctx},
			func(updates []receipt.Update) { endedIndexes = append(endedIndexes, updates[0].Index) })
		accepted := receipt.Update{Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}}
		r.HandleReply("node-1", &wire.ForwardReply{Id: network.ids[index], Updates: receipt.EncodeUpdates([]receipt.Update{accepted})})
		scheduler.RunFor(cancellationInterval * 3 / 4)
	}
	cancel()
	for _, expected := range [][]int{{0}, {0, 1}} {
		r.Tick(loop.Now())
		if !slices.Equal(endedIndexes, expected) || len(r.submissions.all) != 2-len(expected) {
			t.Fatalf("the submissions %v have ended and %d remain, expected the end of %v", endedIndexes, len(r.submissions.all), expected)
		}
		scheduler.RunFor(cancellationInterval)
	}
}
