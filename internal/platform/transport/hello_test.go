package transport

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// waitForExclusionError sends to a peer until the sender has found that their versions differ.
func waitForExclusionError(t *testing.T, sender *endpoint, peerName, expected string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); sender.GetExclusionError(peerName) == nil; time.Sleep(redialDelay) {
		sender.Send(peerName, &wire.ReportRequest{})
		if time.Now().After(deadline) {
			t.Fatalf("%s has no version error for %s", sender.options.Name, peerName)
		}
	}
	if err := sender.GetExclusionError(peerName); !strings.Contains(err.Error(), expected) {
		t.Errorf("version error is %q, expected %q", err, expected)
	}
}

func TestProcessesTalkOnlyInACommonVersion(t *testing.T) {
	authority := newAuthority(t)
	start := func(name string, versions version.Range) *endpoint {
		return startEndpoint(t, endpointOptions{name: name, issuer: authority, trusted: authority, versions: versions})
	}
	oldest, adjacent, newest := start("node-1", version.Range{Min: 3, Max: 3}), start("node-2", version.Range{Min: 3, Max: 4}), start("node-3", version.Range{Min: 4, Max: 5})
	for _, from := range []*endpoint{oldest, adjacent, newest} {
		for _, to := range []*endpoint{oldest, adjacent, newest} {
			from.SetAddress(to.options.Name, to.options.AdvertiseAddress)
		}
	}
	waitForExclusionError(t, oldest, "node-3", "with cluster versions 4 to 5, expected one with cluster version 3")
	waitForExclusionError(t, newest, "node-1", "with cluster version 3, expected one with cluster versions 4 to 5")
	if count := len(oldest.deliveries) + len(newest.deliveries); count > 0 {
		t.Errorf("%d messages were delivered, expected none", count)
	}
	sendUntilDelivered(t, oldest, adjacent, &wire.ReportRequest{Id: 1})
	sendUntilDelivered(t, adjacent, oldest, &wire.ReportRequest{Id: 2})

	adjacent.SetActiveVersion(4)
	oldest.SendBulk("node-2", &wire.ReportRequest{Id: 3})
	for line := ""; !strings.Contains(line, "ignoring a peer"); {
		select {
		case line = <-adjacent.logLines:
		case received := <-adjacent.deliveries:
			if received.message.(*wire.ReportRequest).GetId() == 3 {
				t.Fatal("an open connection delivered a message of a release without the active version")
			}
		case <-time.After(200 * time.Millisecond):
			oldest.SendBulk("node-2", &wire.ReportRequest{Id: 3})
		}
	}
	waitForExclusionError(t, adjacent, "node-1", "expected one with cluster version 4")
	sendUntilDelivered(t, adjacent, newest, &wire.ReportRequest{Id: 4})
}

func TestReleaseWithoutVersionsIsNamed(t *testing.T) {
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	config := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority}).newTLSConfig()
	config.NextProtos = []string{"pollard/1"}
	listener := mustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = tls.Server(socket, config).HandshakeContext(t.Context())
			socket.Close()
		}
	}()
	sender.SetAddress("node-2", listener.Addr().String())
	waitForExclusionError(t, sender, "node-2", "before cluster version 3")
}

func TestExpiredCertificateIsReportedAsTheCauseOfExclusion(t *testing.T) {
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority, clockStepYears: 2})
	own, _ := sender.options.GetCredentials()
	own.Leaf.NotAfter = own.Leaf.NotAfter.AddDate(2, 0, 0) // Only the sender has renewed its certificate.
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sendUntil(t, sender, receiver, func() bool {
		err := sender.GetExclusionError("node-2")
		return err != nil && strings.Contains(err.Error(), "certificate has expired")
	})
}

func TestProcessOnAnUnsupportedChainAvoidsPeersThatWouldRunIt(t *testing.T) {
	authority := newAuthority(t)
	start := func(name string, versions version.Range) *endpoint {
		started := startEndpoint(t, endpointOptions{name: name, issuer: authority, trusted: authority, versions: versions})
		started.SetActiveVersion(3)
		return started
	}
	earlier, first, second := start("node-1", version.Range{Min: 3, Max: 4}), start("node-2", version.Range{Min: 4, Max: 5}), start("node-3", version.Range{Min: 4, Max: 5})
	first.SetAddress("node-1", earlier.options.AdvertiseAddress)
	first.SetAddress("node-3", second.options.AdvertiseAddress)
	waitForExclusionError(t, first, "node-1", "in cluster version 3, which this release cannot run")
	sendUntilDelivered(t, first, second, &wire.ReportRequest{Id: 1})
	first.SetActiveVersion(4)
	sendUntilDelivered(t, first, earlier, &wire.ReportRequest{Id: 2})
}
