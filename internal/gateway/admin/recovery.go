package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/substitution"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxLocationReadTime applies if half of the call's remaining time is longer. waivedLocationReadTime is short, since payments wait.
	maxLocationReadTime, waivedLocationReadTime = 5 * time.Minute, 2 * time.Second
	// resumeTimeout covers an election and the copy of a snapshot. A read of the chain could wait for over a minute instead.
	resumeTimeout, resumePollInterval = 10 * time.Second, 20 * time.Millisecond
)

// RecoveryBackend is what RecoverCluster needs of a node that may not have reached the orderers since it started.
type RecoveryBackend struct {
	ChainID        block.Hash
	GetKnownConfig func() *wire.Config
	RunRound       func(forcedrecovery.Round, func(forcedrecovery.Replies))
	OpenLocation   func(location string) (objectstore.Store, error)
	DrawRandom     func() uint64
	Sources        substitution.Sources
}

// RecoverCluster implements pollard.v1.AdminService.
func (s *Service) RecoverCluster(ctx context.Context, request *pollardv1.RecoverClusterRequest) (*pollardv1.RecoverClusterResponse, error) {
	names, known := request.GetLost(), s.Recovery.GetKnownConfig()
	discardsBlocks, response := request.GetDiscardLostBlocks(), new(pollardv1.RecoverClusterResponse)
	if len(names) == 0 && !discardsBlocks || len(names) > chain.MaxOrderers+chain.MaxNodes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "lost has %d names, expected 1 to %d", len(names), chain.MaxOrderers+chain.MaxNodes)
	}
	if err := version.RequireActive(s.findActiveVersion(ctx, known), version.V5, "a recovery"); err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return response, s.discardLostBlocks(ctx, nil, func() error { return nil }, response)
	}
	survey, err := forcedrecovery.TakeSurvey(ctx, func(ctx context.Context, round forcedrecovery.Round) (forcedrecovery.Replies, error) {
		return rpc.AwaitValue(ctx, func(done func(forcedrecovery.Replies)) { s.Recovery.RunRound(round, done) })
	}, known, names, s.Recovery.DrawRandom())
	if err != nil {
		return nil, convertRecoveryError(ctx, err)
	}
	// Without a leader no compare-and-swap stops a late call, whose names may since have gone to replacements.
	for _, name := range names {
		if err := s.checkConfigVersion(ctx, newProcessTarget(name), survey.GetConfig().GetVersion(), false); err != nil {
			return nil, err
		}
	}
	// A node with an empty disk knows only the tokens of the genesis.
	if err := auth.CheckCallerInConfig(ctx, survey.GetConfig()); err != nil && !survey.HasLeader() {
		return nil, err
	}
	consent := forcedrecovery.Consent{WaivesLocationCheck: request.GetWaiveLocationCheck(), DiscardsLostBlocks: discardsBlocks, DiscardAbove: request.DiscardAbove}
	locationState := s.readLocationState(ctx, survey, consent.WaivesLocationCheck)
	plan, err := survey.Decide(locationState, consent)
	if err == nil && plan.IsForced && len(plan.ShardsWithoutTip) > 0 {
		err = s.checkDiscardable(ctx, survey.GetConfig(), plan.ShardsWithoutTip)
	}
	if err != nil {
		return nil, convertRecoveryError(ctx, err)
	}
	response.MissingReplacements, response.WaitingFor, response.Warnings = plan.MissingReplacements, plan.WaitingFor, plan.Warnings
	if len(plan.MissingReplacements) > 0 || plan.WaitingFor != "" {
		return response, nil
	}

	retire := func() error { return s.markLost(ctx, survey.OmitReplacedNodes(names), survey.GetConfig()) }
	if plan.IsForced {
		retire = func() error { return nil }
		if err := s.forceRecovery(ctx, survey, locationState, consent); err != nil {
			return nil, convertRecoveryError(ctx, err)
		}
	}
	if discardsBlocks {
		err = s.addRetirementNote(s.discardLostBlocks(ctx, survey.ListLost(), retire, response), names)
	} else {
		err = retire()
	}
	if err != nil || response.GetWaitingFor() != "" {
		return response, err
	}
	view := s.chain.View()
	response.Generation = uint32(view.Generation())
	for _, shard := range placement.ListShardsWithoutMajority(view.Config, survey.ListLost()) {
		response.ShardsWithoutMajority = append(response.ShardsWithoutMajority, uint32(shard))
	}
	for _, encoded := range survey.ListReplacements() {
		// A process whose config directory was unreadable at its start has no registration.
		if registration := new(pollardv1.RegisterProcessRequest); len(encoded) > 0 && proto.Unmarshal(encoded, registration) == nil {
			registration.Replace, response.Replacements = true, append(response.Replacements, registration)
		}
	}
	return response, nil
}

