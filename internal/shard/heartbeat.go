package shard

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// peer is another replica or learner of the shard.
type peer struct {
	name string
	// heartbeat is the newest one, received at heartbeatTick. It is nil before the first.
	heartbeat     *wire.ReplicaHeartbeat
	heartbeatTick int
	readingBodies bool
	upload        *upload
}

// streak counts for how many ticks a condition has been true, or false. One of the two is 0.
type streak struct{ trueTicks, falseTicks int }

func (s *streak) record(value bool) {
	if value {
		*s = streak{trueTicks: s.trueTicks + 1}
	} else {
		*s = streak{falseTicks: s.falseTicks + 1}
	}
}

// health is what a replica knows about its own ability to lead.
type health struct{ chain, provers, eligible streak }

// maxEligibleLag is the number of ordered blocks that a candidate may still have to fetch.
const maxEligibleLag = 4

func (r *Replica) measureHealth() {
	chainIsHealthy := r.Chain.Health().Healthy
	r.health.chain.record(chainIsHealthy)
	r.health.provers.record(r.condition.HasProver)
	r.health.eligible.record(chainIsHealthy && r.store != nil && r.download == nil && r.isVoter(r.Name) &&
		r.countMissingBlocks() <= maxEligibleLag && !r.isHalted())
	if len(r.bodies.pending) == 0 {
		// Without saves the average must still recover. It halves in about 4 s.
		r.bodies.averageLatency -= r.bodies.averageLatency / 64
	}
}

func (r *Replica) avoidsLeading() bool {
	return r.condition.Stopping || r.condition.DiskLow || ordering.FindNode(r.view.Config, r.Name).GetDraining()
}

func (r *Replica) findPeer(name string) *peer {
	for _, member := range r.peers {
		if member.name == name {
			return member
		}
	}
	return nil
}

// updatePeers makes peers match the shard's placement.
func (r *Replica) updatePeers() {
	names := ordering.ListHosts(r.view.Config, r.Shard)
	r.peers = slices.DeleteFunc(r.peers, func(member *peer) bool {
		if slices.Contains(names, member.name) {
			return false
		}
		member.releaseUpload()
		return true
	})
	for _, name := range names {
		if name != r.Name && r.findPeer(name) == nil {
			r.peers = append(r.peers, &peer{name: name})
		}
	}
}

func (r *Replica) hearsPeer(member *peer) bool {
	return member.heartbeat != nil && r.ticks-member.heartbeatTick < silenceTicks
}

// isConnected reports whether messages pass in both directions.
func (r *Replica) isConnected(member *peer) bool {
	return r.hearsPeer(member) && member.heartbeat.GetHearsRecipient()
}

func (r *Replica) newHeartbeat() *wire.ReplicaHeartbeat {
	return &wire.ReplicaHeartbeat{
		Shard:             uint32(r.Shard),
		Incarnation:       r.Incarnation,
		Sequence:          r.heartbeatSequence,
		StoreId:           r.storeID,
		Epoch:             uint64(r.getStatus().Epoch),
		Number:            uint64(r.tip.Header.Number),
		Leading:           r.leader != nil,
		TrustedEpoch:      uint64(r.getTrustedEpoch()),
		EligibleTicks:     uint32(r.health.eligible.trueTicks),
		AvoidsLeading:     r.avoidsLeading(),
		ChainOutageTicks:  uint32(r.health.chain.falseTicks),
		ProverOutageTicks: uint32(r.health.provers.falseTicks),
		DiskLatencyMicros: uint64(r.getDiskLatency().Microseconds()),
		DiskLow:           r.condition.DiskLow,
	}
}

func (r *Replica) sendHeartbeats() {
	r.heartbeatSequence++
	for _, member := range r.peers {
		heartbeat := r.newHeartbeat()
		heartbeat.HearsRecipient = r.hearsPeer(member)
		r.Network.Send(member.name, heartbeat)
	}
}

func (r *Replica) handleHeartbeat(from *peer, heartbeat *wire.ReplicaHeartbeat) {
	if r.hearsPeer(from) && heartbeat.GetIncarnation() == from.heartbeat.GetIncarnation() &&
		heartbeat.GetSequence() <= from.heartbeat.GetSequence() {
		return
	}
	from.heartbeat, from.heartbeatTick = heartbeat, r.ticks
	r.observeLeader(from)
	r.maybeClaimEpoch()
}

func getPeerDiskLatency(heartbeat *wire.ReplicaHeartbeat) time.Duration {
	return time.Duration(heartbeat.GetDiskLatencyMicros()) * time.Microsecond
}
