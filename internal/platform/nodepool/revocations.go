package nodepool

import (
	"crypto/x509"
	"sync/atomic"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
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
