package router

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A replica that has left a read unanswered is tried last for firstAvoidanceTime, or for avoidanceTime if it has completed
// none since the previous avoidance. The next replica may be in another region.
const firstAvoidanceTime, avoidanceTime = time.Second, 5 * time.Second

// After avoidanceTime, the replica stays last until it answers a probe. Reads start one every readProbeInterval.
const readProbeInterval = time.Second

// readSource is one kind of read at one replica. A replica that lags answers lookups, but no queries.
type readSource struct {
	target   string
	isLookup bool
}

func (r *Router) isImpaired(name string) bool { return slices.Contains(r.ListImpairedNodes(), name) }

// listTargets returns the replicas in the order in which a read tries them, the impaired ones last.
func (r *Router) listTargets(now time.Time) []string {
	targets := r.listNearestTargets(now)
	if !slices.ContainsFunc(targets, r.isImpaired) {
		return targets
	}
	healthy := slices.DeleteFunc(slices.Clone(targets), r.isImpaired)
	return append(healthy, slices.DeleteFunc(slices.Clone(targets), func(name string) bool { return slices.Contains(healthy, name) })...)
}

// listNearestTargets orders the replicas: this node's, those in its zone, the leader, and the others. A read of many shards thus
// waits for few nodes: see journal/reads-beside-the-peak.md. What this node's replica cannot answer is mostly a pending operation, so the
// leader then precedes the others of its zone.
func (r *Router) listNearestTargets(now time.Time) []string {
	if r.targets != nil && now.Before(r.targetsExpiry) || r.config == nil {
		return r.targets
	}
	zones, replicas := make(map[string]string), r.config.GetPlacements()[r.Shard].GetReplicas()
	for _, node := range r.config.GetNodes() {
		zones[node.GetName()] = node.GetZone()
	}
	getRank := func(name string) int {
		_, isSilent := r.readProbeIDs[name]
		switch isLocal := zones[name] == zones[r.Name]; {
		case isSilent:
			return 5
		case name == r.Name:
			return 0
		case isLocal && name == r.status.Leader && slices.Contains(replicas, r.Name):
			return 1
		case isLocal:
			return 2
		case name == r.status.Leader:
			return 3
		}
		return 4
	}
	r.targets, r.targetsExpiry = slices.Clone(replicas), now.Add(avoidanceTime)
	slices.SortStableFunc(r.targets, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
	r.probeSilentTargets(now)
	return r.targets
}

// probeSilentTargets sends a query of no accounts, for which no read waits, to each replica of readProbeIDs.
func (r *Router) probeSilentTargets(now time.Time) {
	maps.DeleteFunc(r.readProbeIDs, func(name string, _ uint64) bool { return !slices.Contains(r.targets, name) })
	for _, name := range r.targets {
		if _, isSilent := r.readProbeIDs[name]; isSilent {
			r.readProbeIDs[name], r.targetsExpiry = r.allocateID(), now.Add(readProbeInterval)
			probe := &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: new(wire.AccountsQuery)}}
			r.Network.Send(name, &wire.QueryRequest{Shard: uint32(r.Shard), Id: r.readProbeIDs[name], Height: uint64(r.status.Height), Query: probe})
		}
	}
}

// handleReadProbeReply restores the rank of from, if answer is a successful one to its newest probe.
func (r *Router) handleReadProbeReply(from string, id uint64, answer reply) {
	if probeID, isSilent := r.readProbeIDs[from]; isSilent && id == probeID && answer.err == nil {
		delete(r.readProbeIDs, from)
		r.targetsExpiry = r.avoidanceEnd
	}
}

// avoidTarget follows the timeout of the attempt with id. If source has completed a later one, only that read is slow.
func (r *Router) avoidTarget(source readSource, id uint64, now time.Time) {
	index, completedID := slices.Index(r.targets, source.target), r.completedIDs[source]
	if index < 0 || completedID > id {
		return
	}
	if !now.Before(r.avoidanceEnd) {
		r.avoidanceEnd = now.Add(firstAvoidanceTime)
		if completedID < r.avoidanceID {
			r.avoidanceEnd, r.readProbeIDs[source.target] = now.Add(avoidanceTime), 0
		}
		r.avoidanceID = r.lastID
	}
	r.targets, r.targetsExpiry = slices.Concat(r.targets[:index], r.targets[index+1:], []string{source.target}), r.avoidanceEnd
}
