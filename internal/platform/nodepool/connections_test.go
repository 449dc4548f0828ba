package nodepool

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/url"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

type fakeSession struct{ net.Conn }

func (s fakeSession) Reserve() error { return s.Err() }

func (s fakeSession) Err() error {
	_, err := s.Write(nil)
	return err
}

// Behind a TCP load balancer, the connections to one endpoint have different certificates.
func TestRevocationClosesOnlyTheConnectionsOfThatCertificate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	options, nextName := &Options{revocations: new(revocationList)}, ""
	set := newConnectionSet(t.Context(), &url.URL{Host: listener.Addr().String()}, options,
		func(_ context.Context, socket net.Conn, _ *url.URL, config *tls.Config) (fakeSession, error) {
			return fakeSession{socket}, config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: nextName}}}})
		})
	opened := map[string]*connection[fakeSession]{}
	for _, nextName = range []string{"removed", "kept"} {
		if opened[nextName], err = set.openConnection(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	options.revocations.mergeRouting(&pollardv1.GetRoutingResponse{ConfigVersion: 1, MinCertificateNotBefore: map[string]int64{"removed": 1}})
	for range 100 {
		if reserved, err := set.reserveConnection(t.Context()); reserved != opened["kept"] {
			t.Fatalf("reserved %p with error %v, expected the kept one of %v", reserved, err, opened)
		}
	}
	if opened["removed"].session.Err() == nil {
		t.Error("the connection with the revoked certificate is open")
	}
}
