package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// reportTimeout is the time that a dead node adds to each poll.
	reportTimeout = 500 * time.Millisecond
	// A replica that keeps up is slightly behind the tip at any moment. A step polls up to maxPollCount
	// times, pollInterval apart, to see it reach the tip.
	maxPollCount = 8
	pollInterval = 100 * time.Millisecond
)

// Rebalance implements pollard.v1.AdminService.
func (s *Service) Rebalance(ctx context.Context, _ *pollardv1.RebalanceRequest) (progress *pollardv1.StepResponse, err error) {
	var last survey
	_, err = s.stepTarget(ctx, nodesTarget, "rebalance", func(config *wire.Config) (_ bool, err error) {
		progress, err = s.stepRebalance(ctx, config, &last)
		return false, err // No late call can undo a rebalance, so one that changes nothing needs no record.
	})
	return progress, err
}

// RemoveNode implements pollard.v1.AdminService.
func (s *Service) RemoveNode(ctx context.Context, request *pollardv1.RemoveNodeRequest) (progress *pollardv1.StepResponse, err error) {
	var last survey
	_, err = s.stepTarget(ctx, newProcessTarget(request.GetNode()), "remove "+request.GetNode(), func(config *wire.Config) (bool, error) {
		node, err := findMember(config.GetNodes(), "node", request.GetNode())
		if chain.IsRemoved(config, request.GetNode()) {
			progress = &pollardv1.StepResponse{Done: true}
			return true, nil
		} else if err != nil {
			return false, err
		}
		node.Draining = true
		if progress, err = s.stepRebalance(ctx, config, &last); progress.GetDone() {
			s.removeNode(config, node)
		}
		return progress.GetDone(), err
	})
	return progress, err
}

// survey keeps the observations of one call across its attempts. With a dead node they take a second or more, in which
// the upload may change the configuration, so an attempt that repeated them could lose every compare-and-swap.
type survey struct {
	// members has the nodes and the placements for which observations were made.
	members       *wire.Config
	configVersion uint64
	observations  []observation
}

// stepRebalance modifies config, whose placements must be the chain's current ones, by one safe step.
func (s *Service) stepRebalance(ctx context.Context, config *wire.Config, last *survey) (*pollardv1.StepResponse, error) {
	progress := new(pollardv1.StepResponse)
	if slices.ContainsFunc(config.GetPlacements(), isMoving) {
		members := &wire.Config{Nodes: config.GetNodes(), Placements: config.GetPlacements()}
		// Equal placements are not sufficient: a move may have been cancelled and started again.
		if !proto.Equal(members, last.members) || !s.Changes.isUnchanged(placementsTarget, last.configVersion, config.GetVersion()) {
			observations, err := s.observeShards(ctx, config)
			if err != nil {
				return nil, err
			}
			*last = survey{proto.CloneOf(members), config.GetVersion(), observations}
		}
		progress.WaitingFor = advanceMoves(config, last.observations)
	}
	remainingCount, err := planMoves(config, s.chain.View().Shards)
	if err != nil {
		return nil, err
	}
	progress.Done, progress.RemainingMoves = remainingCount == 0, uint32(remainingCount)
	return progress, nil
}

// observation is the evidence on which one shard's move advances.
type observation struct {
	// isSettled means that every block sealed under an earlier placement is at or below tip, or will
	// never be ordered.
	isSettled bool
	tip       chain.ShardStatus
	// minConfigVersion is a version that includes the move's current phase. A replica with an older view may have
	// yet to apply a configuration that excludes its node, and would then delete its store.
	minConfigVersion uint64
	// reports were made after tip was read.
	reports wire.ShardReports
}

func (o *observation) hasReachedTip(node string) bool {
	return o.hasTipBlock(node) && o.reports[node].GetConfigVersion() >= o.minConfigVersion
}

func (o *observation) hasTipBlock(node string) bool {
	return o.reports[node].GetState() == wire.ReplicaReady && o.reports[node].GetNumber() >= uint64(o.tip.Number)
}

// observeShards asks the leaders, then the chain, then the replicas. That order establishes isSettled.
func (s *Service) observeShards(ctx context.Context, config *wire.Config) ([]observation, error) {
	observations := make([]observation, len(config.GetPlacements()))
	if err := s.collectReports(ctx, observations); err != nil {
		return nil, err
	}
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	for shard, tip := range view.Shards {
		// A leader of a later epoch starts from a view that includes config.
		leader := observations[shard].reports[tip.Leader]
		observations[shard].tip = tip
		// The upload may change the configuration more often than a backlog drains.
		version := cmp.Or(config.GetPlacements()[shard].GetSwapVersion(), config.GetVersion())
		observations[shard].minConfigVersion = version
		observations[shard].isSettled = leader.GetLeading() && leader.GetEpoch() == uint64(tip.Epoch) && leader.GetConfigVersion() >= version
	}
	for pollCount := 1; ; pollCount++ {
		if err := s.collectReports(ctx, observations); err != nil || pollCount == maxPollCount || !hasLaggingHost(config, observations) {
			return observations, err
		}
		time.Sleep(pollInterval)
	}
}

func (s *Service) collectReports(ctx context.Context, observations []observation) error {
	reports, err := rpc.AwaitValue(ctx, func(done func([]*wire.ReplicaReport)) { s.node.GetReplicaReports(reportTimeout, done) })
	for shard, shardReports := range wire.IndexReports(reports, len(observations)) {
		observations[shard].reports = shardReports
	}
	return err
}

// hasLaggingHost reports whether a moving shard has a ready host that is about to reach the tip.
func hasLaggingHost(config *wire.Config, observations []observation) bool {
	for shard, placement := range config.GetPlacements() {
		for node, report := range observations[shard].reports {
			// A leader reports the version of its oldest unsaved block, which a backlog can hold for longer than the polls last.
			isCurrent := observations[shard].hasReachedTip(node) || report.GetLeading() && observations[shard].hasTipBlock(node)
			if isMoving(placement) && report.GetState() == wire.ReplicaReady && !isCurrent {
				return true
			}
		}
	}
	return false
}
