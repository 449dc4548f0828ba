package admin

import (
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// SealChain implements pollard.v1.AdminService.
func (s *Service) SealChain(ctx context.Context, _ *pollardv1.SealChainRequest) (*pollardv1.SealChainResponse, error) {
	_, err := s.changeTarget(ctx, historyTarget, "seal the chain", func(config *wire.Config) error {
		if err := version.RequireActive(chain.GetActiveVersion(config), version.V5, "sealing the chain"); err != nil {
			return err
		}
		if (&chain.View{Config: config}).Generation() == block.ReadOnlyGeneration {
			return connect.NewError(connect.CodeFailedPrecondition, "this cluster is a read-only copy, which needs no seal")
		}
		if !chain.IsSealed(config) {
			config.Seal = &wire.Seal{Location: config.GetHistory().GetLocation()}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	view := s.chain.View()
	seal := view.Config.GetSeal()
	return &pollardv1.SealChainResponse{Height: uint64(view.Height), Location: seal.GetLocation(), SuccessorGeneration: seal.GetSuccessorGeneration()}, nil
}

// checkUnfenced is an activationStep. Version 5 has no fencing, and this cluster may have ordered blocks since its own.
func (s *Service) checkUnfenced(_ context.Context, attempt *activation) error {
	if history := attempt.config.GetHistory(); history.GetIsFenced() {
		attempt.obstacles = append(attempt.obstacles, fmt.Sprintf("%s has fenced this cluster: stop it, and use a cluster that is restored from there", history.GetLocation()))
	}
	return nil
}
