package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// OpenTransport listens on the process's peer address, and knows the peers of its config directory.
func OpenTransport(process *config.Process, credentials *pki.Credentials, logger *slog.Logger, metrics prometheus.Registerer,
) (*transport.Transport, error) {
	listener, err := net.Listen("tcp", process.Listen)
	if err != nil {
		return nil, err
	}
	network := transport.New(transport.Options{
		Name: process.Name, Role: process.Role, Listener: listener, AdvertiseAddress: process.Advertise,
		GetMaxPendingHandshakes: func() int { return computeConnectionLimits().peerHandshakes },
		ChainID:                 chain.ComputeChainID(process.Genesis), Versions: version.Range{Min: version.Min, Max: version.Max}, Logger: logger, Metrics: metrics,
		GetCredentials: func() (*tls.Certificate, *x509.CertPool) { return credentials.GetCertificate(), credentials.GetRoots() },
	})
	setAddresses(network, process.ApplyPeers(process.Genesis.GetConfig()))
	return network, nil
}

func setAddresses(network *transport.Transport, config *wire.Config) {
	for _, peer := range config.GetOrderers() {
		network.SetAddress(peer.GetName(), peer.GetAddress())
	}
	for _, peer := range config.GetNodes() {
		network.SetAddress(peer.GetName(), peer.GetAddress())
	}
	for _, peer := range config.GetProvers() {
		network.SetAddress(peer.GetName(), peer.GetAddress())
	}
}
