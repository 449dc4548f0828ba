package admin

import (
	"context"
	"errors"
	"fmt"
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
	// locationReadTimeout is short, since the location may be lost too, and payments wait.
	locationReadTimeout = 2 * time.Second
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
	if !discardsBlocks {
		if err := s.checkTipsSurvive(ctx, survey.ListLost()); err != nil {
			return nil, convertRecoveryError(ctx, err)
		}
	}
	retire := func() error { return s.markLost(ctx, survey.OmitReplacedNodes(names), survey.GetConfig()) }
	if !survey.HasLeader() {
		retire = func() error { return nil }
		if err := convertRecoveryError(ctx, s.forceRecovery(ctx, survey, response)); err != nil || len(response.GetMissingReplacements()) > 0 {
			return response, err
		}
	}
	if discardsBlocks {
		err = s.discardLostBlocks(ctx, survey.ListLost(), retire, response)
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

func (s *Service) checkTipsSurvive(ctx context.Context, lostNames []string) error {
	view := s.chain.View()
	if view == nil || len(placement.ListShardsWithoutMajority(view.Config, lostNames)) == 0 {
		return nil
	}
	reports, err := s.collectReports(ctx)
	if err != nil {
		return err
	}
	progress, _ := s.readLocationProgress(ctx, view.Config) // The reports have what the nodes last read there.
	if err := placement.CheckTipsSurvive(view, lostNames, reports, progress.UploadedHeight); err != nil {
		return fmt.Errorf("%w: if no copy is still catching up, %s, or add --discard-lost-blocks", err, forcedrecovery.RestoreAdvice)
	}
	return nil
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

// forceRecovery returns once this node follows the new generation, or has set the response's MissingReplacements.
func (s *Service) forceRecovery(ctx context.Context, survey *forcedrecovery.Survey, response *pollardv1.RecoverClusterResponse) error {
	if err := survey.CheckSurvivors(); err != nil {
		return err
	}
	response.MissingReplacements = survey.ListMissingReplacements()
	if len(response.GetMissingReplacements()) > 0 {
		return nil
	}
	progress, err := s.readLocationProgress(ctx, survey.GetConfig())
	if progress.Successor != 0 {
		return fmt.Errorf("according to the history location, generation %d has replaced this cluster: use that one", progress.Successor)
	} else if err != nil {
		response.Warnings = append(response.Warnings, fmt.Sprintf("The history location may know of later final blocks, but could not be read: %v", err))
	}
	// A node with an empty disk knows only the tokens of the genesis.
	if err := auth.CheckCallerInConfig(ctx, survey.GetConfig()); err != nil {
		return err
	}
	generation, err := survey.Force(ctx, forcedrecovery.LocationState{
		FinalHeight: progress.FinalHeight, UploadedHeight: progress.UploadedHeight, ChainHash: progress.ChainHash, LastGeneration: progress.LastGeneration,
	})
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

func (s *Service) readLocationProgress(ctx context.Context, config *wire.Config) (location.Progress, error) {
	if config.GetHistory() == nil {
		return location.Progress{}, nil
	}
	objects, err := s.Recovery.OpenLocation(config.GetHistory().GetLocation())
	if err != nil {
		return location.Progress{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, locationReadTimeout)
	defer cancel()
	return location.ReadProgress(ctx, objects, s.Recovery.ChainID.String(), (&chain.View{Config: config}).Generation())
}
