package client

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Timeouts count ticks, not elapsed time, so a pause of this process does not expire them.
const (
	// The timeout of an orderer follows the gaps between its heartbeats, within these bounds.
	minOrdererTimeout = 125 * time.Millisecond
	maxOrdererTimeout = 400 * time.Millisecond
	// maxBehindTicks (125 ms) is how much later than another an orderer may begin to serve a new term.
	maxBehindTicks = 5
	// penaltyTicks (1 s) is how long an orderer counts as faulty after the stream has failed there.
	penaltyTicks = 40
	// progressTicks (1 s) bounds the lag that can be measured.
	progressTicks = 40
)

// orderer is what the node knows about one orderer.
type orderer struct {
	name      string
	heartbeat *wire.OrdererHeartbeat
	silence   detector.Silence
	// lag is how long the node has known of an index that the orderer's heartbeat lacks.
	lag       detector.Latency
	stability detector.Stability
	// behindTicks counts while another orderer serves the newest term and this one does not.
	behindTicks int
	// penaltyTicks counts down from the last failure of the stream.
	penaltyTicks int
}

func (o *orderer) getAppliedIndex() uint64 { return o.heartbeat.GetApplied().GetIndex() }

func (o *orderer) isFaulty() bool {
	return o.silence.IsSilent() || o.heartbeat.GetIsStopping() || o.behindTicks > maxBehindTicks || o.penaltyTicks > 0 || detector.IsOutlier(o.lag.Get(), 0)
}

// routes chooses orderers from their heartbeats. It is pure.
//
// The leader's outgoing bandwidth limits the whole ledger, so no event may make all nodes stream from one orderer. Each
// node therefore has its own order of preference, an election moves no stream, and an orderer lags only if it is behind
// the second fastest. See journal/ordering-throughput.md.
type routes struct {
	// orderers and their names are immutable.
	orderers []*orderer
	// preferences has the orderers of the node's zone and then the others, each rotated by the node's position.
	preferences []*orderer
	// term is the newest one that is known to have or have had a leader, and leader is that orderer.
	term   uint64
	leader *orderer
	// fenceTerm is the least term from which the node accepts updates.
	fenceTerm uint64
	// progress has, for each recent tick, the second highest applied index.
	progress []uint64
	// widenedTimeout is above 0 while the heartbeats of most orderers keep stalling.
	widenedTimeout time.Duration
}

func newRoutes(config *wire.Config, nodeName string) *routes {
	r := &routes{}
	for _, member := range config.GetOrderers() {
		r.orderers = append(r.orderers, &orderer{name: member.GetName(), silence: detector.Silence{MinTimeout: minOrdererTimeout, MaxTimeout: maxOrdererTimeout}})
	}
	r.updatePreferences(config, nodeName)
	return r
}

func (r *routes) updatePreferences(config *wire.Config, nodeName string) {
	nodes, zone := config.GetNodes(), ""
	index := slices.IndexFunc(nodes, func(node *wire.NodeConfig) bool { return node.GetName() == nodeName })
	var indexInZone int
	if index < 0 {
		index = int(crc32.ChecksumIEEE([]byte(nodeName)) >> 1)
		indexInZone = index
	} else {
		zone = nodes[index].GetZone()
		indexInZone = len(slices.DeleteFunc(slices.Clone(nodes[:index]), func(node *wire.NodeConfig) bool { return node.GetZone() != zone }))
	}
	var local, remote []*orderer
	for position, member := range config.GetOrderers() {
		if member.GetZone() == zone {
			local = append(local, r.orderers[position])
		} else {
			remote = append(remote, r.orderers[position])
		}
	}
	// Without a local orderer, the nodes of different zones must not all begin with the same one.
	if len(local) > 0 {
		index = indexInZone / len(local)
	}
	r.preferences = append(rotateList(local, indexInZone), rotateList(remote, index)...)
	if len(local) == 0 { // Nor may the nodes of one orderer all have the same second choice.
		copy(r.preferences[1:], rotateList(r.preferences[1:], index/len(remote)))
	}
}

func rotateList(list []*orderer, count int) []*orderer {
	count %= max(len(list), 1)
	return slices.Concat(list[count:], list[:count])
}

