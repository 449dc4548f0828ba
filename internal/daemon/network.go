package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/pki"
	"github.com/pollard-pay/pollard/internal/transport"
	"github.com/pollard-pay/pollard/internal/wire"
)

// OpenTransport listens on the process's peer address, and knows the peers of its config directory.
func OpenTransport(process *cluster.Process, credentials *pki.Credentials, logger *slog.Logger, metrics prometheus.Registerer,
) (*transport.Transport, error) {
	listener, err := net.Listen("tcp", process.Listen)
	if err != nil {
		return nil, err
	}
	network := transport.New(transport.Options{
		Name: process.Name, Role: process.Role, Listener: listener, AdvertiseAddress: process.Advertise,
		ChainID: ordering.ComputeChainID(process.Genesis), Logger: logger, Metrics: metrics,
		GetCredentials: func() (*tls.Certificate, *x509.CertPool) { return credentials.GetCertificate(), credentials.GetRoots() },
	})
	setAddresses(network, process.ApplyPeers(process.Genesis.GetConfig()))
	return network, nil
}

// applyChainConfig makes the transport follow the addresses and the revocations on the chain.
func (d *daemon) applyChainConfig(config *wire.Config) {
	d.chainConfig.Store(config)
	// Peers are at least as recent as the genesis, which a process without data starts from.
	if d.Process.PinPeers || config.GetVersion() == d.Process.Genesis.GetConfig().GetVersion() {
		config = d.Process.ApplyPeers(config)
	}
	setAddresses(d.transport, config)
	d.transport.SetRevocations(config.GetCertificateRevocations())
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
