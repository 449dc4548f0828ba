package admin

import (
	"bytes"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Until finish-upgrade, processes of the previous release must understand each revocation. They know only a bound on a
// certificate's start of validity. This file goes with cluster version 4.

// enrollInVersion4 is the part of enrollProcess that checks and raises the bounds.
func (s *Service) enrollInVersion4(config *wire.Config, request *pollardv1.RegisterProcessRequest) error {
	name, notBefore := request.GetName(), request.GetCertificateNotBefore()
	isNewKey := wire.Role(request.GetRole()) == wire.RoleProver &&
		!slices.ContainsFunc(config.GetProvers(), func(prover *wire.ProverConfig) bool {
			return bytes.Equal(prover.GetPublicKey(), request.GetPublicKey())
		})
	// Version 3 kept neither the time of a removal nor a replaced key. If no finish-upgrade has bounded those since, only an ID shows
	// that a directory is newer.
	isUnbounded := chain.IsRemoved(config, name) && chain.GetCertificateBound(config, name) == 0 ||
		isNewKey && config.GetFirstVersion4Height() != 0 && config.GetMinProverKeyNotBefore() == 0
	switch {
	case isUnbounded && request.GetEnrollmentId() == "":
		return newMissingIDError(name)
	case notBefore < 0 || notBefore > max(time.Now().Unix(), s.chain.LedgerTime().Time().Unix()):
		return connect.Errorf(connect.CodeInvalidArgument, "certificateNotBefore is %d, expected a past time in Unix seconds", notBefore)
	case notBefore == 0 && chain.IsRemoved(config, name):
		return connect.Errorf(connect.CodeInvalidArgument, "certificateNotBefore is 0, which would restore the certificates of the removed %s", name)
	case notBefore != 0 && notBefore < chain.GetCertificateBound(config, name):
		return newRevokedError(name)
	case isNewKey && request.GetKeyNotBefore() < config.GetMinProverKeyNotBefore():
		return connect.Errorf(connect.CodeFailedPrecondition,
			"public_key of %s may have been revoked before cluster version 4: keyNotBefore is %d, expected at least %d. Issue a new prover with this release",
			name, request.GetKeyNotBefore(), config.GetMinProverKeyNotBefore())
	case notBefore != 0 && (request.GetReplace() || chain.IsRemoved(config, name)):
		chain.SetCertificateBound(config, name, notBefore)
	}
	return nil
}

// computeVersion4Bound returns a bound that revokes the certificates of name that were issued before the latest time that the orderers'
// clocks allow. It reads no clock of this node. Too high a bound only delays the name's return, whereas too low a one omits a certificate.
func (s *Service) computeVersion4Bound(config *wire.Config, name string) int64 {
	latestTime := s.chain.View().SubtractLead(s.chain.LedgerTime()).Time().Add(s.chain.GetMaxLag())
	return max(chain.GetCertificateBound(config, name), pki.ComputeNotBefore(latestTime).Unix())
}