// findActiveVersion asks the peers too, since a node with an empty disk knows only the version of the genesis.
func (s *Service) findActiveVersion(ctx context.Context, known *wire.Config) uint32 {
	active := chain.GetActiveVersion(known)
	if active < version.V5 {
		for _, process := range s.node.SurveyProcesses(ctx, discovery.ListProcesses(known)) {
			active = max(active, process.Hello.GetMinVersion())
		}
	}
	return active
}

func convertRecoveryError(ctx context.Context, err error) error {
	switch {
	case err == nil || ctx.Err() != nil || connect.CodeOf(err) != connect.CodeUnknown:
		return err
	case errors.Is(err, forcedrecovery.ErrUnknownName):
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	case errors.Is(err, forcedrecovery.ErrInterrupted):
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return connect.NewError(connect.CodeFailedPrecondition, err.Error())
}

// addRetirementNote completes a refusal that follows the retirement of names, by this call or an earlier one.
func (s *Service) addRetirementNote(err error, names []string) error {
	refusal, isCoded := errors.AsType[*connect.Error](err)
	view := s.chain.View()
	if !isCoded || refusal.Code() != connect.CodeFailedPrecondition || view == nil {
		return err
	}
	retired := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !chain.IsLost(view.Config, name) })
	if len(retired) == 0 {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "%s. The cluster runs generation %d, and has already retired %s: a node's disk can return under a certificate from "+
		"'pollard issue NAME --replace', and each replacement needs 'pollard cluster replace'", refusal.Message(), view.Generation(), strings.Join(retired, ", "))
}

// markLost overrides no rule, and so starts no generation. Only the processes in surveyed are known to be silent.
func (s *Service) markLost(ctx context.Context, names []string, surveyed *wire.Config) error {
	_, err := s.changeTarget(ctx, nodesTarget, fmt.Sprint("retire ", names), func(config *wire.Config) error {
		for _, name := range names {
			if chain.GetEnrollmentID(config, name) != chain.GetEnrollmentID(surveyed, name) {
				return connect.Errorf(connect.CodeFailedPrecondition, "%s has been replaced or removed during this call: leave it out", name)
			}
			chain.MarkLost(config, name)
		}
		return nil
	})
	return err
}

// forceRecovery returns once this node follows the new generation.
func (s *Service) forceRecovery(ctx context.Context, survey *forcedrecovery.Survey, locationState forcedrecovery.LocationState, consent forcedrecovery.Consent) error {
	generation, err := survey.Force(ctx, locationState, consent)
	if err != nil {
		return err
	}
	s.logger.Warn("forced a recovery", "lost", survey.ListLost(), "generation", generation)
	for waitTime := time.Duration(0); waitTime < resumeTimeout && ctx.Err() == nil; waitTime += resumePollInterval {
		if view := s.chain.View(); view != nil && view.Generation() == generation {
			return nil
		}
		s.Sleep(resumePollInterval)
	}
	return fmt.Errorf("%w: the orderers have not committed generation %d", forcedrecovery.ErrInterrupted, generation)
}

// readLocationState leaves the call the time to refuse, or to act.
func (s *Service) readLocationState(ctx context.Context, survey *forcedrecovery.Survey, isWaived bool) forcedrecovery.LocationState {
	history := survey.GetConfig().GetHistory()
	if history.GetLocation() == "" {
		return forcedrecovery.LocationState{}
	}
	objects, err := s.Recovery.OpenLocation(history.GetLocation())
	if err != nil {
		return forcedrecovery.LocationState{Err: err}
	}
	timeout := maxLocationReadTime
	if isWaived {
		timeout = waivedLocationReadTime
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	progress, err := location.ReadProgress(ctx, objects, s.Recovery.ChainID.String(), survey.GetGeneration())
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("no answer within %v, which a longer --timeout extends: %w", timeout.Round(time.Millisecond), err)
	}
	return forcedrecovery.LocationState{
		Err: err, FinalHeight: progress.FinalHeight, UploadedHeight: progress.UploadedHeight, UploadedGeneration: progress.UploadedGeneration,
		ChainHash: progress.ChainHash, Successor: progress.Successor, LastGeneration: progress.LastGeneration,
	}
}
