package nodepool

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/pki"
)

// revocationList has the revoked certificates of the newest configuration that any node has reported.
type revocationList struct {
	newest atomic.Pointer[pollardv1.GetRoutingResponse]
}

// mergeRouting must not be called concurrently with itself.
func (l *revocationList) mergeRouting(routing *pollardv1.GetRoutingResponse) {
	if routing.GetConfigVersion() > l.newest.Load().GetConfigVersion() {
		l.newest.Store(routing)
	}
}

func (l *revocationList) checkCertificate(certificate *x509.Certificate) error {
	return pki.Revocations(l.newest.Load().GetMinCertificateNotBefore()).CheckCertificate(certificate)
}

// certificateChecker keeps the token from an endpoint whose certificate is revoked.
type certificateChecker struct {
	revocations *revocationList
	// accepted is the certificate of the newest connection.
	accepted atomic.Pointer[x509.Certificate]
}

// verifyConnection is a tls.Config.VerifyConnection.
func (c *certificateChecker) verifyConnection(state tls.ConnectionState) error {
	err := c.revocations.checkCertificate(state.PeerCertificates[0])
	if err == nil {
		c.accepted.Store(state.PeerCertificates[0])
	}
	return err
}

// isRevoked reports whether the open connections have a certificate that was revoked after their handshake.
func (c *certificateChecker) isRevoked() bool {
	certificate := c.accepted.Load()
	return certificate != nil && c.revocations.checkCertificate(certificate) != nil
}