func (r *routes) findOrderer(name string) *orderer {
	for _, candidate := range r.orderers {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (r *routes) handleHeartbeat(sender *orderer, heartbeat *wire.OrdererHeartbeat) {
	sender.heartbeat = heartbeat
	sender.silence.Observe()
	if term := heartbeat.GetLeaderTerm(); term > r.term {
		r.term, r.leader = term, sender
	}
	if term := heartbeat.GetApplied().GetTerm(); heartbeat.GetLeader() != "" && term > r.term {
		r.term, r.leader = term, r.findOrderer(heartbeat.GetLeader())
	}
	var lag time.Duration
	if first := slices.IndexFunc(r.progress, func(index uint64) bool { return index > sender.getAppliedIndex() }); first >= 0 {
		lag = time.Duration(len(r.progress)-first) * tickInterval
	}
	sender.lag.Observe(lag)
}

func (r *routes) tick() {
	r.widenedTimeout = detector.WidenTimeouts(r.orderers, func(member *orderer) *detector.Silence { return &member.silence })
	var highest, secondHighest uint64
	for _, member := range r.orderers {
		member.silence.Tick(tickInterval)
		member.lag.Tick(tickInterval)
		if index := member.getAppliedIndex(); r.isServing(member) {
			highest, secondHighest = max(highest, index), max(secondHighest, min(highest, index))
		}
	}
	r.progress = append(r.progress[max(0, len(r.progress)+1-progressTicks):], secondHighest)
	for _, member := range r.orderers {
		if r.isServing(member) {
			member.behindTicks = 0
		} else if highest != 0 && (member.heartbeat.GetApplied().GetTerm() < r.term || r.isServing(r.leader)) {
			member.behindTicks++
		}
		member.penaltyTicks = max(0, member.penaltyTicks-1)
		member.stability.Tick(tickInterval, !member.isFaulty())
	}
}

// isServing reports whether member is heard and follows the newest known leader.
func (r *routes) isServing(member *orderer) bool {
	return member != nil && !member.silence.IsSilent() && member.heartbeat.GetLeader() != "" &&
		member.heartbeat.GetApplied().GetTerm() >= max(r.term, r.fenceTerm)
}

// isElecting reports whether a majority is heard, and none of those orderers serves.
func (r *routes) isElecting() bool {
	heardCount := 0
	for _, member := range r.orderers {
		if r.isServing(member) {
			return false
		} else if !member.silence.IsSilent() {
			heardCount++
		}
	}
	return heardCount >= chain.ComputeMajority(len(r.orderers))
}

// getHighestIndex returns the highest index that a serving orderer has applied, or 0.
func (r *routes) getHighestIndex() (index uint64) {
	for _, member := range r.orderers {
		if r.isServing(member) {
			index = max(index, member.getAppliedIndex())
		}
	}
	return index
}

// chooseSource returns the orderer that should send the stream, which is nil before one has served. A working stream
// moves only if mayImprove, and only to a stable orderer that the node prefers.
func (r *routes) chooseSource(current *orderer, mayImprove bool) *orderer {
	isWorking := current != nil && !current.isFaulty()
	preferences := r.preferences
	if index := slices.Index(preferences, r.leader); index >= 0 && r.leader.heartbeat.GetIsBusy() {
		preferences = slices.Concat(preferences[:index], preferences[index+1:], preferences[index:index+1])
	}
	for _, candidate := range preferences {
		if isWorking && (candidate == current || !mayImprove) {
			return current
		}
		// During an election no orderer serves, and the nodes of a failed source must not all take the first one that does.
		if !candidate.isFaulty() && candidate.stability.IsStable() && (!isWorking || r.isServing(candidate)) {
			return candidate
		}
	}
	// If all are faulty, the nodes try them in turn.
	var best *orderer
	for _, candidate := range r.preferences {
		switch {
		case !r.isServing(candidate):
		case !candidate.isFaulty():
			return candidate
		case best == nil || candidate.penaltyTicks < best.penaltyTicks:
			best = candidate
		}
	}
	if best == nil || r.isServing(current) && current.penaltyTicks < penaltyTicks {
		return current
	}
	return best
}

// chooseTarget returns the recipient of a request that got no reply retryCount times, or nil. The first is the leader
// or, while that is not heard, source. Retries rotate over the orderers, because a heartbeat does not show that the
// opposite direction works.
func (r *routes) chooseTarget(source *orderer, retryCount int) *orderer {
	target := r.leader
	if target == nil || target.silence.IsSilent() {
		target = source
		if !r.isServing(source) {
			target = nil
		}
	}
	if retryCount == 0 {
		return target
	}
	usable := []*orderer{target}
	for _, member := range r.preferences {
		if member != target && r.isServing(member) {
			usable = append(usable, member)
		}
	}
	return usable[retryCount%len(usable)]
}
