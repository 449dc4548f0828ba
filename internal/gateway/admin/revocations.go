package admin

import (
	"bytes"
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// enrollMembers is the activationStep that records the IDs of the certificates that this release has issued in cluster
// version 4, whose configuration could not store them.
func (s *Service) enrollMembers(_ context.Context, attempt *activation) error {
	for name, process := range attempt.processes {
		chain.SetEnrollmentID(attempt.config, name, process.Hello.GetEnrollmentId())
	}
	// The survey omits revoked provers, so their IDs stay unknown. They get the last bounds.
	for _, prover := range attempt.config.GetProvers() {
		if name := prover.GetName(); prover.GetRevoked() {
			chain.SetCertificateBound(attempt.config, name, s.computeVersion4Bound(attempt.config, name))
		}
	}
	return nil
}

// enrollProcess refuses a request with a revoked certificate or key, and revokes those that the request replaces. It returns
// the enrollment ID that the configuration stores for the process.
func (s *Service) enrollProcess(config *wire.Config, request *pollardv1.RegisterProcessRequest) (string, error) {
	if err := preserveRevokedKeys(config, request); err != nil {
		return "", err
	}
	if chain.GetActiveVersion(config) < version.V5 {
		return "", s.enrollInVersion4(config, request)
	}
	name, id := request.GetName(), request.GetEnrollmentId()
	if id == "" {
		// A repeated addition changes nothing, and lets the command resume its moves.
		if !request.GetReplace() && slices.Contains(chain.BuildRevocationList(config).GetUnenrolledNames(), name) {
			return "", nil
		}
		return "", newMissingIDError(name)
	}
	for _, other := range append([]string{id}, request.GetSupersededEnrollmentIds()...) {
		if !pki.IsEnrollmentID(other) {
			return "", connect.Errorf(connect.CodeInvalidArgument, "%.100q is not an enrollment ID, expected a line of the config directory's file \"enrollment\"", other)
		}
	}
	bound := chain.GetCertificateBound(config, name)
	if request.GetCertificateNotBefore() < bound || slices.Contains(config.GetRetiredEnrollmentIds(), id) {
		return "", newRevokedError(name)
	}
	if chain.IsRemoved(config, name) {
		chain.SetCertificateBound(config, name, bound)
	}
	if previous := chain.GetEnrollmentID(config, name); previous != id {
		chain.RetireEnrollment(config, previous)
	}
	return id, retireSuperseded(config, request)
}

// maxSupersededIDs keeps one request from filling the configuration.
const maxSupersededIDs = 1024

func retireSuperseded(config *wire.Config, request *pollardv1.RegisterProcessRequest) error {
	ids := request.GetSupersededEnrollmentIds()
	if len(ids) > maxSupersededIDs || slices.Contains(ids, request.GetEnrollmentId()) {
		return connect.Errorf(connect.CodeInvalidArgument, "supersededEnrollmentIds has %d elements, expected at most %d, without enrollmentId", len(ids), maxSupersededIDs)
	}
	for _, other := range chain.ListMembers(config) {
		if other.GetName() != request.GetName() && slices.Contains(ids, other.GetEnrollmentId()) {
			return connect.Errorf(connect.CodeInvalidArgument, "supersededEnrollmentIds has %s, which is the ID of %s", other.GetEnrollmentId(), other.GetName())
		}
	}
	for _, id := range ids {
		chain.RetireEnrollment(config, id)
	}
	return nil
}

func newMissingIDError(name string) error {
	return connect.Errorf(connect.CodeFailedPrecondition,
		"enrollmentId is missing, so the certificate or key of %s may be a revoked one: get a new config directory with this release's 'pollard issue'", name)
}

func newRevokedError(name string) error {
	return connect.Errorf(connect.CodeFailedPrecondition, "this certificate of %s is revoked: get a new one with 'pollard issue --replace'", name)
}

// preserveRevokedKeys refuses a revoked prover key, and records the one that request replaces.
func preserveRevokedKeys(config *wire.Config, request *pollardv1.RegisterProcessRequest) error {
	isRequestKey := func(key []byte) bool { return bytes.Equal(key, request.GetPublicKey()) }
	if slices.ContainsFunc(config.GetRevokedProverKeys(), isRequestKey) {
		return connect.Errorf(connect.CodeInvalidArgument, "public_key of %s was revoked and cannot be used again", request.GetName())
	}
	old, _ := findMember(config.GetProvers(), "prover", request.GetName()) // It is nil if there is none.
	if old.GetRevoked() && !isRequestKey(old.GetPublicKey()) {
		config.RevokedProverKeys = append(config.RevokedProverKeys, old.GetPublicKey())
	}
	return nil
}

// removeNode deletes node from config, and revokes its certificates.
func (s *Service) removeNode(config *wire.Config, node *wire.NodeConfig) {
	config.Nodes = removeElement(config.GetNodes(), node)
	chain.RetireEnrollment(config, node.GetEnrollmentId())
	bound := chain.GetCertificateBound(config, node.GetName())
	if chain.GetActiveVersion(config) < version.V5 {
		bound = s.computeVersion4Bound(config, node.GetName())
	}
	chain.MarkRemoved(config, node.GetName(), bound)
}
