package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"testing"
)

func TestOnlyCertificatesOfTheClusterNeedAnEnrollmentID(t *testing.T) {
	revocations := &Revocations{RequiresEnrollment: true}
	for issuer, isRevoked := range map[string]bool{authorityNamePrefix + "A": true, "Public authority": false} {
		certificate := &x509.Certificate{Subject: pkix.Name{CommonName: "node-1"}, Issuer: pkix.Name{CommonName: issuer}}
		if err := revocations.CheckCertificate(certificate); errors.Is(err, ErrRevoked) != isRevoked {
			t.Errorf("the check of a certificate of %q returns %v", issuer, err)
		}
	}
}
