package chain

import (
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// An enrollment is one config directory of a process. Its random ID is in every certificate of that directory, so a renewal
// changes nothing on the chain. From cluster version 5 on, the configuration has each member's ID and the retired ones. It lists
// only what to refuse, because a process with an old configuration must still hear the members that have joined since.

// removedBound is the wire.CertificateRevocation.MinNotBefore of a removed process. It revokes every certificate of the name.
const removedBound = math.MaxInt64

// Member is an orderer, a node or a prover of a configuration.
type Member interface {
	GetName() string
	// GetEnrollmentId is empty if the member's certificate is from an earlier release.
	GetEnrollmentId() string
}

// ListMembers returns the orderers, the nodes and the provers, including the revoked ones.
func ListMembers(config *wire.Config) (members []Member) {
	for _, orderer := range config.GetOrderers() {
		members = append(members, orderer)
	}
	for _, node := range config.GetNodes() {
		members = append(members, node)
	}
	for _, prover := range config.GetProvers() {
		members = append(members, prover)
	}
	return members
}

// GetEnrollmentID returns the ID of the named member, or "" if it has none or does not exist.
func GetEnrollmentID(config *wire.Config, name string) string {
	for _, member := range ListMembers(config) {
		if member.GetName() == name {
			return member.GetEnrollmentId()
		}
	}
	return ""
}

// SetEnrollmentID changes the ID of the named member, if that exists, and retires its previous one.
func SetEnrollmentID(config *wire.Config, name, id string) {
	if previous := GetEnrollmentID(config, name); previous != id {
		RetireEnrollment(config, previous)
	}
	for _, member := range ListMembers(config) {
		if member.GetName() != name {
			continue
		}
		switch member := member.(type) {
		case *wire.OrdererConfig:
			member.EnrollmentId = id
		case *wire.NodeConfig:
			member.EnrollmentId = id
		case *wire.ProverConfig:
			member.EnrollmentId = id
		}
	}
}

// RetireEnrollment revokes the certificates with id, permanently. It ignores an empty id. A member may keep a retired ID until it is replaced.
func RetireEnrollment(config *wire.Config, id string) {
	if id != "" && !slices.Contains(config.GetRetiredEnrollmentIds(), id) {
		config.RetiredEnrollmentIds = append(config.RetiredEnrollmentIds, id)
	}
}

func findRevocation(config *wire.Config, name string) *wire.CertificateRevocation {
	for _, revocation := range config.GetCertificateRevocations() {
		if revocation.GetName() == name {
			return revocation
		}
	}
	return nil
}

// IsRemoved reports whether a process with the name was removed and has not been added again.
func IsRemoved(config *wire.Config, name string) bool {
	return findRevocation(config, name).GetMinNotBefore() == removedBound
}

// GetCertificateBound returns the start of validity, in Unix seconds, below which a cluster version before 5 has revoked
// the certificates of name.
func GetCertificateBound(config *wire.Config, name string) int64 {
	return getBound(findRevocation(config, name))
}

func getBound(revocation *wire.CertificateRevocation) int64 {
	if revocation.GetMinNotBefore() == removedBound {
		return revocation.GetMinRejoinNotBefore()
	}
	return revocation.GetMinNotBefore()
}

// SetCertificateBound makes bound the result of GetCertificateBound, and ends a removal of name.
func SetCertificateBound(config *wire.Config, name string, bound int64) {
	addRevocation(config, name).MinNotBefore = bound
}

// MarkRemoved revokes every certificate of name until it is added again, and makes bound the result of GetCertificateBound.
func MarkRemoved(config *wire.Config, name string, bound int64) {
	revocation := addRevocation(config, name)
	revocation.MinNotBefore, revocation.MinRejoinNotBefore = removedBound, bound
}

// addRevocation returns the existing element of name, if there is one.
func addRevocation(config *wire.Config, name string) *wire.CertificateRevocation {
	revocation := findRevocation(config, name)
	if revocation == nil {
		revocation = &wire.CertificateRevocation{Name: name}
		config.CertificateRevocations = append(config.CertificateRevocations, revocation)
	}
	return revocation
}

// BuildRevocationList returns all that a process needs of config to judge a certificate. It shares memory with config.
func BuildRevocationList(config *wire.Config) *wire.RevocationList {
	list := &wire.RevocationList{
		Revocations: config.GetCertificateRevocations(), ActiveVersion: config.GetActiveVersion(), RetiredEnrollmentIds: config.GetRetiredEnrollmentIds(),
	}
	if GetActiveVersion(config) < version.V5 {
		return list
	}
	for _, member := range ListMembers(config) {
		prover, _ := member.(*wire.ProverConfig) // It is nil for another role.
		if member.GetEnrollmentId() == "" && !prover.GetRevoked() && !IsLost(config, member.GetName()) {
			list.UnenrolledNames = append(list.UnenrolledNames, member.GetName())
		}
	}
	return list
}

// checkEnrollmentChange refuses a change after which a revoked certificate would be valid again, or a replaced one would stay so.
func checkEnrollmentChange(before, after *wire.Config) error {
	if GetActiveVersion(before) < version.V5 {
		return nil
	}
	wasRetired, retired := before.GetRetiredEnrollmentIds(), after.GetRetiredEnrollmentIds()
	if len(retired) < len(wasRetired) || !slices.Equal(retired[:len(wasRetired)], wasRetired) {
		return fmt.Errorf("retired_enrollment_ids does not start with the %d IDs that are retired already", len(wasRetired))
	}
	for _, revocation := range before.GetCertificateRevocations() {
		if bound := GetCertificateBound(after, revocation.GetName()); bound != getBound(revocation) {
			return fmt.Errorf("the certificate bound of %s changes from %d to %d, but it is frozen", revocation.GetName(), getBound(revocation), bound)
		}
	}
	previousIDs, owners := map[string]string{}, map[string]string{}
	for _, member := range ListMembers(before) {
		previousIDs[member.GetName()] = member.GetEnrollmentId()
	}
	for _, member := range ListMembers(after) {
		name, id := member.GetName(), member.GetEnrollmentId()
		switch owner, isUsed := owners[id]; {
		case id == "" && previousIDs[name] != "":
			return fmt.Errorf("%s loses its enrollment_id", name)
		case id != "" && isUsed:
			return fmt.Errorf("%s and %s have the same enrollment_id", owner, name)
		case id != previousIDs[name] && slices.Contains(wasRetired, id):
			return fmt.Errorf("enrollment_id %s of %s is retired", id, name)
		}
		owners[id] = name
	}
	for _, member := range ListMembers(before) {
		if id := member.GetEnrollmentId(); id != "" && owners[id] != member.GetName() && !slices.Contains(retired, id) {
			return fmt.Errorf("enrollment_id %s of %s leaves the config, but is not retired", id, member.GetName())
		}
	}
	return nil
}
