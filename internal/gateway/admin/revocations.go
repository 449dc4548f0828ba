package admin

import (
	"math"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// allCertificates is the wire.CertificateRevocation.MinNotBefore of a removed process.
const allCertificates = math.MaxInt64

// revokeCertificates makes minNotBefore the earliest start of validity that a certificate of name may have.
func revokeCertificates(config *wire.Config, name string, minNotBefore int64) {
	revocation := findRevocation(config, name)
	if revocation == nil {
		revocation = &wire.CertificateRevocation{Name: name}
		config.CertificateRevocations = append(config.CertificateRevocations, revocation)
	}
	revocation.MinNotBefore = minNotBefore
}

// isRemoved reports whether a process with the name was removed and has not been added again.
func isRemoved(config *wire.Config, name string) bool {
	return findRevocation(config, name).GetMinNotBefore() == allCertificates
}

func findRevocation(config *wire.Config, name string) *wire.CertificateRevocation {
	revocation, _ := findMember(config.GetCertificateRevocations(), "revocation", name) // It is nil if there is none.
	return revocation
}
