package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrRevoked is in every error of Revocations.CheckCertificate.
var ErrRevoked = errors.New("revoked")

// Revocations describe the certificates that a cluster refuses. The zero value refuses none.
type Revocations struct {
	// MinNotBefore has the earliest acceptable start of validity, in Unix seconds, by a certificate's common name. It covers
	// removed processes, and what cluster versions before 5 have revoked.
	MinNotBefore map[string]int64
	// RetiredIDs are enrollment IDs, in ascending order.
	RetiredIDs []string
	// If RequiresEnrollment is set, a certificate needs an enrollment ID unless its common name is in UnenrolledNames.
	RequiresEnrollment bool
	UnenrolledNames    []string
}

// CheckCertificate returns an error if certificate is revoked.
func (r *Revocations) CheckCertificate(certificate *x509.Certificate) error {
	name, id := certificate.Subject.CommonName, GetEnrollmentID(certificate)
	minimum, hasMinimum := r.MinNotBefore[name]
	if _, isRetired := slices.BinarySearch(r.RetiredIDs, id); isRetired || hasMinimum && certificate.NotBefore.Unix() < minimum {
		return fmt.Errorf("the certificate of %s is %w", name, ErrRevoked)
	}
	// A node's PublicIdentityFile is from another authority, and never has an ID.
	if id == "" && r.RequiresEnrollment && strings.HasPrefix(certificate.Issuer.CommonName, authorityNamePrefix) && !slices.Contains(r.UnenrolledNames, name) {
		return fmt.Errorf("the certificate of %s is %w: an earlier release has issued it without an enrollment ID", name, ErrRevoked)
	}
	return nil
}
