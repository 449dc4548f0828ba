package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	testTimeout          = time.Minute
	maxPendingHandshakes = 64
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newAuthority(t *testing.T) *pki.Authority {
	t.Helper()
	path := filepath.Join(t.TempDir(), "authority.pem")
	if err := os.WriteFile(path, mustSucceed(pki.GenerateAuthority()), 0o600); err != nil {
		t.Fatal(err)
	}
	return mustSucceed(pki.LoadAuthority(path))
}

type delivery struct {
	from    wire.Peer
	message proto.Message
}

type endpoint struct {
	*Transport
	listener   *countingListener
	deliveries chan delivery
	logLines   chan string
	// certificate and roots are the results of GetCredentials.
	certificate    atomic.Pointer[tls.Certificate]
	roots          atomic.Pointer[x509.CertPool]
	clockStepYears atomic.Int32
}

func (e *endpoint) Write(line []byte) (int, error) {
	e.logLines <- string(line)
	return len(line), nil
}

type endpointOptions struct {
	name, address   string
	role            wire.Role
	issuer, trusted *pki.Authority
	// certificate, if not nil, replaces a new one from issuer.
	certificate    *tls.Certificate
	chainID        block.Hash
	versions       version.Range
	clockStepYears int
	wrapConnection func(accepted net.Conn) net.Conn
}

func startEndpoint(t *testing.T, options endpointOptions) *endpoint {
	t.Helper()
	identity := mustSucceed(options.issuer.IssueIdentity(options.name, string(cmp.Or(options.role, wire.RoleNode)), pki.GenerateEnrollmentID()))
	certificate, roots := mustSucceed(tls.X509KeyPair(identity, identity)), x509.NewCertPool()
	roots.AppendCertsFromPEM(options.trusted.EncodeCertificate())
	certificate = *cmp.Or(options.certificate, &certificate)
	if options.address == "" {
		options.address = "127.0.0.1:0"
	}
	listener := &countingListener{Listener: mustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", options.address)), wrapConnection: options.wrapConnection}
	e := &endpoint{listener: listener, deliveries: make(chan delivery, 10_000), logLines: make(chan string, 1000)}
	e.certificate.Store(&certificate)
	e.roots.Store(roots)
	e.clockStepYears.Store(int32(options.clockStepYears))
	e.Transport = New(Options{
		Name: options.name, Role: wire.RoleNode, Listener: listener, AdvertiseAddress: listener.Addr().String(), ChainID: options.chainID, Versions: options.versions,
		GetMaxPendingHandshakes: func() int { return maxPendingHandshakes },
		GetCredentials:          func() (*tls.Certificate, *x509.CertPool) { return e.certificate.Load(), e.roots.Load() },
		Logger:                  slog.New(slog.NewTextHandler(e, nil)),
	})
	e.readWallClock = func() time.Time { return time.Now().AddDate(int(e.clockStepYears.Load()), 0, 0) }
	e.Serve(func(from wire.Peer, message proto.Message) bool {
		e.deliveries <- delivery{from, message}
		return true
	})
	t.Cleanup(e.Close)
	return e
}

// sendUntilDelivered repeats message as a protocol would, and returns its sender as the receiver saw it.
func sendUntilDelivered(t *testing.T, from, to *endpoint, message proto.Message) wire.Peer {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		from.SendBulk(to.options.Name, message)
		select {
		case received := <-to.deliveries:
			if proto.Equal(received.message, message) {
				return received.from
			}
		case <-time.After(200 * time.Millisecond):
		}
	}
	t.Fatalf("%s received no message from %s", to.options.Name, from.options.Name)
	return wire.Peer{}
}

func TestMessagesArriveBothWaysAndAfterRestart(t *testing.T) {
	authority := newAuthority(t)
	first := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	second := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	first.SetAddress("node-2", second.options.AdvertiseAddress)
	large := &wire.Genesis{SaltKey: bytes.Repeat([]byte("0123456789"), 600_000)}
	if sender := sendUntilDelivered(t, first, second, large); sender != (wire.Peer{Name: "node-1", Role: wire.RoleNode}) {
		t.Errorf("sender is %+v", sender)
	}
	sendUntilDelivered(t, second, first, &wire.Genesis{Supply: 1})
	sendUntilDelivered(t, first, first, &wire.Genesis{Supply: 2})

	second.Close()
	second = startEndpoint(t, endpointOptions{name: "node-2", address: second.options.AdvertiseAddress, issuer: authority, trusted: authority})
	sendUntilDelivered(t, first, second, &wire.Genesis{Supply: 3})
}

