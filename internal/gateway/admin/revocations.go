package admin

import (
	"bytes"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// allCertificates is the wire.CertificateRevocation.MinNotBefore of a removed process.
const allCertificates = math.MaxInt64

// revokeCertificates makes minNotBefore the earliest start of validity that a certificate of name may have.
func revokeCertificates(config *wire.Config, name string, minNotBefore int64) {
	revocation := findRevocation(config, name)
	if revocation == nil {
		revocation = &wire.CertificateRevocation{Name: name}
		config.CertificateRevocations = append(config.CertificateRevocations, revocation)
	}
	revocation.MinNotBefore = minNotBefore
}

// revokeAllCertificates revokes the certificates of a removed process, and records which of them stay revoked if it is added again.
func (s *Service) revokeAllCertificates(config *wire.Config, name string) {
	previous := getRevocationBound(config, name)
	if revokeCertificates(config, name, allCertificates); chain.GetActiveVersion(config) >= version.V4 {
		findRevocation(config, name).MinRejoinNotBefore = max(previous, s.getCurrentNotBefore())
	}
}

// recordVersion3Revocations bounds what a cluster version before 4 has revoked without a record: the certificates of removed
// nodes, the keys of replaced provers and the secrets of tokens.
func (s *Service) recordVersion3Revocations(config *wire.Config) {
	config.Version3RevokedTokenNames = slices.Clone(config.GetRevokedTokenNames())
	for _, prover := range config.GetProvers() {
		original, _ := findMember(s.GenesisProvers, "prover", prover.GetName()) // It is nil for an added prover.
		if !bytes.Equal(original.GetPublicKey(), prover.GetPublicKey()) || findRevocation(config, prover.GetName()) != nil {
			config.MinProverKeyNotBefore = s.getCurrentNotBefore()
		}
	}
	for _, revocation := range config.GetCertificateRevocations() {
		if revocation.GetMinNotBefore() == allCertificates && revocation.GetMinRejoinNotBefore() == 0 {
			revocation.MinRejoinNotBefore = s.getCurrentNotBefore()
		}
	}
}

// getCurrentNotBefore returns the start of validity of a certificate that is issued now, in Unix seconds.
func (s *Service) getCurrentNotBefore() int64 {
	// The earlier of the two times keeps one wrong clock from blocking a name.
	return pki.ComputeNotBefore(min(block.NewTimestamp(time.Now()), s.chain.LedgerTime()).Time()).Unix()
}

// getRevocationBound returns the start of validity below which the certificates of name are revoked for good.
func getRevocationBound(config *wire.Config, name string) int64 {
	if isRemoved(config, name) {
		return findRevocation(config, name).GetMinRejoinNotBefore()
	}
	return findRevocation(config, name).GetMinNotBefore()
}

// preserveRevocations refuses a request with a revoked certificate or key. It records the revoked key that request replaces.
func preserveRevocations(config *wire.Config, request *pollardv1.RegisterProcessRequest) error {
	name, notBefore := request.GetName(), request.GetCertificateNotBefore()
	isRequestKey := func(key []byte) bool { return bytes.Equal(key, request.GetPublicKey()) }
	if notBefore != 0 && notBefore < getRevocationBound(config, name) {
		return connect.Errorf(connect.CodeFailedPrecondition, "this certificate of %s is revoked: get a new one with 'pollard issue --replace'", name)
	}
	if slices.ContainsFunc(config.GetRevokedProverKeys(), isRequestKey) {
		return connect.Errorf(connect.CodeInvalidArgument, "public_key of %s was revoked and cannot be used again", name)
	}
	isRegistered := slices.ContainsFunc(config.GetProvers(), func(prover *wire.ProverConfig) bool { return isRequestKey(prover.GetPublicKey()) })
	if wire.Role(request.GetRole()) == wire.RoleProver && !isRegistered && request.GetKeyNotBefore() < config.GetMinProverKeyNotBefore() {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"public_key of %s may have been revoked before cluster version 4: keyNotBefore is %d, expected at least %d. Issue a new prover with this release",
			name, request.GetKeyNotBefore(), config.GetMinProverKeyNotBefore())
	}
	old, _ := findMember(config.GetProvers(), "prover", name) // It is nil if there is none.
	switch {
	case !old.GetRevoked() || isRequestKey(old.GetPublicKey()):
	case chain.GetActiveVersion(config) >= version.V4:
		config.RevokedProverKeys = append(config.RevokedProverKeys, old.GetPublicKey())
	case findRevocation(config, name) == nil:
		// The bound 0 revokes no certificate, but shows recordVersion3Revocations that a key is forgotten.
		revokeCertificates(config, name, 0)
	}
	return nil
}

// isRemoved reports whether a process with the name was removed and has not been added again.
func isRemoved(config *wire.Config, name string) bool {
	return findRevocation(config, name).GetMinNotBefore() == allCertificates
}

func findRevocation(config *wire.Config, name string) *wire.CertificateRevocation {
	revocation, _ := findMember(config.GetCertificateRevocations(), "revocation", name) // It is nil if there is none.
	return revocation
}
