package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// revocationLogHook is a log output. It is called for each line that reports a revoked certificate.
type revocationLogHook func()

func (hook revocationLogHook) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("is revoked")) {
		hook()
	}
	return len(line), nil
}

// startTransport takes a result of issueCredentials, whose name is its role.
func startTransport(t *testing.T, credentials *pki.Credentials, logger *slog.Logger) (_ *transport.Transport, name, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	name, address = credentials.GetCertificate().Leaf.Subject.CommonName, listener.Addr().String()
	network := transport.New(transport.Options{
		Name: name, Role: wire.Role(name), Listener: listener, AdvertiseAddress: address, Logger: logger,
		Versions:                version.Range{Min: version.Min, Max: version.Max},
		GetMaxPendingHandshakes: func() int { return 64 },
		GetCredentials:          func() (*tls.Certificate, *x509.CertPool) { return credentials.GetCertificate(), credentials.GetRoots() },
	})
	t.Cleanup(network.Close)
	return network, name, address
}

// checkRemovedNodeIsRefused sends from a removed node to a prover that starts from the genesis. If isReceiverCurrent is set, the
// receiver has applied the configuration with the removal.
func checkRemovedNodeIsRefused(t *testing.T, isReceiverCurrent bool) error {
	errRefused := errors.New("the certificate was refused")
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	logger := slog.New(slog.NewTextHandler(revocationLogHook(func() { cancel(errRefused) }), nil))
	credentials := issueCredentials(t, "node", "prover")
	sender, senderName, _ := startTransport(t, credentials[0], logger)
	network, receiverName, receiverAddress := startTransport(t, credentials[1], logger)
	genesis := &wire.Genesis{Config: &wire.Config{ActiveVersion: version.Max}}
	receiver := &daemon{Options: Options{Process: &config.Process{Genesis: genesis}, Logger: logger}, transport: network}
	if receiver.loadChainConfig(); isReceiverCurrent {
		receiver.applyChainConfig(&wire.Config{
			Version: 1, ActiveVersion: version.Max, CertificateRevocations: []*wire.CertificateRevocation{{Name: senderName, MinNotBefore: math.MaxInt64}},
		})
	}
	network.Serve(func(from wire.Peer, _ proto.Message) bool {
		cancel(fmt.Errorf("a message of the removed %s was delivered", from.Name))
		return true
	})
	sender.Serve(func(wire.Peer, proto.Message) bool { return true })
	sender.SetAddress(receiverName, receiverAddress)
	for deadline := time.Now().Add(time.Minute); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s has neither delivered nor refused a message", receiverName)
		}
		sender.SendBulk(receiverName, &wire.ReportRequest{Id: 1})
	}
	if err := context.Cause(ctx); !errors.Is(err, errRefused) {
		return err
	}
	return nil
}

func TestProcessBehindTheChainRefusesARevokedCertificate(t *testing.T) {
	if err := checkRemovedNodeIsRefused(t, true); err != nil {
		t.Fatalf("with the current configuration: %v", err)
	}
	knownbug.ExpectFailure(t, "was delivered", checkRemovedNodeIsRefused(t, false))
}

// An orderer that has discarded a superseded log publishes the recovered chain's configuration, whose version is lower.
func TestKnownBugRevocationOfASupersededLogIsForgotten(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	network, _, _ := startTransport(t, issueCredentials(t, "orderer")[0], logger)
	genesis := &wire.Genesis{Config: &wire.Config{ActiveVersion: version.Max}}
	orderer := &daemon{Options: Options{Process: &config.Process{Genesis: genesis}, Logger: logger}, transport: network}
	orderer.loadChainConfig()
	orderer.applyChainConfig(&wire.Config{
		Version: 2, ActiveVersion: version.Max, CertificateRevocations: []*wire.CertificateRevocation{{Name: "node-4", MinNotBefore: math.MaxInt64}},
	})
	orderer.applyChainConfig(&wire.Config{Version: 1, ActiveVersion: version.Max, Nodes: []*wire.NodeConfig{{Name: "node-4"}}})
	var err error
	if revocations := orderer.GetKnownConfig().GetCertificateRevocations(); len(revocations) > 0 {
		err = fmt.Errorf("the member %s is still revoked", revocations[0].GetName())
	}
	knownbug.ExpectFailure(t, "node-4 is still revoked", err)
}
