package transport

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestPeersConnectAlthoughTheirClocksHaveSteppedByYears(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "a", issuer: authority, trusted: authority, clockStepYears: 20})
	recipient := startEndpoint(t, endpointOptions{name: "b", issuer: authority, trusted: authority, clockStepYears: -20})
	sender.SuggestAddress("b", recipient.listener.Addr().String())
	sendUntilDelivered(t, sender, recipient, &wire.ProcessInfoRequest{RequestId: 1})
}

func TestCertificateStillExpiresWithoutAStep(t *testing.T) {
	t.Parallel()
	transport := &Transport{readWallClock: time.Now, startTime: time.Now().Add(-2 * time.Hour)}
	own := &x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}
	if at := transport.getCertificateTime(own); !at.After(own.NotAfter) {
		t.Errorf("certificates are checked at %v, expected a time after %v", at, own.NotAfter)
	}
}
