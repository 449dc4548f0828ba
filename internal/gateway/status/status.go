// Package status serves the cluster's status and its routing table.
package status

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// stateUnreachable is the state of a replica that has sent no report.
	stateUnreachable = "unreachable"
	// stateDiskHung replaces the state that a replica reports while its node's disk hangs.
	stateDiskHung = "disk_hung"
)

// reportTimeout is the time after which GetStatus calls a node unreachable.
const reportTimeout = time.Second

// Service implements GetStatus and GetRouting of pollard.v1.LedgerService.
type Service struct {
	ledger           *backend.Ledger
	getProverWorkers func() map[string]int
	// describeNode sets the fields that are about the answering node.
	describeNode func(*pollardv1.GetRoutingResponse)
}

// NewService returns the service of one node. getProverWorkers returns the worker count of each reachable prover.
func NewService(ledger *backend.Ledger, getProverWorkers func() map[string]int, describeNode func(*pollardv1.GetRoutingResponse)) *Service {
	return &Service{ledger: ledger, getProverWorkers: getProverWorkers, describeNode: describeNode}
}

// GetStatus implements pollard.v1.LedgerService.
func (s *Service) GetStatus(ctx context.Context, request *pollardv1.GetStatusRequest) (*pollardv1.GetStatusResponse, error) {
	if s.ledger.Chain.View() == nil && !request.GetAllowPartial() {
		return nil, backend.ErrStarting
	}
	getReports := s.ledger.Node.GetReplicaReports
	var requestTime time.Time
	if request.GetWithActivity() {
		getReports, requestTime = s.ledger.Node.GetActivityReports, s.ledger.Chain.LedgerTime().Time()
	}
	var surveys sync.WaitGroup
	var processes map[string]discovery.Process
	var reports []*wire.ReplicaReport
	surveys.Go(func() { processes = s.ledger.Peers.SurveyProcesses(ctx, discovery.ListProcesses(s.ledger.GetConfig())) })
	// The only error of AwaitValue is the end of ctx.
	surveys.Go(func() {
		reports, _ = rpc.AwaitValue(ctx, func(done func([]*wire.ReplicaReport)) {
			getReports(rpc.ComputeTimeout(ctx, reportTimeout), done)
		})
	})
	orderers, _ := rpc.AwaitValue(ctx, s.ledger.Chain.GetOrdererStatuses)
	surveys.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	genesis, view := s.ledger.Node.Genesis(), s.ledger.Chain.View()
	if view == nil {
		view = &chain.View{ChainID: chain.ComputeChainID(genesis), Config: s.ledger.GetConfig()}
	}
	status := statusBuilder{view: view, processes: processes, GetStatusResponse: &pollardv1.GetStatusResponse{
		Node: s.ledger.Node.Name(), Supply: genesis.GetSupply(), ChainId: view.ChainID.String(),
		ConfigVersion: view.Config.GetVersion(), ProofTimeMicros: view.Config.GetProofTimeMicros(),
		MaxBlocksPerProof: view.Config.GetMaxBlocksPerProof(), ClusterVersion: chain.GetActiveVersion(view.Config),
	}}
	status.addHungDisks()
	status.addOrderers(s.ledger.Chain.Health(), orderers)
	status.addNodes(reports)
	status.addProvers(s.getProverWorkers())
	status.addLostJobs(reports)
	status.addDuplicates()
	if !status.isPartial() {
		status.Height, status.ChainHash, status.OrderedAt = uint64(view.Height), view.ChainHash.String(), timestamppb.New(view.Timestamp.Time())
		status.Assets = convert.BuildAssets(chain.ListAssets(view.Config))
		now := s.ledger.Chain.LedgerTime()
		status.LedgerTime = timestamppb.New(now.Time())
		status.addClockProblems(orderers, ledgertime.ComputeOffset(time.Now(), now))
		status.addShards(reports)
		status.addHistory(reports)
		if request.GetWithActivity() {
			status.addActivity(reports, requestTime)
		}
	}
	status.addCertificates(time.Now())
	return status.GetStatusResponse, nil
}

// statusBuilder combines the chain's view with what the processes report.
type statusBuilder struct {
	*pollardv1.GetStatusResponse
	// view has no shards if the node has not reached the orderers since it started.
	view      *chain.View
	processes map[string]discovery.Process
}

func (s statusBuilder) isPartial() bool { return len(s.view.Shards) == 0 }

func (s statusBuilder) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
}

