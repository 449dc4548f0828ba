package transport

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// errOutdatedCertificate ends a connection whose handshake would now fail, or use another certificate.
var errOutdatedCertificate = errors.New("a certificate of the connection is outdated")

// trustCheck repeats the handshake's verification of a peer's certificate for as long as a connection is open.
type trustCheck struct {
	transport   *Transport
	certificate *x509.Certificate
	// The certificate is valid under roots until expiry.
	roots  *x509.CertPool
	expiry time.Time
}

// verifyPeer fails once the certificate or its authority has expired, or the authority is no longer trusted. It verifies
// a signature only in the first call and after such an event.
func (c *trustCheck) verifyPeer() error {
	own, roots := c.transport.options.GetCredentials()
	now := c.transport.getCertificateTime(own.Leaf)
	if roots == c.roots && !now.After(c.expiry) {
		return nil
	}
	chains, err := c.certificate.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if err != nil {
		return fmt.Errorf("%w: %w", errOutdatedCertificate, err)
	}
	c.roots, c.expiry = roots, c.certificate.NotAfter
	if authority := chains[0][len(chains[0])-1]; authority.NotAfter.Before(c.expiry) {
		c.expiry = authority.NotAfter
	}
	return nil
}