func TestExitIsReportedOnce(t *testing.T) {
	authority := newAuthority(t)
	first := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	second := startEndpoint(t, endpointOptions{name: "orderer-1", role: wire.RoleOrderer, issuer: authority, trusted: authority})
	first.SetAddress("orderer-1", second.options.AdvertiseAddress)
	sendUntilDelivered(t, first, second, &wire.Genesis{})
	second.Close()
	for testutil.ToFloat64(first.connectionFailures) < 5 {
		first.SendBulk("orderer-1", &wire.Genesis{})
		time.Sleep(redialDelay)
	}
	if count := len(first.deliveries); count != 1 {
		t.Fatalf("%d messages were delivered, expected 1", count)
	}
	expected := wire.Peer{Name: "orderer-1", Role: wire.RoleOrderer}
	if received := <-first.deliveries; received.from != expected || !proto.Equal(received.message, &wire.PeerExited{}) {
		t.Errorf("received a %T from %+v, expected the exit of %+v", received.message, received.from, expected)
	}
}

func TestForeignPeersAreRefused(t *testing.T) {
	ours, theirs := newAuthority(t), newAuthority(t)
	for expected, test := range map[string]struct {
		sender       endpointOptions
		receiverName string
	}{
		"certificate required": {endpointOptions{name: "node-1", issuer: theirs, trusted: ours}, "node-2"},
		"belongs to chain 01":  {endpointOptions{name: "node-1", issuer: ours, trusted: ours, chainID: block.Hash{1}}, "node-2"},
		"has role monitor":     {endpointOptions{name: "node-1", role: "monitor", issuer: ours, trusted: ours}, "node-2"},
		"not node-2":           {endpointOptions{name: "node-1", issuer: ours, trusted: ours}, "node-3"},
	} {
		t.Run(expected, func(t *testing.T) {
			sender := startEndpoint(t, test.sender)
			receiver := startEndpoint(t, endpointOptions{name: test.receiverName, issuer: ours, trusted: ours})
			sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
			sender.Send("node-2", &wire.Genesis{})
			for line := ""; !strings.Contains(line, expected) && !strings.Contains(line, "provide a certificate"); {
				select {
				case line = <-sender.logLines:
				case line = <-receiver.logLines:
				case <-time.After(testTimeout):
					t.Fatalf("no log line has %q; the last is %q", expected, line)
				}
			}
			receiver.Close()
			if len(receiver.deliveries) > 0 {
				t.Error("the message was delivered")
			}
		})
	}
}

// startPairWithHungListener gives sender the address of hung, which nothing serves, instead of that of receiver.
func startPairWithHungListener(t *testing.T) (sender, receiver *endpoint, hung net.Listener) {
	authority := newAuthority(t)
	sender = startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver = startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	hung = mustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { hung.Close() })
	sender.SetAddress("node-2", hung.Addr().String())
	return sender, receiver, hung
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	sender, receiver, listener := startPairWithHungListener(t)
	sender.SendBulk("node-2", &wire.Genesis{})
	// This connection completes its handshake and then stays open without reading, as after a power loss.
	silent := tls.Server(mustSucceed(listener.Accept()), receiver.newTLSConfig())
	defer silent.Close()
	if err := silent.HandshakeContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	sendUntilDelivered(t, sender, receiver, &wire.Genesis{Supply: 1})
}

func FuzzReadMessage(f *testing.F) {
	f.Add(mustSucceed(appendFrame(make([]byte, frameHeaderBytes), &wire.Genesis{Supply: 7})))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := (&frameReader{source: bytes.NewReader(data)}).readMessage()
		if err != nil {
			return
		}
		again, err := (&frameReader{source: bytes.NewReader(mustSucceed(appendFrame(nil, message)))}).readMessage()
		if err != nil || !proto.Equal(message, again) {
			t.Errorf("message does not round-trip: %v", err)
		}
	})
}

