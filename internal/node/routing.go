package node

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/fairqueue"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/linking"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

const (
	// coresPerRoutingLoop sets the number of routing loops. They get short tasks, so one wakeup serves a request's many shards.
	coresPerRoutingLoop = 4
	// routedOperationsPerTask is well under a millisecond of work.
	routedOperationsPerTask = 1024
	// targetForwardTime bounds the time from an operation's arrival to its leader's answer on a saturated cluster. It is
	// several round trips between regions, and above the target of reads, which are thus refused first.
	targetForwardTime = 600 * time.Millisecond
)

// routingLoop runs the routers of several shards, apart from every replica's loop. So a shard that is busy or stuck
// on this node delays neither timeouts nor the calls that a peer can serve.
type routingLoop struct {
	*chainLoop
	routers   []*router.Router
	receipts  router.ReceiptQueue
	isTicking bool

	// New submissions wait apart from the loop's other tasks, and callers take turns.
	mutex       sync.Mutex
	submissions fairqueue.Queue[queuedSubmission]
	isPosted    bool
}

type queuedSubmission struct {
	router      *router.Router
	operations  []block.Operation
	indexes     []int32
	options     receipt.Options
	deliver     func([]receipt.Update)
	arrivalTime time.Time
}

// route is the way to one shard.
type route struct {
	loop   *routingLoop
	router *router.Router
}

func (n *Node) createRoutes() {
	for range max(1, n.options.CoreCount/coresPerRoutingLoop) {
		current := &routingLoop{submissions: fairqueue.Queue[queuedSubmission]{Quantum: routedOperationsPerTask / 4}}
		current.chainLoop = newChainLoop(n, "router", current.applyUpdate, current.flushForwards)
		n.routingLoops = append(n.routingLoops, current)
	}
	n.forwardMeter = congestion.NewMeter(n.loop.Now(), targetForwardTime)
	n.routingPacer = &submissionPacer{loop: n.loop, release: n.routeQueuedSubmissions}
	for shard := range int(n.options.Genesis.GetShardCount()) {
		loop := n.routingLoops[shard%len(n.routingLoops)]
		created := router.New(router.Options{
			Name: n.options.Name, Incarnation: n.incarnation, Shard: block.ShardID(shard), Loop: loop, Network: n.network,
			Chain: n.ordering, Heights: n.ordering, Logger: n.options.Logger, StartTicking: loop.startTicking, Meter: n.forwardMeter,
			GetStepDelay: n.ordering.GetStepDelay, ListImpairedNodes: func() []string { return n.monitor.GetCondition().ImpairedNodes },
			ReadConfirmedView: n.readConfirmedView, Receipts: &loop.receipts,
			OnOverload: func(count int) { n.shardMetrics.RecordRefusals(leader.CauseUnansweredOperations, count) },
		})
		loop.routers, n.routes = append(loop.routers, created), append(n.routes, route{loop, created})
	}
	n.linking = linking.Routes{
		ShardCount: len(n.routes), GetTime: n.loop.Now, AfterFunc: n.loop.AfterFunc,
		Route: n.routeOperations, ReadAccountsIn: n.readAccountsIn, LookUpIn: n.lookUpIn,
	}
}

// readConfirmedView is router.Options.ReadConfirmedView.
func (n *Node) readConfirmedView(done func(*chain.View, error)) {
	n.ordering.ReadIndex(func(_ block.Height, err error) { done(n.ordering.View(), err) })
}

func (l *routingLoop) applyUpdate(update *client.Update) bool {
	for _, current := range l.routers {
		current.ApplyUpdate(update)
	}
	return true
}

func (l *routingLoop) flushForwards() {
	for _, current := range l.routers {
		current.FlushForwards()
	}
}

// startTicking ticks the routers until none has a request.
func (l *routingLoop) startTicking() {
	if l.isTicking {
		return
	}
	l.isTicking = true
	// A request's timeout allows for one interval, and the first delay of eventloop.Repeat may be longer.
	l.AfterFunc(eventloop.ComputeTickDelay(l.Now(), router.TickInterval)%router.TickInterval, func() {
		if l.tickRouters() {
			eventloop.Repeat(l, router.TickInterval, l.tickRouters)
		}
	})
}

func (l *routingLoop) tickRouters() bool {
	now, isActive := l.Now(), false
	for _, current := range l.routers {
		isActive = current.Tick(now) || isActive
	}
	l.isTicking = isActive
	return isActive
}

// queueSubmission is safe for concurrent use. A call of routeQueuedSubmissions must follow.
func (l *routingLoop) queueSubmission(item queuedSubmission) {
	l.mutex.Lock()
	l.submissions.Push(item.options.Caller, item, len(item.operations))
	l.mutex.Unlock()
}

// routeQueuedSubmissions wakes the routing loops that have new submissions. It is safe for concurrent use.
func (n *Node) routeQueuedSubmissions() {
	for _, l := range n.routingLoops {
		l.mutex.Lock()
		needsPost := !l.isPosted && !l.submissions.IsEmpty()
		l.isPosted = l.isPosted || needsPost
		l.mutex.Unlock()
		if needsPost {
			l.PostShort(l.routeSubmissions)
		}
	}
}

// routeSubmissions handles the next submissions, and returns to the end of the loop's queue for the rest.
func (l *routingLoop) routeSubmissions() {
	for routedCount := 0; routedCount < routedOperationsPerTask; {
		l.mutex.Lock()
		item, exists := l.submissions.Pop(nil)
		l.isPosted = exists
		l.mutex.Unlock()
		if !exists {
			return
		}
		l.RecordWork(len(item.operations))
		item.router.Submit(item.arrivalTime, item.operations, item.indexes, item.options, item.deliver)
		routedCount += len(item.operations)
	}
	l.Post(l.routeSubmissions)
}

// localNetwork delivers a node's messages to itself without encoding them, so a local replica needs no path of its own.
type localNetwork struct {
	wire.Network
	node *Node
}

func (l localNetwork) Send(to string, message proto.Message) { l.send(l.Network.Send, to, message) }

func (l localNetwork) SendBulk(to string, message proto.Message) {
	l.send(l.Network.SendBulk, to, message)
}

func (l localNetwork) send(sendRemotely func(string, proto.Message), to string, message proto.Message) {
	if to == l.node.options.Name {
		l.node.HandleMessage(wire.Peer{Name: to, Role: wire.RoleNode}, message)
	} else {
		sendRemotely(to, message)
	}
}
