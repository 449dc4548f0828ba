package router

import (
	"cmp"
	"slices"
	"time"
)

// A replica that has left a read unanswered is tried last for firstAvoidanceTime, or for avoidanceTime if it has completed
// none since the previous avoidance. The next replica may be in another region.
const firstAvoidanceTime, avoidanceTime = time.Second, 5 * time.Second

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

// listNearestTargets orders the replicas: this node's, those in its zone, the
// leader, and the others. A read of many shards thus waits for few nodes: see journal/reads-beside-the-peak.md.
func (r *Router) listNearestTargets(now time.Time) []string {
	if r.targets != nil && now.Before(r.targetsExpiry) || r.config == nil {
		return r.targets
	}
	zones := make(map[string]string)
	for _, node := range r.config.GetNodes() {
		zones[node.GetName()] = node.GetZone()
	}
	getRank := func(name string) int {
		switch {
		case name == r.Name:
			return 0
		case zones[name] == zones[r.Name]:
			return 1
		case name == r.status.Leader:
			return 2
		}
		return 3
	}
	r.targets, r.targetsExpiry = slices.Clone(r.config.GetPlacements()[r.Shard].GetReplicas()), now.Add(avoidanceTime)
	slices.SortStableFunc(r.targets, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
	return r.targets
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
			r.avoidanceEnd = now.Add(avoidanceTime)
		}
		r.avoidanceID = r.lastID
	}
	r.targets, r.targetsExpiry = slices.Concat(r.targets[:index], r.targets[index+1:], []string{source.target}), r.avoidanceEnd
}
