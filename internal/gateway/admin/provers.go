package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// RevokeProver implements pollard.v1.AdminService.
func (s *Service) RevokeProver(ctx context.Context, request *pollardv1.RevokeProverRequest) (*pollardv1.ChangeResponse, error) {
	return s.changeTarget(ctx, newProcessTarget(request.GetProver()), "revoke "+request.GetProver(), func(config *wire.Config) error {
		prover, err := findMember(config.GetProvers(), "prover", request.GetProver())
		if err != nil || prover.GetRevoked() {
			return err
		}
		prover.Revoked = true
		chain.RetireEnrollment(config, prover.GetEnrollmentId())
		for shard := range uint32(len(config.GetPlacements())) {
			canProve := func(other *wire.ProverConfig) bool {
				return !other.GetRevoked() && (!other.GetStopped() || prover.GetStopped()) && other.ServesShard(shard)
			}
			if !request.GetForce() && prover.ServesShard(shard) && !slices.ContainsFunc(config.GetProvers(), canProve) {
				return connect.Errorf(connect.CodeFailedPrecondition,
					"without %s, shard %d has no prover and would stop: add a prover first, or set force", prover.GetName(), shard)
			}
		}
		return nil
	})
}

// SetProofTime implements pollard.v1.AdminService. It scales the iterations that were calibrated at genesis,
// because a busy node cannot measure the speed of the provers' machines.
func (s *Service) SetProofTime(ctx context.Context, request *pollardv1.SetProofTimeRequest) (*pollardv1.ChangeResponse, error) {
	micros, minimum, maximum := request.GetProofTimeMicros(), uint64(proof.MinProofTime.Microseconds()), uint64(proof.MaxProofTime.Microseconds())
	if micros < minimum || micros > maximum {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "proofTimeMicros is %d, expected %d to %d (%s to %s)",
			micros, minimum, maximum, proof.MinProofTime, proof.MaxProofTime)
	}
	return s.changeTarget(ctx, proofTimeTarget, "set the proof time", func(config *wire.Config) error {
		previous := config.GetProofTimeMicros()
		if previous == 0 {
			return connect.NewError(connect.CodeFailedPrecondition, "the chain's proof_time_micros is 0, so its iterations cannot be scaled")
		}
		// Rounding up keeps a series of changes from making proofs cheaper.
		config.ProofIterations, config.ProofTimeMicros = (config.GetProofIterations()*micros+previous-1)/previous, micros
		return nil
	})
}
