package router

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// delayedReplicas answer each query after their element of delays, and accept each forward in a block that is never ordered.
type delayedReplicas struct {
	wire.Network
	*simulator.Scheduler
	router     *Router
	delays     map[string]time.Duration
	queryCount int
}

func newDelayedReplicas(first, others time.Duration) *delayedReplicas {
	n := &delayedReplicas{Scheduler: simulator.NewScheduler(1), delays: map[string]time.Duration{"a": first, "b": others, "c": others}}
	n.router = New(Options{
		Name: "own", Loop: n.NewProcess().NewLoop("router"), Network: n,
		StartTicking: func() {}, GetStepDelay: getZeroDelay, ListImpairedNodes: func() []string { return nil },
	})
	confirmAllReceipts(n.router)
	eventloop.Repeat(n.router.Loop, TickInterval, func() bool { return n.router.Tick(n.router.Loop.Now()) || true })
	n.router.ApplyUpdate(&client.Update{View: &chain.View{Shards: []chain.ShardStatus{{Epoch: 1, Leader: "a"}}, Config: &wire.Config{
		ActiveVersion: version.Max, Placements: []*wire.Placement{{Replicas: []string{"a", "b", "c"}}},
	}}})
	return n
}

func (n *delayedReplicas) Send(to string, message proto.Message) {
	if request, isQuery := message.(*wire.QueryRequest); isQuery {
		n.queryCount++
		n.router.Loop.AfterFunc(n.delays[to], func() { n.router.HandleReply(to, &wire.QueryReply{Id: request.GetId()}) })
	}
}

func (n *delayedReplicas) SendBulk(to string, message proto.Message) {
	accepted := receipt.EncodeUpdates([]receipt.Update{{Receipt: receipt.Receipt{Status: receipt.StatusAccepted, Epoch: 1, Number: 1}}})
	n.router.Loop.Post(func() {
		n.router.HandleReply(to, &wire.ForwardReply{Id: message.(*wire.ForwardRequest).GetId(), Updates: accepted})
	})
}

// pollCounter is a context that is never cancelled.
type pollCounter struct{ count int }

func (c *pollCounter) Err() error {
	c.count++
	return nil
}

const overloadedRequestCount = 2000

func TestReadsAreRarelyRepeatedOrPolledWhileAllReplicasAreBehind(t *testing.T) {
	n, polls, answerCount := newDelayedReplicas(3*time.Second, 3*time.Second), new(pollCounter), 0
	for range overloadedRequestCount {
		n.router.Query(1, nil, query.Options{Timeout: 5 * time.Second, Context: polls}, func(_ *wire.ShardAnswer, err error) {
			if err == nil {
				answerCount++
			}
		})
		n.RunFor(5 * time.Millisecond)
	}
	n.RunFor(5 * time.Second)
	if answerCount != overloadedRequestCount || n.queryCount > overloadedRequestCount*11/10 || polls.count > 10*overloadedRequestCount {
		t.Errorf("%d reads had %d answers, %d queries and %d polls", overloadedRequestCount, answerCount, n.queryCount, polls.count)
	}
}

func TestManyReadsLeaveOneSilentReplica(t *testing.T) {
	const readCount = 8 * maxHedgeCount
	n, answerCount := newDelayedReplicas(time.Hour, time.Millisecond), 0
	for range readCount {
		n.router.Query(1, nil, query.Options{Timeout: 5 * time.Second}, func(*wire.ShardAnswer, error) { answerCount++ })
	}
	n.RunFor(firstRetryDelay + 4*TickInterval)
	if answerCount != readCount {
		t.Errorf("%d of %d reads have their answer", answerCount, readCount)
	}
}

func TestTimeoutsOfSomeSubmissionsReadNoOthers(t *testing.T) {
	const timeout = 5 * time.Second
	n, polls, endCount := newDelayedReplicas(0, 0), new(pollCounter), 0
	for range overloadedRequestCount {
		startTime := n.Now()
		n.router.Submit(n.router.Loop.Now(), []block.Operation{{From: 1, To: 2, Amount: 1}}, []int32{0}, receipt.Options{Timeout: timeout, Context: polls}, func([]receipt.Update) {
			if duration := n.Now() - startTime; duration >= timeout-TickInterval && duration <= timeout {
				endCount++
			}
		})
		n.router.FlushForwards()
		n.RunFor(5 * time.Millisecond)
	}
	n.RunFor(timeout)
	if endCount != overloadedRequestCount || polls.count > int(1+timeout/cancellationInterval)*overloadedRequestCount {
		t.Errorf("of %d submissions, %d ended at their timeout, after %d polls", overloadedRequestCount, endCount, polls.count)
	}
	if r := n.router; len(r.submissions.all)+r.submissions.queue.Len()+len(r.watches) != 0 {
		t.Errorf("the router keeps %d submissions, %d timers and %d watches", len(r.submissions.all), r.submissions.queue.Len(), len(r.watches))
	}
}
