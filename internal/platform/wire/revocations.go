package wire

import "github.com/pollard-pay/pollard/internal/platform/version"

// MapBounds returns each MinNotBefore by process name, as pki.Revocations has it.
func (l *RevocationList) MapBounds() map[string]int64 {
	minNotBefore := make(map[string]int64, len(l.GetRevocations()))
	for _, revocation := range l.GetRevocations() {
		minNotBefore[revocation.GetName()] = revocation.GetMinNotBefore()
	}
	return minNotBefore
}

// RequiresEnrollment reports whether a certificate without an enrollment ID is valid only for UnenrolledNames.
func (l *RevocationList) RequiresEnrollment() bool { return l.GetActiveVersion() >= version.V5 }
