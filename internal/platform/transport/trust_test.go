package transport

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestOpenConnectionsEndWithTheTrustInTheirPeer(t *testing.T) {
	for expected, endTrust := range map[string]func(*testing.T, *endpoint){
		"unknown authority": func(t *testing.T, verifier *endpoint) {
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM(newAuthority(t).EncodeCertificate())
			verifier.roots.Store(roots)
		},
		"certificate has expired": func(_ *testing.T, verifier *endpoint) { verifier.clockStepYears.Store(2) },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			authority := newAuthority(t)
			identity := mustSucceed(authority.IssueIdentity("node-1", string(wire.RoleNode), ""))
			renewed := mustSucceed(tls.X509KeyPair(identity, identity))
			renewed.Leaf.NotAfter = renewed.Leaf.NotAfter.AddDate(2, 0, 0)
			verifier := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority, certificate: &renewed})
			holder := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
			verifier.SetAddress("node-2", holder.options.AdvertiseAddress)
			sendUntilDelivered(t, verifier, holder, &wire.ReportRequest{Id: 1})
			sendUntilDelivered(t, holder, verifier, &wire.ReportRequest{Id: 2})

			endTrust(t, verifier)
			refused, deadline := &wire.ReportRequest{Id: 3}, time.After(testTimeout)
			for line := ""; !strings.Contains(line, "refused a peer's connection"); {
				holder.SendBulk("node-1", refused)
				select {
				case line = <-verifier.logLines:
				case received := <-verifier.deliveries:
					if proto.Equal(received.message, refused) {
						t.Fatal("an open connection delivered a message of an untrusted peer")
					}
				case <-time.After(200 * time.Millisecond):
				case <-deadline:
					t.Fatal("node-1 logged no refused connection")
				}
			}
			waitForExclusionError(t, verifier, "node-2", expected)
		})
	}
}

func TestRenewedCertificateOutlastsTheRevocationOfItsPredecessor(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	sendUntilDelivered(t, sender, receiver, &wire.ReportRequest{Id: 1})

	time.Sleep(time.Second) // NotBefore has a resolution of one second.
	identity := mustSucceed(authority.IssueIdentity("node-1", string(wire.RoleNode), ""))
	renewed := mustSucceed(tls.X509KeyPair(identity, identity))
	sender.certificate.Store(&renewed)
	receiver.SetRevocations(&wire.RevocationList{Revocations: []*wire.CertificateRevocation{{Name: "node-1", MinNotBefore: renewed.Leaf.NotBefore.Unix()}}})
	sendUntilDelivered(t, sender, receiver, &wire.ReportRequest{Id: 2})
}
