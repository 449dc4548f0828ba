package follower

import (
	"hash/crc32"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Timeouts count ticks, not elapsed time, so a pause of this process does not expire them.
const (
	// suspectTicks (150 ms, three heartbeats) of silence make the node prefer any other orderer.
	suspectTicks = 6
	// unreachableTicks (400 ms) of silence make an orderer unusable.
	unreachableTicks = 16
	// stableTicks (5 s) without a fault bring the stream back to the preferred orderer.
	stableTicks = 200
)

// orderer is what the node knows about one orderer.
type orderer struct {
	name      string
	heartbeat *wire.OrdererHeartbeat
	// silentTicks counts from the last heartbeat, and usableTicks from the last fault.
	silentTicks, usableTicks int
}

// routes holds the choice of orderers.
type routes struct {
	// orderers and their names are immutable.
	orderers []*orderer
	// preferred spreads the nodes' streams evenly over the orderers.
	preferred *orderer
	// target receives proposals and reads: the leader, or else an orderer that follows it. It may be nil.
	target *orderer
	// term is the newest term in which an orderer reported a leader.
	term uint64
}

func newRoutes(config *wire.Config, nodeName string) routes {
	var result routes
	for _, member := range config.GetOrderers() {
		result.orderers = append(result.orderers, &orderer{name: member.GetName(), silentTicks: unreachableTicks})
	}
	index := slices.IndexFunc(config.GetNodes(), func(node *wire.NodeConfig) bool { return node.GetName() == nodeName })
	if index < 0 {
		index = int(crc32.ChecksumIEEE([]byte(nodeName)) >> 1)
	}
	result.preferred = result.orderers[index%len(result.orderers)]
	return result
}

func (r *routes) findOrderer(name string) *orderer {
	for _, candidate := range r.orderers {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (f *Follower) handleHeartbeat(sender *orderer, heartbeat *wire.OrdererHeartbeat) {
	sender.heartbeat, sender.silentTicks = heartbeat, 0
	if heartbeat.GetIsSubscribed() && sender == f.stream.source {
		f.stream.unacknowledgedTicks = 0
	}
	if heartbeat.GetLedgerTime() != 0 && (sender == f.routes.target || f.clock.Load() == nil) {
		f.clock.Store(&clockSample{block.Timestamp(heartbeat.GetLedgerTime()), f.loop.Now()})
	}
	if heartbeat.GetLeader() == "" || heartbeat.GetApplied().GetTerm() < f.witness.record.fenceTerm {
		// The next leader needs a term that passes this node's fence and a log that reaches its position.
		f.handleRecoveryRequest(sender, nil)
	}
	f.updateRoutes()
}

func (f *Follower) handlePeerExit(exited *orderer) {
	exited.silentTicks = max(exited.silentTicks, suspectTicks)
	f.updateRoutes()
}

func (f *Follower) ageHeartbeats() {
	for _, member := range f.routes.orderers {
		member.silentTicks++
		if member.usableTicks++; !f.isUsable(member, suspectTicks) {
			member.usableTicks = 0
		}
	}
}

// isUsable reports whether member follows the newest known leader and was heard within maxSilentTicks.
func (f *Follower) isUsable(member *orderer, maxSilentTicks int) bool {
	return member != nil && member.silentTicks < maxSilentTicks && member.heartbeat.GetLeader() != "" &&
		member.heartbeat.GetApplied().GetTerm() >= max(f.routes.term, f.witness.record.fenceTerm)
}

// findMostAdvanced returns the usable orderer, other than excluded, that has applied the most, or nil.
func (f *Follower) findMostAdvanced(excluded *orderer) *orderer {
	var best *orderer
	count := uint64(len(f.routes.orderers))
	offset := f.loop.Random() % count
	for index := range count {
		member := f.routes.orderers[(offset+index)%count]
		if member != excluded && f.isUsable(member, suspectTicks) &&
			(best == nil || best.heartbeat.GetApplied().IsBefore(member.heartbeat.GetApplied())) {
			best = member
		}
	}
	return best
}

func (f *Follower) chooseSource() *orderer {
	current := f.stream.source
	if preferred := f.routes.preferred; f.isUsable(preferred, suspectTicks) && preferred.usableTicks >= stableTicks && f.stream.download == nil {
		return preferred
	}
	if f.isUsable(current, suspectTicks) {
		return current
	}
	if best := f.findMostAdvanced(nil); best != nil || !f.isUsable(current, unreachableTicks) {
		return best
	}
	return current
}

// updateRoutes chooses the stream's source and the target of requests, and resends what is pending if
// the target or the leader changed.
func (f *Follower) updateRoutes() {
	previousTerm, previousTarget := f.routes.term, f.routes.target
	for _, member := range f.routes.orderers {
		if f.isUsable(member, suspectTicks) {
			f.routes.term = member.heartbeat.GetApplied().GetTerm()
		}
	}
	source := f.chooseSource()
	if source != f.stream.source {
		f.openStream(source)
	}
	f.routes.target = source
	leaderName := ""
	if source != nil {
		leaderName = source.heartbeat.GetLeader()
		if leader := f.routes.findOrderer(leaderName); f.isUsable(leader, suspectTicks) {
			f.routes.target = leader
		}
	}
	f.publishHealth(source != nil && f.View() != nil && !f.stream.isStalled(), leaderName)
	if f.routes.target != previousTarget || f.routes.term != previousTerm {
		f.resendProposals(0)
		f.requestReadIndex(0)
	}
}

// chooseTarget returns the recipient of a request that got no reply retryCount times, or nil. Retries
// rotate over the orderers, because a heartbeat does not show that the opposite direction works.
func (f *Follower) chooseTarget(retryCount int) *orderer {
	usable := []*orderer{f.routes.target}
	for _, member := range f.routes.orderers {
		if retryCount > 0 && member != f.routes.target && f.isUsable(member, suspectTicks) {
			usable = append(usable, member)
		}
	}
	return usable[retryCount%len(usable)]
}

func (f *Follower) publishHealth(isHealthy bool, leader string) {
	current := f.health.Load()
	since := current.Since
	if current.Healthy != isHealthy {
		since = f.loop.Now()
	} else if current.Leader == leader {
		return
	}
	f.health.Store(&Health{Healthy: isHealthy, Since: since, Leader: leader})
	f.logger.Info("ordering health changed", "healthy", isHealthy, "leader", leader)
	if isHealthy {
		f.metrics.healthy.Set(1)
	} else {
		f.metrics.healthy.Set(0)
	}
}
