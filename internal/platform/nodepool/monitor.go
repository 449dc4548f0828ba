package nodepool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/detector"
)

// A final receipt can take seconds on a healthy cluster, so no request timeout can detect a paused
// node quickly. Instead, a node that owes answers and is silent gets a probe (GetRouting), which it
// answers from memory. Silence is counted in ticks, so a pause of this process blames no node.
const (
	tickInterval = 20 * time.Millisecond
	// probeTicks of silence cause a probe.
	probeTicks = 3
	// A node is left if another answers while its probe stays unanswered for minProbeWait plus a round trip. The
	// wait rises up to maxProbeWait plus two after slow answers, so a busy node is not left again and again.
	minProbeWait, maxProbeWait = 60 * time.Millisecond, 200 * time.Millisecond
	// refreshTicks is the interval of routing updates, and of the probes of an unavailable or avoided node.
	refreshTicks = 12
	// busyProbeTicks is the longest interval of the probes of a node that gets requests. It is shorter than the
	// time for which a stopping node still serves.
	busyProbeTicks = 3 * refreshTicks
	// staleTicks is how long a node's height may stay constant below another node's. Such a node is cut
	// off from the orderers.
	staleTicks = 50
	// idleTicks without a request stop the probes.
	idleTicks = 50
	// minRoundTripCount probes follow each other at once, since the first includes the handshakes.
	minRoundTripCount = 3
	// maxReconnectsPerTick limits the probes of unavailable nodes.
	maxReconnectsPerTick = 8
	probeTimeout         = 3 * time.Second
)

// health is the monitor's state for one node. A node is unavailable until it answers a probe.
type health struct {
	available       context.Context
	cancelAvailable context.CancelCauseFunc
	// failure is why the node is unavailable. It is nil before the first probe ends.
	failure  error
	failedAt time.Time

	// isAvoided means that the node has asked callers to use another, or has returned and is still behind the others.
	isAvoided bool
	// isUnlisted means that the last routing lacked the endpoint, as after the node's removal.
	isUnlisted bool

	probing       bool
	lastProbeTick int
	// silentTicks is the time for which the node has owed answers and sent none, and probeWait that of a probe within it.
	silentTicks int
	probeWait   detector.Silence
	// roundTrip is the shortest of roundTripCount probes.
	roundTrip      time.Duration
	roundTripCount int
	height         uint64
	// staleSinceTick is when the node was first seen at its height while another was ahead, or 0.
	staleSinceTick int
}

func (h *health) isAvailable() bool { return h.available != nil && h.available.Err() == nil }

type monitor struct {
	tick           int
	lastUsedTick   int
	lastAnswerTick int
	refreshCount   int
	reconnectIndex int
	// recentHeights are the greatest of the available nodes, at most staleTicks ago and staleTicks before that.
	recentHeights [2]uint64
}

func (p *Pool) runMonitor() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		p.handleTick()
		select {
		case <-ticker.C:
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *Pool) handleTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tick++
	if p.used.Swap(false) {
		p.lastUsedTick = p.tick
	}
	for _, node := range p.nodes {
		p.checkSilence(node)
	}
	if p.tick%staleTicks == 0 {
		p.recordRecentHeight()
	}
	if p.tick-p.lastUsedTick > idleTicks {
		return
	}
	if p.tick%refreshTicks == 0 {
		p.refreshRouting()
	}
	for visited, started := 0, 0; visited < len(p.nodes) && started < maxReconnectsPerTick; visited++ {
		p.reconnectIndex = (p.reconnectIndex + 1) % len(p.nodes)
		if node := p.nodes[p.reconnectIndex]; (!node.isAvailable() || node.isAvoided) && (node.lastProbeTick == 0 || p.tick >= node.lastProbeTick+refreshTicks) && p.startProbe(node) {
			started++
		}
	}
}

func (p *Pool) recordRecentHeight() {
	p.recentHeights = [2]uint64{0, p.recentHeights[0]}
	for _, node := range p.nodes {
		if node.isAvailable() {
			p.recentHeights[0] = max(p.recentHeights[0], node.height)
		}
	}
}

