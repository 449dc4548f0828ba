// Package admin changes a running cluster. Every change is a compare-and-swap of the chain's
// configuration, and the package stores no state of its own, so concurrent callers on any nodes are safe.
package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxChangeAttempts limits how often one call loses the compare-and-swap to other changes.
const maxChangeAttempts = 16

// Node is the part of the node's process that the service uses.
type Node interface {
	SurveyProcesses(ctx context.Context, names []string) map[string]discovery.Process
	GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport))
}

// Chain is the part of *client.Client that the service uses.
type Chain interface {
	View() *chain.View
	LedgerTime() block.Timestamp
	GetMaxLag() time.Duration
	ReadIndex(done func(block.Height, error))
	Propose(command *wire.Command, done func(error))
}

// Service implements pollard.v1.AdminService. The gateway authorizes its calls.
type Service struct {
	// ClusterID is the cluster_id of the node's config directory. Set it before the first call.
	ClusterID string
	// Changes must receive every configuration of the chain. Replace it only before the first call.
	Changes *ChangeIndex
	// FindReferenceObstacle, if not nil, is references.Directory.FindUpgradeObstacle. Set it before the first call.
	FindReferenceObstacle func(context.Context) (string, error)
	// Recovery must be set before the first call of RecoverCluster.
	Recovery RecoveryBackend
	// Sleep is time.Sleep, unless a simulation replaces it.
	Sleep func(time.Duration)

	node   Node
	chain  Chain
	logger *slog.Logger
}

// NewService returns the service of one node. logger may be nil.
func NewService(node Node, chain Chain, logger *slog.Logger) *Service {
	return &Service{Changes: new(ChangeIndex), Sleep: time.Sleep, node: node, chain: chain, logger: cmp.Or(logger, slog.New(slog.DiscardHandler))}
}

// Register adds the service's methods to server.
func (s *Service) Register(server *connect.Server) {
	pollardv1connect.RegisterAdminServiceHandler(server, s)
}

// readCurrentView returns a view that includes everything that was committed before the call.
func (s *Service) readCurrentView(ctx context.Context) (*chain.View, error) {
	if _, err := rpc.Await(ctx, s.chain.ReadIndex); err != nil {
		return nil, err
	}
	return s.chain.View(), nil
}

// changeConfig commits the modifications that change makes to a copy of the current configuration. After a
// conflict it calls change again. Its own proposal may have been the cause, so change must be idempotent.
func (s *Service) changeConfig(ctx context.Context, action string, change func(config *wire.Config) error) (*pollardv1.ChangeResponse, error) {
	return s.changeTarget(ctx, anyTarget, action, change)
}

// changeTarget is changeConfig for a call whose rpc.ConfigVersionHeader concerns only target. It also commits a call that leaves
// target as it is, so that an earlier, abandoned call cannot change target afterwards.
func (s *Service) changeTarget(ctx context.Context, target configTarget, action string, change func(config *wire.Config) error) (*pollardv1.ChangeResponse, error) {
	return s.stepTarget(ctx, target, action, func(config *wire.Config) (bool, error) { return true, change(config) })
}

// stepTarget is changeTarget for a call that is repeated until step reports isDone. Only the last one can be a no-op call.
func (s *Service) stepTarget(ctx context.Context, target configTarget, action string, step func(config *wire.Config) (isDone bool, err error)) (*pollardv1.ChangeResponse, error) {
	var firstVersion uint64
	arrivalTime, hasProposedChange := rpc.GetArrivalTime(ctx), false
	for attempt := 1; ; attempt++ {
		view, err := s.readCurrentView(ctx)
		if err != nil {
			return nil, err
		}
		config, version := proto.CloneOf(view.Config), view.Config.GetVersion()
		// The first attempt refuses before step, which may be slow. A later one may find its own proposal committed.
		if attempt == 1 {
			if err := s.checkConfigVersion(ctx, target, version, false); err != nil {
				return nil, err
			}
			firstVersion = version
		}
		isDone, err := step(config)
		if err != nil {
			return nil, err
		}
		if err := checkNewNames(view.Config, config); err != nil {
			return nil, err
		}
		isChange := encodeTargets(config)[target] != encodeTargets(view.Config)[target]
		if !proto.Equal(config, view.Config) {
			if err := cmp.Or(s.checkConfigVersion(ctx, target, version, isChange), s.checkPause(ctx, target, arrivalTime, version, isChange)); err != nil {
				return nil, err
			}
		}
		// If an earlier attempt proposed a change, target has changed during this call, which needs no other record.
		hasProposedChange = hasProposedChange || isChange
		if isDone && !hasProposedChange {
			if err := s.recordNoOp(ctx, config, target, firstVersion); err != nil {
				return nil, err
			}
		}
		if proto.Equal(config, view.Config) {
			return &pollardv1.ChangeResponse{ConfigVersion: version}, nil
		}
		// The proposal depends on this view, so it cannot follow the revocation of its own token.
		if auth.CheckCaller(ctx) != nil {
			return nil, auth.ErrInterrupted
		}
		command := &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: version, Config: config}}}
		refusal, err := rpc.AwaitValue(ctx, func(done func(error)) { s.chain.Propose(command, done) })
		switch {
		case err != nil:
			return nil, err
		case refusal == nil:
			s.logger.Info("changed the configuration", "action", action, "version", version+1)
			return &pollardv1.ChangeResponse{ConfigVersion: version + 1}, nil
		case errors.Is(refusal, chain.ErrInvalid):
			return nil, connect.NewError(connect.CodeInvalidArgument, refusal.Error())
		case !errors.Is(refusal, chain.ErrConflict) || attempt == maxChangeAttempts:
			return nil, connect.NewError(connect.CodeUnavailable, refusal.Error())
		}
	}
}

// findMember returns the element of members that has name. kind describes the elements in an error.
func findMember[T interface{ GetName() string }](members []T, kind, name string) (member T, err error) {
	index := slices.IndexFunc(members, func(other T) bool { return other.GetName() == name })
	if index < 0 {
		return member, connect.Errorf(connect.CodeNotFound, "%s %q is not in the cluster's configuration", kind, name)
	}
	return members[index], nil
}

// removeElement returns a copy of elements without removed.
func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return element == removed })
}
