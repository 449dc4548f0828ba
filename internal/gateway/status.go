package gateway

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/rpc"
	"github.com/pollard-pay/pollard/internal/wire"
)

// stateUnreachable is the state of a replica that has sent no report.
const stateUnreachable = "unreachable"

// GetStatus implements pollard.v1.LedgerService.
func (g *Gateway) GetStatus(ctx context.Context, _ *pollardv1.GetStatusRequest) (*pollardv1.GetStatusResponse, error) {
	// The two surveys run concurrently.
	var reports []*wire.ReplicaReport
	orderers, err := rpc.AwaitValue(ctx, func(done func([]follower.OrdererStatus)) {
		g.chain.GetOrdererStatuses(done)
		reports, _ = rpc.AwaitValue(ctx, func(done func([]*wire.ReplicaReport)) {
			g.node.GetReplicaReports(rpc.ComputeTimeout(ctx, reportTimeout), done)
		})
	})
	if err != nil || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	view := g.chain.View()
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{
		Node: g.node.Name(), Supply: g.node.Genesis().GetSupply(), ChainId: view.ChainID.String(),
		Height: uint64(view.Height), ChainHash: view.ChainHash.String(), OrderedAt: timestamppb.New(view.Timestamp.Time()),
		ConfigVersion: view.Config.GetVersion(), ProofTimeMicros: view.Config.GetProofTimeMicros(),
		MaxBlocksPerProof: view.Config.GetMaxBlocksPerProof(),
	}}
	status.addOrderers(g.chain.Health(), orderers)
	status.addNodes(reports)
	status.addProvers(g.getProverWorkers())
	status.addShards(reports)
	return status.GetStatusResponse, nil
}

// statusBuilder combines the chain's view with what the processes report.
type statusBuilder struct {
	*pollardv1.GetStatusResponse
	view *ordering.View
}

func (s statusBuilder) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
}

func (s statusBuilder) addOrderers(health follower.Health, orderers []follower.OrdererStatus) {
	if health.Healthy {
		s.OrderingLeader = health.Leader
	} else {
		s.addProblem("%s cannot reach an ordering majority", s.Node)
	}
	zones := map[string]string{}
	for _, member := range s.view.Config.GetOrderers() {
		zones[member.GetName()] = member.GetZone()
	}
	for _, orderer := range orderers {
		s.Orderers = append(s.Orderers, &pollardv1.OrdererStatus{
			Name: orderer.Name, Zone: zones[orderer.Name], Reachable: orderer.Reachable, Role: orderer.Role, Term: orderer.Term,
			CommitIndex: orderer.CommitIndex, AppliedIndex: orderer.AppliedIndex, Height: uint64(orderer.Height), WaitingFor: orderer.WaitingFor,
		})
		if !orderer.Reachable {
			s.addProblem("%s is unreachable", orderer.Name)
		} else if orderer.WaitingFor != "" {
			s.addProblem("%s waits for: %s", orderer.Name, orderer.WaitingFor)
		}
	}
}

func (s statusBuilder) addNodes(reports []*wire.ReplicaReport) {
	hasReported, leaderCounts := map[string]bool{}, map[string]uint32{}
	for _, report := range reports {
		hasReported[report.GetNode()] = true
	}
	for _, shard := range s.view.Shards {
		leaderCounts[shard.Leader]++
	}
	for _, member := range s.view.Config.GetNodes() {
		name := member.GetName()
		replicaCount := len(ordering.ListHostedShards(s.view.Config, name))
		isReachable := hasReported[name] || replicaCount == 0
		s.Nodes = append(s.Nodes, &pollardv1.NodeStatus{
			Name: name, Zone: member.GetZone(), Endpoint: member.GetEndpoint(), Draining: member.GetDraining(),
			Reachable: isReachable, ReplicaCount: uint32(replicaCount), LeaderCount: leaderCounts[name],
		})
		if !isReachable {
			s.addProblem("%s is unreachable", name)
		}
	}
}

func (s statusBuilder) addProvers(workerCounts map[string]int) {
	for _, member := range s.view.Config.GetProvers() {
		workerCount, isReachable := workerCounts[member.GetName()]
		s.Provers = append(s.Provers, &pollardv1.ProverStatus{
			Name: member.GetName(), Reachable: isReachable, Revoked: member.GetRevoked(), Shards: member.GetShards(), WorkerCount: uint32(workerCount),
		})
		if !isReachable && !member.GetRevoked() {
			s.addProblem("%s is unreachable", member.GetName())
		}
	}
}

func (s statusBuilder) addShards(reports []*wire.ReplicaReport) {
	reportsByShard := wire.IndexReports(reports, len(s.view.Shards))
	for index, tip := range s.view.Shards {
		shard := &pollardv1.ShardStatus{
			Shard: uint32(index), Leader: tip.Leader, Epoch: uint64(tip.Epoch), Number: uint64(tip.Number), Height: uint64(tip.Height),
			AccountCount: tip.AccountCount, TotalMoney: tip.TotalMoney, InboxLag: tip.InboxEnd - tip.InboxCursor,
			UnorderedBlocks: reportsByShard[index][tip.Leader].GetUnorderedBlocks(),
		}
		for _, name := range ordering.ListHosts(s.view.Config, block.ShardID(index)) {
			replica := &pollardv1.ReplicaStatus{Node: name, State: stateUnreachable, Learner: !ordering.IsReplica(s.view.Config, block.ShardID(index), name)}
			if report := reportsByShard[index][name]; report != nil {
				replica.State, replica.Leading, replica.Problem = report.GetState(), report.GetLeading(), report.GetProblem()
				replica.Number, replica.AppliedHeight = report.GetNumber(), report.GetAppliedHeight()
			}
			shard.Replicas = append(shard.Replicas, replica)
		}
		if shard.Problem = describeShardProblem(shard); shard.Problem != "" {
			s.addProblem("shard %d: %s", index, shard.Problem)
		}
		s.Shards = append(s.Shards, shard)
		s.AccountCount += tip.AccountCount
	}
	s.InTransit = s.Supply
	for _, shard := range s.Shards {
		s.InTransit -= shard.GetTotalMoney()
	}
}

// describeShardProblem returns why the shard cannot finalize transfers, or "".
func describeShardProblem(shard *pollardv1.ShardStatus) string {
	replicas := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), (*pollardv1.ReplicaStatus).GetLearner)
	var leader *pollardv1.ReplicaStatus
	var unreachable []string
	for _, replica := range replicas {
		if replica.GetNode() == shard.GetLeader() {
			leader = replica
		}
		if replica.GetState() == stateUnreachable {
			unreachable = append(unreachable, replica.GetNode())
		}
	}
	switch {
	case len(replicas)-len(unreachable) < ordering.ComputeMajority(len(replicas)):
		return fmt.Sprintf("its %d replicas have no majority, because %v are unreachable", len(replicas), unreachable)
	case leader == nil:
		return "no replica has claimed the first epoch"
	case leader.GetProblem() != "":
		return leader.GetProblem()
	case leader.GetState() == stateUnreachable:
		return fmt.Sprintf("its leader %s is unreachable", leader.GetNode())
	case !leader.GetLeading():
		return fmt.Sprintf("%s holds epoch %d and does not execute operations (its state is %s)", leader.GetNode(), shard.GetEpoch(), leader.GetState())
	}
	return ""
}
