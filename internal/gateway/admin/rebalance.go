package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Rebalance implements pollard.v1.AdminService.
func (s *Service) Rebalance(ctx context.Context, _ *pollardv1.RebalanceRequest) (progress *pollardv1.StepResponse, err error) {
	var last cachedSurvey
	_, err = s.stepTarget(ctx, nodesTarget, "rebalance", func(config *wire.Config) (_ bool, err error) {
		progress, err = s.stepRebalance(ctx, config, &last)
		return false, err // No late call can undo a rebalance, so one that changes nothing needs no record.
	})
	return progress, err
}

// RemoveNode implements pollard.v1.AdminService.
func (s *Service) RemoveNode(ctx context.Context, request *pollardv1.RemoveNodeRequest) (progress *pollardv1.StepResponse, err error) {
	var last cachedSurvey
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

// cachedSurvey keeps the observations of one call across its attempts. With a dead node they take a second or more, in which
// the upload may change the configuration, so an attempt that repeated them could lose every compare-and-swap.
type cachedSurvey struct {
	// members has the nodes and the placements for which survey was made.
	members       *wire.Config
	configVersion uint64
	survey        *placement.Survey
}

// stepRebalance modifies config, whose placements must be the chain's current ones, by one safe step.
func (s *Service) stepRebalance(ctx context.Context, config *wire.Config, last *cachedSurvey) (*pollardv1.StepResponse, error) {
	progress := new(pollardv1.StepResponse)
	if slices.ContainsFunc(config.GetPlacements(), placement.NeedsSurvey) {
		members := &wire.Config{Nodes: config.GetNodes(), Placements: config.GetPlacements()}
		// Equal placements are not sufficient: a move may have been cancelled and started again.
		if !proto.Equal(members, last.members) || !s.Changes.isUnchanged(placementsTarget, last.configVersion, config.GetVersion()) {
			survey, err := s.surveyShards(ctx, config)
			if err != nil {
				return nil, err
			}
			*last = cachedSurvey{proto.CloneOf(members), config.GetVersion(), survey}
		}
		progress.WaitingFor = placement.AdvanceMoves(config, last.survey)
		if config.GetLastRepairs().GetConfigVersion() > config.GetVersion() {
			*last = cachedSurvey{} // A repair can also conflict with a later tip.
		}
	}
	remainingCount, err := placement.PlanMoves(config, s.chain.View().Shards)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	progress.Done, progress.RemainingMoves = remainingCount == 0, uint32(remainingCount)
	return progress, nil
}

// surveyShards asks the leaders, then the chain, then the replicas.
func (s *Service) surveyShards(ctx context.Context, config *wire.Config) (*placement.Survey, error) {
	reports, err := s.collectReports(ctx)
	if err != nil {
		return nil, err
	}
	view, err := s.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	for survey := placement.NewSurvey(config, reports, view); ; time.Sleep(placement.PollInterval) {
		if reports, err = s.collectReports(ctx); err != nil || survey.AddPoll(reports) {
			return survey, err
		}
	}
}

func (s *Service) collectReports(ctx context.Context) ([]*wire.ReplicaReport, error) {
	return rpc.AwaitValue(ctx, func(done func([]*wire.ReplicaReport)) { s.node.GetReplicaReports(placement.ReportTimeout, done) })
}
