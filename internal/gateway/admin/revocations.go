package admin

import (
	"bytes"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// allCertificates is the wire.CertificateRevocation.MinNotBefore of a removed process.
const allCertificates = math.MaxInt64

// clockTolerance is above the difference between a node's estimate of ledger time and correct wall clocks.
const clockTolerance = 5 * time.Second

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
		findRevocation(config, name).MinRejoinNotBefore = max(previous, s.getCurrentNotBefore(s.chain.GetMaxLag()))
	}
}

// recordVersion3Revocations bounds what a cluster version before 4 has revoked without a record: the certificates of removed
// nodes, the keys of replaced provers and the secrets of tokens. processes must have an answer of every orderer.
func (s *Service) recordVersion3Revocations(config *wire.Config, processes map[string]discovery.Process) {
	notBefore := s.getCurrentNotBefore(s.measureLag(config, processes))
	config.Version3RevokedTokenNames = slices.Clone(config.GetRevokedTokenNames())
	for _, prover := range config.GetProvers() {
		original, _ := findMember(s.GenesisProvers, "prover", prover.GetName()) // It is nil for an added prover.
		if !bytes.Equal(original.GetPublicKey(), prover.GetPublicKey()) || findRevocation(config, prover.GetName()) != nil {
			config.MinProverKeyNotBefore = notBefore
		}
	}
	for _, revocation := range config.GetCertificateRevocations() {
		if revocation.GetMinNotBefore() == allCertificates && revocation.GetMinRejoinNotBefore() == 0 {
			revocation.MinRejoinNotBefore = notBefore
		}
	}
}

// getCurrentNotBefore returns the start of validity of a certificate that is issued now, in Unix seconds. maxLag is how far
// ledger time may be behind. This node's wall clock counts only within the range that the orderers' clocks allow, since a
// later result blocks a name and an earlier one omits a revoked certificate.
func (s *Service) getCurrentNotBefore(maxLag time.Duration) int64 {
	ledgerTime := s.chain.LedgerTime()
	earliest := s.chain.View().SubtractLead(ledgerTime).Time().Add(-clockTolerance)
	now := min(block.NewTimestamp(time.Now()), block.NewTimestamp(ledgerTime.Time().Add(maxLag)))
	return max(pki.ComputeNotBefore(earliest).Unix(), pki.ComputeNotBefore(now.Time()).Unix())
}

// measureLag returns how far ledger time is behind the wall clocks of an ordering majority, or 0 within clockTolerance.
// Chain.GetMaxLag does not report that before cluster version 4.
func (s *Service) measureLag(config *wire.Config, processes map[string]discovery.Process) time.Duration {
	var offsets []time.Duration
	for _, orderer := range config.GetOrderers() {
		offsets = append(offsets, processes[orderer.GetName()].ClockOffset)
	}
	slices.Sort(offsets)
	majorityTime := time.Now().Add(offsets[len(offsets)-chain.ComputeMajority(len(offsets))])
	if lag := majorityTime.Sub(s.chain.LedgerTime().Time()); lag > clockTolerance {
		return lag
	}
	return 0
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
