package router

import (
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
		r.Submit([]block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	}
	reported, lost := r.submissions[0], r.submissions[1]
	for _, isReporting := range []bool{true, false} {
		for range 10 {
			if scheduler.RunFor(100 * time.Millisecond); isReporting {
				r.HandleReply("node-1", &wire.ForwardReply{Id: network.ids[0], Updates: receipt.EncodeUpdates(nil)})
			}
			r.Tick(loop.Now())
		}
		if (reported.attemptCount == 1) != isReporting || lost.attemptCount == 1 {
			t.Errorf("with isReporting %t, the reported forward was sent %d times and the lost one %d times", isReporting, reported.attemptCount, lost.attemptCount)
		}
	}
}