func (s statusBuilder) addShards(reports []*wire.ReplicaReport) {
	reportsByShard := wire.IndexReports(reports, len(s.view.Shards))
	for index, tip := range s.view.Shards {
		shard := &pollardv1.ShardStatus{
			Shard: uint32(index), Leader: tip.Leader, Epoch: uint64(tip.Epoch), Number: uint64(tip.Number), Height: uint64(tip.Height),
			AccountCount: tip.CountAccounts(), TotalMoney: tip.TotalMoney, TotalDebt: tip.TotalDebt, InboxLag: tip.InboxEnd - tip.InboxCursor,
			UnorderedBlocks: reportsByShard[index][tip.Leader].GetUnorderedBlocks(),
		}
		if chain.IsSuspended(s.view.Config, block.ShardID(index)) {
			s.addProblem("shard %d has lost blocks, and accepts no payment until 'pollard cluster reopen-shard %[1]d'", index)
		}
		var relay *wire.ReplicaReport
		for _, name := range chain.ListHosts(s.view.Config, block.ShardID(index)) {
			replica := &pollardv1.ReplicaStatus{Node: name, State: stateUnreachable, Learner: !chain.IsReplica(s.view.Config, block.ShardID(index), name)}
			if report := reportsByShard[index][name]; report != nil {
				replica.State, replica.Leading, replica.Problem = report.GetState(), report.GetLeading(), report.GetProblem()
				replica.Number, replica.AppliedHeight = report.GetNumber(), report.GetAppliedHeight()
				if s.isDiskHung(name) {
					replica.State = stateDiskHung
				}
				if !replica.GetLearner() && report.GetReachesLeader() && report.GetEpoch() == shard.GetEpoch() {
					relay = report
				}
			}
			shard.Replicas = append(shard.Replicas, replica)
		}
		shard.Problem = describeShardProblem(shard, relay)
		if shard.Problem != "" {
			s.addProblem("shard %d: %s", index, shard.Problem)
		}
		for _, replica := range shard.GetReplicas() {
			if problem := replica.GetProblem(); problem != "" && shard.GetProblem() == "" {
				s.addProblem("shard %d on %s: %s", index, replica.GetNode(), problem)
			}
		}
		s.Shards = append(s.Shards, shard)
		s.AccountCount += shard.GetAccountCount()
	}
	s.InTransit = s.Supply
	for _, shard := range s.Shards {
		s.InTransit -= shard.GetTotalMoney() - shard.GetTotalDebt()
	}
}

// describeShardProblem returns why the shard cannot finalize transfers, or "". relay is the report of a replica that
// reaches the leader, or nil.
func describeShardProblem(shard *pollardv1.ShardStatus, relay *wire.ReplicaReport) string {
	replicas := slices.DeleteFunc(slices.Clone(shard.GetReplicas()), (*pollardv1.ReplicaStatus).GetLearner)
	var leader *pollardv1.ReplicaStatus
	var unreachable, hung []string
	for _, replica := range replicas {
		if replica.GetNode() == shard.GetLeader() {
			leader = replica
		}
		switch replica.GetState() {
		case stateUnreachable:
			unreachable = append(unreachable, replica.GetNode())
		case stateDiskHung:
			hung = append(hung, replica.GetNode())
		}
	}
	failed := slices.Concat(unreachable, hung)
	slices.Sort(failed) // The live page groups shards by the text.
	hasMajority := len(replicas)-len(failed) >= chain.ComputeMajority(len(replicas))
	switch {
	case !hasMajority && len(hung) == 0:
		return fmt.Sprintf("its %d replicas have no majority, because %v are unreachable", len(replicas), failed)
	case !hasMajority:
		return fmt.Sprintf("its %d replicas have no majority, because %v are unreachable or have a hung disk", len(replicas), failed)
	case leader == nil:
		return "no replica has claimed the first epoch"
	case leader.GetProblem() != "":
		return leader.GetProblem()
	case leader.GetState() == stateUnreachable && relay != nil:
		return relay.GetLeaderProblem() // The leader's node is listed as unreachable.
	case leader.GetState() == stateUnreachable:
		return fmt.Sprintf("its leader %s is unreachable", leader.GetNode())
	case !leader.GetLeading():
		return fmt.Sprintf("%s holds epoch %d and does not execute operations (its state is %s)", leader.GetNode(), shard.GetEpoch(), leader.GetState())
	}
	return ""
}
