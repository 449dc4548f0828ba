package transport

import (
	"crypto/x509"
	"time"
)

// getCertificateTime returns the time at which a peer's certificate must be valid. That is the wall clock, unless it has
// stepped out of the validity of own: the process then goes by its monotonic clock, so that it can still connect.
func (t *Transport) getCertificateTime(own *x509.Certificate) time.Time {
	now := t.readWallClock()
	if now.Before(own.NotBefore) || now.After(own.NotAfter) {
		return t.startTime.Add(time.Since(t.startTime))
	}
	return now
}
