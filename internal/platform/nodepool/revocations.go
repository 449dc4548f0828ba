package nodepool

import (
	"crypto/x509"
	"slices"
	"sync/atomic"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
)

// revocationList has the revoked certificates of the newest configuration that any node has reported.
type revocationList struct {
	// current is nil before the first report. configVersion belongs to mergeRouting.
	current       atomic.Pointer[pki.Revocations]
	configVersion uint64
}

// mergeRouting must not be called concurrently with itself.
func (l *revocationList) mergeRouting(routing *pollardv1.GetRoutingResponse) {
	if routing.GetConfigVersion() > l.configVersion {
		l.configVersion = routing.GetConfigVersion()
		l.current.Store(&pki.Revocations{
			MinNotBefore: routing.GetMinCertificateNotBefore(), RetiredIDs: slices.Sorted(slices.Values(routing.GetRetiredEnrollmentIds())),
			RequiresEnrollment: routing.GetRequiresEnrollment(), UnenrolledNames: routing.GetUnenrolledNames(),
		})
	}
}

func (l *revocationList) checkCertificate(certificate *x509.Certificate) error {
	if current := l.current.Load(); current != nil {
		return current.CheckCertificate(certificate)
	}
	return nil
}
