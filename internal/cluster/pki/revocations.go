package pki

import (
	"crypto/x509"
	"fmt"
)

// Revocations has the earliest acceptable start of validity, in Unix seconds, by a certificate's common name.
type Revocations map[string]int64

// CheckCertificate returns an error if certificate is revoked.
func (r Revocations) CheckCertificate(certificate *x509.Certificate) error {
	if minimum, exists := r[certificate.Subject.CommonName]; exists && certificate.NotBefore.Unix() < minimum {
		return fmt.Errorf("the certificate of %s is revoked", certificate.Subject.CommonName)
	}
	return nil
}