func TestRevocationAppliesToAnOpenConnection(t *testing.T) {
	t.Run("bound", func(t *testing.T) {
		checkRevocationOfAnOpenConnection(t, func(certificate *x509.Certificate) *wire.RevocationList {
			return &wire.RevocationList{Revocations: []*wire.CertificateRevocation{{Name: "node-1", MinNotBefore: certificate.NotBefore.Unix() + 1}}}
		})
	})
	t.Run("enrollment", func(t *testing.T) {
		checkRevocationOfAnOpenConnection(t, func(certificate *x509.Certificate) *wire.RevocationList {
			return &wire.RevocationList{RetiredEnrollmentIds: []string{pki.GetEnrollmentID(certificate), "2", "1"}}
		})
	})
}

func checkRevocationOfAnOpenConnection(t *testing.T, revoke func(*x509.Certificate) *wire.RevocationList) {
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	certificate, _ := sender.options.GetCredentials()
	notBefore := certificate.Leaf.NotBefore.Unix()

	receiver.SetRevocations(&wire.RevocationList{
		Revocations:   []*wire.CertificateRevocation{{Name: "node-1", MinNotBefore: notBefore}, {Name: "node-3", MinNotBefore: notBefore + 1}},
		ActiveVersion: version.V5, RetiredEnrollmentIds: []string{pki.GenerateEnrollmentID()},
	})
	sendUntilDelivered(t, sender, receiver, &wire.ReportRequest{Id: 1})

	receiver.SetRevocations(revoke(certificate.Leaf))
	refused := &wire.ReportRequest{Id: 2}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		sender.SendBulk("node-2", refused)
		select {
		case received := <-receiver.deliveries:
			if proto.Equal(received.message, refused) {
				t.Fatal("a message with a revoked certificate was delivered")
			}
		case line := <-receiver.logLines:
			if strings.Contains(line, "revoked") {
				return
			}
		case <-time.After(200 * time.Millisecond):
		}
	}
	t.Fatal("the receiver logged no revoked certificate")
}

func TestNothingIsSentToARevokedCertificate(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		authority := newAuthority(t)
		sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
		receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
		sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
		if isConnected {
			sendUntilDelivered(t, sender, receiver, &wire.ReportRequest{Id: 1})
		}
		sender.SetRevocations(&wire.RevocationList{Revocations: []*wire.CertificateRevocation{{Name: "node-2", MinNotBefore: time.Now().Unix()}}})
		if !isConnected {
			sender.SendBulk("node-2", &wire.ReportRequest{Id: 2})
		}
		select {
		case line := <-sender.logLines:
			if !strings.Contains(line, "node-2 is revoked") || !isConnected && len(receiver.deliveries) > 0 {
				t.Errorf("the sender logged %q after %d deliveries, expected a revoked certificate and none", line, len(receiver.deliveries))
			}
			waitForExclusionError(t, sender, "node-2", "node-2 is revoked")
		case <-time.After(testTimeout):
			t.Fatalf("with isConnected %t, the sender kept its connection", isConnected)
		}
	}
}

func TestBulkConnectionOpensWithTheControlConnection(t *testing.T) {
	authority := newAuthority(t)
	first := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	second := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	first.SetAddress("node-2", second.options.AdvertiseAddress)
	for deadline := time.Now().Add(testTimeout); second.listener.acceptedCount.Load() < 2; time.Sleep(redialDelay) {
		first.Send("node-2", &wire.Genesis{})
		if time.Now().After(deadline) {
			t.Fatal("control messages opened only one connection")
		}
	}
}

type countingListener struct {
	net.Listener
	acceptedCount  atomic.Int32
	wrapConnection func(net.Conn) net.Conn
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	l.acceptedCount.Add(1)
	if err == nil && l.wrapConnection != nil {
		connection = l.wrapConnection(connection)
	}
	return connection, err
}
