package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// identity is what a peer's certificate states.
type identity struct {
	wire.Peer
	certificate *x509.Certificate
}

// performHandshake returns the identity of the other side of an inbound or outbound connection.
func performHandshake(ctx context.Context, connection *tls.Conn, timeout time.Duration) (identity, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := connection.HandshakeContext(ctx); err != nil {
		return identity{}, err
	}
	state := connection.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return identity{}, fmt.Errorf("protocol is %q, expected %q", state.NegotiatedProtocol, protocolName)
	}
	return parseIdentity(state.PeerCertificates[0])
}

func parseIdentity(certificate *x509.Certificate) (identity, error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return identity{}, fmt.Errorf("certificate %q names no single role", subject)
	}
	holder := identity{wire.Peer{Name: subject.CommonName, Role: wire.Role(subject.OrganizationalUnit[0])}, certificate}
	if holder.Role != wire.RoleOrderer && holder.Role != wire.RoleNode && holder.Role != wire.RoleProver {
		return holder, fmt.Errorf("certificate has role %s, expected orderer, node or prover", holder.Role)
	}
	return holder, nil
}

func (t *Transport) checkRevocation(holder identity) error {
	return t.CheckRevocation(holder.certificate)
}
