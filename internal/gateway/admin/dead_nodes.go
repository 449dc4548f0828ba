package admin

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
)

const maxDeadNodeTimeout = 30 * 24 * time.Hour

// SetDeadNodeTimeout implements pollard.v1.AdminService.
func (s *Service) SetDeadNodeTimeout(ctx context.Context, request *pollardv1.SetDeadNodeTimeoutRequest) (*pollardv1.ChangeResponse, error) {
	// An absent field must not turn the replacement off.
	if timeout := request.GetTimeout().AsDuration(); request.GetTimeout() == nil || timeout != 0 && timeout < deadnodes.MinTimeout || timeout > maxDeadNodeTimeout {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "timeout is missing or out of range, expected %s to %s, or 0s for never", deadnodes.MinTimeout, maxDeadNodeTimeout)
	}
	return s.changeTarget(ctx, deadNodeTimeoutTarget, "set the dead node timeout", func(config *wire.Config) error {
		config.DeadNodeTimeoutMicros = new(uint64(request.GetTimeout().AsDuration().Microseconds()))
		return version.RequireActive(chain.GetActiveVersion(config), version.V5, "the dead node timeout")
	})
}