func (p *Pool) checkSilence(node *Node) {
	hasRequests := node.requestCount.Load() > 0
	if hasRequests {
		p.lastUsedTick = p.tick
	}
	answered := node.answered.Swap(false)
	if answered && node.isAvailable() {
		p.lastAnswerTick = p.tick
	}
	if answered || !hasRequests && !node.probing {
		node.silentTicks = 0
		node.probeWait.Observe()
		// The memory of a slow answer decays only with ticks.
		node.probeWait.Tick(tickInterval)
		node.probeWait.Observe()
	} else {
		node.silentTicks++
		if node.probing {
			node.probeWait.Tick(tickInterval)
		}
	}
	if !node.isAvailable() {
		return
	}
	if node.silentTicks >= probeTicks || node.roundTripCount < minRoundTripCount || hasRequests && p.tick >= node.lastProbeTick+busyProbeTicks {
		p.startProbe(node)
	}
	anotherAnswered := p.tick-p.lastAnswerTick < node.silentTicks-probeTicks
	if node.silentTicks == probeTicks+2 && !anotherAnswered {
		p.refreshRouting() // Finds out whether another node answers.
	}
	if anotherAnswered && node.probeWait.IsSilent() {
		p.markUnavailable(node, connect.NewError(connect.CodeUnavailable, "the node does not answer"))
	}
}

// refreshRouting probes the next available node in turn.
func (p *Pool) refreshRouting() {
	routes := p.routes.Load()
	if routes == nil {
		return
	}
	for range routes.Targets {
		p.refreshCount++
		if p.startProbe(routes.Targets[p.refreshCount%len(routes.Targets)].Node) {
			return
		}
	}
}

// ReportFailure probes a node after a request to it has failed.
func (p *Pool) ReportFailure(node *Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node.isAvailable() {
		p.startProbe(node)
	}
}

// startProbe returns false if a probe of the node is already running.
func (p *Pool) startProbe(node *Node) bool {
	if node.probing {
		return false
	}
	node.probing, node.lastProbeTick = true, p.tick
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
		defer cancel()
		startedAt := time.Now()
		routing, err := pollardv1connect.NewLedgerServiceClient(node.probes).GetRouting(ctx, &pollardv1.GetRoutingRequest{})
		p.finishProbe(node, routing, time.Since(startedAt), err)
	}()
	return true
}

func (p *Pool) finishProbe(node *Node, routing *pollardv1.GetRoutingResponse, roundTrip time.Duration, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node.probing = false
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		node.RecordAnswer()
		return
	}
	if err == nil {
		err = p.mergeRouting(routing)
	}
	if err == nil {
		err = p.checkProgress(node, routing.Height)
	}
	if err != nil {
		// A proxy sends the next request to another of its nodes.
		if !p.options.ViaProxy || len(p.nodes) > 1 || !node.isAvailable() || IsPermanent(err) {
			p.markUnavailable(node, err)
		}
		return
	}
	node.RecordAnswer()
	// Any other endpoint may be a proxy, whose host does not have the port.
	if slices.Contains(routing.Endpoints, node.Endpoint) {
		p.setGRPCPort(node, routing.GrpcPort)
	}
	node.roundTripCount++
	if node.roundTripCount == 1 || roundTrip < node.roundTrip {
		node.roundTrip = roundTrip
	}
	node.probeWait.MinTimeout, node.probeWait.MaxTimeout = minProbeWait+node.roundTrip, maxProbeWait+2*node.roundTrip
	// After a partition, callers may reach a node before it reaches the orderers and can tell that it is behind.
	isBehind := (node.isAvoided || !node.isAvailable()) && routing.GetHeight() < p.recentHeights[1]
	node.isAvoided = routing.GetAvoid() || isBehind
	if !node.isAvailable() {
		node.probeWait.Observe()
		node.available, node.cancelAvailable = context.WithCancelCause(p.ctx)
		node.failure = nil
	}
	p.publishRoutes()
}

func (p *Pool) checkProgress(node *Node, height uint64) error {
	switch {
	case height >= p.height:
		node.staleSinceTick = 0
	case height != node.height || node.staleSinceTick == 0:
		node.staleSinceTick = p.tick
	case p.tick-node.staleSinceTick >= staleTicks:
		for _, other := range p.nodes {
			if other.isAvailable() && other.height > height {
				return connect.Errorf(connect.CodeUnavailable, "the node stays at height %d while %s is at %d",
					height, other.Endpoint, other.height)
			}
		}
	}
	node.height = height
	return nil
}

func (p *Pool) markUnavailable(node *Node, cause error) {
	node.failure, node.failedAt = fmt.Errorf("%s: %w", node.Endpoint, cause), time.Now()
	if node.isAvailable() {
		node.cancelAvailable(node.failure)
		p.publishRoutes()
	}
}
