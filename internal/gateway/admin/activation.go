package admin

import (
	"context"
	"strings"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// activation is one attempt of FinishUpgrade to activate cluster version 5.
type activation struct {
	request *pollardv1.FinishUpgradeRequest
	// config is the copy that the attempt proposes. Its ActiveVersion is still the earlier one.
	config *wire.Config
	// processes has an answer of every process in config, and each of them understands version 5.
	processes map[string]discovery.Process
	// obstacles has the preconditions that do not hold, each with what the operator must do. Any one cancels the attempt.
	obstacles []string
}

// activationStep checks the preconditions of one area, and makes its changes to the configuration. It runs again on a
// fresh copy after a conflict, so it must have no other effect. An error means that it could not decide.
type activationStep func(s *Service, ctx context.Context, attempt *activation) error

// version5Steps run in this order. Their changes are committed in one entry with the new version.
var version5Steps = []activationStep{
	(*Service).enrollMembers,
	(*Service).checkUnfenced,
	(*Service).checkStoredData,
}

// runActivationSteps reports the obstacles of all steps in one error.
func (s *Service) runActivationSteps(ctx context.Context, steps []activationStep, attempt *activation) error {
	for _, step := range steps {
		if err := step(s, ctx, attempt); err != nil {
			return err
		}
	}
	if len(attempt.obstacles) > 0 {
		return connect.Errorf(connect.CodeFailedPrecondition, "the upgrade cannot be finished yet: %s", strings.Join(attempt.obstacles, "; "))
	}
	return nil
}
