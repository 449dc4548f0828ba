package router

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// requestRecorder is a network that keeps each forward and its recipient.
type requestRecorder struct {
	forwardRecorder
	requests   []*wire.ForwardRequest
	recipients []string
}

func (r *requestRecorder) SendBulk(to string, message proto.Message) {
	r.requests, r.recipients = append(r.requests, message.(*wire.ForwardRequest)), append(r.recipients, to)
}

func TestForwardIsRenewedUntilItsCallEnds(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), &requestRecorder{}
	ctx, cancel := context.WithCancel(t.Context())
	loop := scheduler.NewProcess().NewLoop("")
	r := New(Options{Incarnation: 2, Loop: loop, Network: network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	r.status = &chain.ShardStatus{Epoch: 1, Leader: "leader"}
	r.Submit(r.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: time.Minute, Context: ctx}, func([]receipt.Update) {})
	forward := network.requests[0]
	if expected := (time.Minute - TickInterval).Microseconds(); forward.GetTimeoutMicros() != expected {
		t.Errorf("timeout_micros is %d, expected %d", forward.GetTimeoutMicros(), expected)
	}
	report := &wire.ForwardReply{Id: forward.GetId(), Updates: receipt.EncodeUpdates(nil), NeedsRenewal: true}
	for index, step := range []struct{ sender, destination string }{{"leader", ""}, {"relay", "leader"}, {"leader", ""}} {
		r.HandleReply(step.sender, report)
		scheduler.RunFor(time.Second)
		r.Tick(loop.Now())
		expected := &wire.ForwardRequest{Incarnation: 2, Id: forward.GetId(), IsRenewal: true, Destination: step.destination}
		if last := index + 1; len(network.requests) != last+1 || !proto.Equal(network.requests[last], expected) || network.recipients[last] != step.sender {
			t.Fatalf("sent %v to %v, expected a last request {%v} to %s and no resend", network.requests, network.recipients, expected, step.sender)
		}
	}
	cancel()
	network.requests = nil
	r.HandleReply("leader", report)
	if len(network.requests) > 0 {
		t.Errorf("sent %v for a call that has ended", network.requests)
	}
}
