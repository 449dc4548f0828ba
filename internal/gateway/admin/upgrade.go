package admin

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// FinishUpgrade implements pollard.v1.AdminService. A process that returns to an earlier release between the survey
// and the change is excluded by its peers' handshake.
func (s *Service) FinishUpgrade(ctx context.Context, request *pollardv1.FinishUpgradeRequest) (*pollardv1.FinishUpgradeResponse, error) {
	var target uint32
	change, err := s.changeConfig(ctx, "finish the upgrade", func(config *wire.Config) error {
		names := discovery.ListProcesses(config)
		processes := s.node.SurveyProcesses(ctx, names)
		target = max(request.GetMinClusterVersion(), chain.GetActiveVersion(config))
		for _, process := range processes {
			target = max(target, process.Hello.GetMaxVersion())
		}
		var obstacles []string
		for _, name := range names {
			switch process := processes[name]; {
			case process.ExclusionError != nil:
				obstacles = append(obstacles, fmt.Sprintf("%s is excluded: %v", name, process.ExclusionError))
			case process.Hello == nil:
				obstacles = append(obstacles, name+" does not answer")
			case process.Hello.GetMaxVersion() < target:
				obstacles = append(obstacles, fmt.Sprintf("%s runs the older release %s", name, process.Hello.GetRelease()))
			}
		}
		if len(obstacles) > 0 {
			return connect.Errorf(connect.CodeFailedPrecondition, "every process must understand cluster version %d, but %s", target, strings.Join(obstacles, "; "))
		}
		if chain.GetActiveVersion(config) < version.V5 && target >= version.V5 {
			if err := s.runActivationSteps(ctx, version5Steps, &activation{request: request, config: config, processes: processes}); err != nil {
				return err
			}
		}
		if chain.GetActiveVersion(config) < version.V6 && target >= version.V6 {
			if err := commitReferencesHash(config, processes); err != nil {
				return err
			}
		}
		config.ActiveVersion = target
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A leader takes its block format from its node's view, so later operations must not find a node with an earlier one.
	// The delay counts from the activation, so a call that a proxy's timeout has ended succeeds when it is repeated.
	if delay := maxRevocationDelay - s.Changes.getActivationAge(target); delay > 0 && s.waitForNodes(ctx, change.GetConfigVersion(), delay) > 0 {
		return nil, connect.Errorf(connect.CodeUnavailable,
			"cluster version %d is active, but not every node has confirmed it: repeat the call", target)
	}
	return &pollardv1.FinishUpgradeResponse{ClusterVersion: target}, nil
}
