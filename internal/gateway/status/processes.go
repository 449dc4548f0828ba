package status

import (
	"slices"
	"strings"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// addProcessProblems adds the problems that any role can have. address is the one on the chain.
func (s statusBuilder) addProcessProblems(name, address string, isReachable bool) {
	switch process := s.processes[name]; {
	case chain.IsLost(s.view.Config, name) && process.Hello == nil:
		s.addProblem("%s is lost, and its certificates are revoked: replace it", name)
	case process.ExclusionError != nil:
		s.addProblem("%s is excluded: %v", name, process.ExclusionError)
	case !isReachable:
		s.addProblem("%s is unreachable", name)
	case process.Hello != nil && process.Hello.GetAdvertiseAddress() != address:
		s.addProblem("%s runs at %s, but the chain has %s: 'pollard cluster replace' records the change", name, process.Hello.GetAdvertiseAddress(), address)
	case process.Hello != nil && chain.GetActiveVersion(s.view.Config) >= version.V5 && process.Hello.GetEnrollmentId() != chain.GetEnrollmentID(s.view.Config, name):
		s.addProblem("%s runs with a certificate that is not registered: 'pollard cluster replace' records it, and revokes the previous one", name)
	}
}

func (s statusBuilder) addOrderers(health client.Health, orderers []client.OrdererStatus) {
	switch {
	case s.isPartial():
		s.addProblem("%s has not reached an ordering majority since it started", s.Node)
	case !health.Healthy:
		s.addProblem("%s cannot reach an ordering majority", s.Node)
	default:
		s.OrderingLeader = health.Leader
	}
	for index, orderer := range orderers {
		member, hello := s.view.Config.GetOrderers()[index], s.processes[orderer.Name].Hello
		s.Orderers = append(s.Orderers, &pollardv1.OrdererStatus{
			Name: orderer.Name, Zone: member.GetZone(), Reachable: orderer.Reachable, Role: orderer.Role, Term: orderer.Term,
			CommitIndex: orderer.CommitIndex, AppliedIndex: orderer.AppliedIndex, Height: uint64(orderer.Height), WaitingFor: orderer.WaitingFor,
			Version: hello.GetRelease(), MaxClusterVersion: hello.GetMaxVersion(), DiskHung: s.isDiskHung(orderer.Name),
		})
		s.addProcessProblems(orderer.Name, member.GetAddress(), orderer.Reachable)
		if orderer.WaitingFor != "" {
			s.addProblem("%s waits for: %s", orderer.Name, orderer.WaitingFor)
		}
		// Both sides report a difference. The one that differs from more orderers than any other does is the likely cause.
		if peers := orderer.DivergedPeers; len(peers) > 0 && !slices.ContainsFunc(orderers, func(other client.OrdererStatus) bool {
			return other.Name != orderer.Name && len(other.DivergedPeers) >= len(peers)
		}) {
			s.addProblem("%s has diverged: its chain hash differs from that of %s", orderer.Name, strings.Join(peers, ", "))
		}
	}
}

func (s statusBuilder) addNodes(reports []*wire.ReplicaReport) {
	hasReported, leaderCounts, unreadyCounts, stateOnlyCounts := map[string]bool{}, map[string]uint32{}, map[string]int{}, map[string]int{}
	for _, report := range reports {
		hasReported[report.GetNode()] = true
		// A learner counts in no majority, so the shard can lose a replica while it copies.
		switch shard := report.GetShard(); {
		case int(shard) >= len(s.view.Shards) || !chain.IsReplica(s.view.Config, block.ShardID(shard), report.GetNode()):
		case report.GetState() == wire.ReplicaCopyingHistory:
			stateOnlyCounts[report.GetNode()]++
		case report.GetState() != wire.ReplicaReady:
			unreadyCounts[report.GetNode()]++
		}
	}
	for _, shard := range s.view.Shards {
		leaderCounts[shard.Leader]++
	}
	for _, member := range s.view.Config.GetNodes() {
		name := member.GetName()
		hello, replicaCount := s.processes[name].Hello, len(chain.ListHostedShards(s.view.Config, name))
		isReachable := hasReported[name] || hello != nil && (replicaCount == 0 || s.isPartial())
		s.Nodes = append(s.Nodes, &pollardv1.NodeStatus{
			Name: name, Zone: member.GetZone(), Endpoint: member.GetEndpoint(), Draining: member.GetDraining(),
			Reachable: isReachable, ReplicaCount: uint32(replicaCount), LeaderCount: leaderCounts[name],
			Version: hello.GetRelease(), MaxClusterVersion: hello.GetMaxVersion(), DiskHung: s.isDiskHung(name),
		})
		switch {
		case !isReachable && hello != nil:
			s.addProblem("%s answers, but none of its replicas does: it may not have reached the orderers since it started", name)
		case !isReachable && member.GetPresence() == wire.Presence_PRESENCE_DEAD:
			s.addProblem("%s is unreachable and counts as dead, with %d replicas left to move: start, replace or remove it", name, replicaCount)
		default:
			s.addProcessProblems(name, member.GetAddress(), isReachable)
		}
		if count := unreadyCounts[name]; count > 0 {
			s.addProblem("%s is still opening, repairing or catching up %d of its %d replicas", name, count, replicaCount)
		}
		if count := stateOnlyCounts[name]; count > 0 {
			s.addProblem("%s stores new blocks, but is still copying the history of %d of its %d replicas", name, count, replicaCount)
		}
	}
}

func (s statusBuilder) addProvers(workerCounts map[string]int) {
	unservedShards := s.listUnservedShards()
	for _, member := range s.view.Config.GetProvers() {
		name := member.GetName()
		hello := s.processes[name].Hello
		workerCount, isReachable := workerCounts[name]
		isReachable = isReachable || hello != nil && s.isPartial()
		s.Provers = append(s.Provers, &pollardv1.ProverStatus{
			Name: name, Reachable: isReachable, Revoked: member.GetRevoked(), Shards: member.GetShards(), WorkerCount: uint32(workerCount),
			Stopped: member.GetStopped(), Version: hello.GetRelease(), MaxClusterVersion: hello.GetMaxVersion(),
		})
		switch {
		case member.GetRevoked():
		case !member.GetStopped() && !isReachable && hello != nil:
			s.addProblem("%s answers, but offers no worker: it may not have reached a majority of the orderers since it started", name)
		case !member.GetStopped() || s.processes[name].ExclusionError != nil:
			s.addProcessProblems(name, member.GetAddress(), isReachable)
		default:
			if index := slices.IndexFunc(unservedShards, member.ServesShard); index >= 0 {
				s.addProblem("%s is stopped, and shard %d has no prover left", name, unservedShards[index])
			}
		}
	}
	for _, shard := range unservedShards {
		// A shard with a stopped prover has its problem already.
		if !slices.ContainsFunc(s.view.Config.GetProvers(), func(member *wire.ProverConfig) bool { return !member.GetRevoked() && member.ServesShard(shard) }) {
			s.addProblem("shard %d has no prover left", shard)
			break
		}
	}
}

func (s statusBuilder) addLostJobs(reports []*wire.ReplicaReport) {
	for _, member := range s.view.Config.GetProvers() {
		var senders []string
		for _, report := range reports {
			if slices.Contains(report.GetProversWithoutJobs(), member.GetName()) {
				senders = append(senders, report.GetNode())
			}
		}
		slices.Sort(senders)
		if len(senders) > 0 {
			s.addProblem("%s answers, but receives no jobs from %s", member.GetName(), strings.Join(senders, ", "))
		}
	}
}

// listUnservedShards returns the shards whose provers are all revoked or stopped.
func (s statusBuilder) listUnservedShards() (shards []uint32) {
	for shard := range uint32(len(s.view.Config.GetPlacements())) {
		if !slices.ContainsFunc(s.view.Config.GetProvers(), func(member *wire.ProverConfig) bool {
			return !member.GetRevoked() && !member.GetStopped() && member.ServesShard(shard)
		}) {
			shards = append(shards, shard)
		}
	}
	return shards
}
