package router

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// slowLeader is a router whose forwards get only the replies that the test gives.
type slowLeader struct {
	*Router
	scheduler *simulator.Scheduler
	network   forwardRecorder
	delivered []receipt.Update
}

var acceptedReceipt = receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}

func newSlowLeader() *slowLeader {
	s := &slowLeader{scheduler: simulator.NewScheduler(1)}
	s.Router = New(Options{Incarnation: 2, Loop: s.scheduler.NewProcess().NewLoop(""), Network: &s.network, StartTicking: func() {}, GetStepDelay: getZeroDelay})
	s.status = &chain.ShardStatus{Epoch: 1, Leader: "node-1"}
	confirmAllReceipts(s.Router)
	return s
}

func (s *slowLeader) submitTransfers(arrivalTime time.Time, indexes ...int32) {
	operations := slices.Repeat([]block.Operation{{From: 1, To: 2, Amount: 1}}, len(indexes))
	s.Submit(arrivalTime, operations, indexes, receipt.Options{Wait: receipt.WaitAccepted, Timeout: time.Minute},
		func(updates []receipt.Update) { s.delivered = append(s.delivered, updates...) })
}

func (s *slowLeader) waitForForwards(count int) {
	for len(s.network.ids) < count {
		s.scheduler.RunFor(TickInterval)
		s.Tick(s.Loop.Now())
	}
}

func (s *slowLeader) answerForward(forwardIndex, position int, answer receipt.Receipt) {
	s.HandleReply("node-1", &wire.ForwardReply{Id: s.network.ids[forwardIndex], Updates: receipt.EncodeUpdates([]receipt.Update{{Index: position, Receipt: answer}})})
}

func TestReceiptsThatComeAfterAResendAreDelivered(t *testing.T) {
	s := newSlowLeader()
	s.submitTransfers(s.Loop.Now(), 0, 1, 2)
	s.answerForward(0, 0, acceptedReceipt)
	s.waitForForwards(4)
	// The second forward has only the operations 1 and 2.
	s.answerForward(1, 1, acceptedReceipt)
	s.answerForward(0, 1, acceptedReceipt)
	var indexes []int
	for _, update := range s.delivered {
		indexes = append(indexes, update.Index)
	}
	if !slices.Equal(indexes, []int{0, 2, 1}) || len(s.forwards)+len(s.earlierForwards) > 0 {
		t.Errorf("the operations %v have receipts and %d forwards remain, expected [0 2 1] and none", indexes, len(s.forwards)+len(s.earlierForwards))
	}
}

func TestRefusalThatComesAfterAResendIsIgnored(t *testing.T) {
	s := newSlowLeader()
	s.submitTransfers(s.Loop.Now(), 0)
	s.waitForForwards(2)
	s.answerForward(0, 0, receipt.NewRefused(0, receipt.RefusalUnknownAccount))
	s.answerForward(1, 0, acceptedReceipt)
	if len(s.delivered) != 1 || s.delivered[0].Status != receipt.StatusAccepted {
		t.Errorf("the caller got %+v, expected only the receipt of the resend", s.delivered)
	}
}

func TestMeterCountsEachAnswerFromItsArrival(t *testing.T) {
	const target = 300 * time.Millisecond
	s := newSlowLeader()
	s.Meter = congestion.NewMeter(s.Loop.Now(), target)
	for index := range 6 {
		arrivalTime := s.Loop.Now()
		s.Meter.StartRequest(arrivalTime, 1)
		s.scheduler.RunFor(target + time.Millisecond)
		s.submitTransfers(arrivalTime, 0)
		s.answerForward(index, 0, acceptedReceipt)
	}
	wasFull := s.Meter.IsFull(s.Loop.Now())
	s.Meter.StartRequest(s.Loop.Now(), 2)
	if wasFull || !s.Meter.IsFull(s.Loop.Now()) {
		t.Errorf("the window was full: %t, expected it to be full only with open operations", wasFull)
	}
}
