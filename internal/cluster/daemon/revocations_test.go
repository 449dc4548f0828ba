package daemon

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestProverServesNodesOnlyAfterTheRevocationsOfAnOrderingMajority(t *testing.T) {
	applied, deliveryCount := "", 0
	gate := &revocationGate{
		ordererCount: 5, apply: func(list *wire.RevocationList) { applied = list.GetRetiredEnrollmentIds()[0] },
		next: func(wire.Peer, proto.Message) bool {
			deliveryCount++
			return true
		},
	}
	for _, step := range []struct {
		role                      wire.Role
		sender, retired, expected string
	}{
		{wire.RoleOrderer, "orderer-1", "A", ""},
		{wire.RoleOrderer, "orderer-2", "A", ""},
		{wire.RoleOrderer, "orderer-2", "A", ""},
		{wire.RoleNode, "node-3", "A", ""},
		{wire.RoleOrderer, "orderer-3", "B", ""},
		{wire.RoleOrderer, "orderer-4", "A", "A"},
		{wire.RoleOrderer, "orderer-5", "B", "A"},
		{wire.RoleOrderer, "orderer-3", "B", "A"},
		{wire.RoleOrderer, "orderer-4", "B", "B"},
		// The lists of orderer-1 and orderer-2 are older than the applied one.
		{wire.RoleOrderer, "orderer-5", "A", "B"},
	} {
		gate.handleMessage(wire.Peer{Name: step.sender, Role: step.role}, &wire.RevocationList{RetiredEnrollmentIds: []string{step.retired}})
		deliveryCount = 0
		gate.handleMessage(wire.Peer{Name: "node-1", Role: wire.RoleNode}, &wire.ProofJob{})
		if isOpen := step.expected != ""; applied != step.expected || (deliveryCount == 1) != isOpen || (gate.checkOpen() == nil) != isOpen {
			t.Fatalf("after step %+v the retired ID is %q, with %d deliveries and the readiness %v", step, applied, deliveryCount, gate.checkOpen())
		}
	}
}

// recordingNetwork keeps the recipients of Send.
type recordingNetwork struct {
	wire.Network
	recipients []string
}

func (n *recordingNetwork) Send(to string, _ proto.Message) { n.recipients = append(n.recipients, to) }

func TestOrdererAnnouncesOnlyACurrentListAndOnlyToItsProvers(t *testing.T) {
	network := new(recordingNetwork)
	announcer := &revocationAnnouncer{network: network}
	requireRecipients := func(expected ...string) {
		t.Helper()
		slices.Sort(network.recipients)
		if !slices.Equal(network.recipients, expected) {
			t.Errorf("the list went to %v, expected %v", network.recipients, expected)
		}
		network.recipients = nil
	}
	search := func() {
		for _, name := range []string{"prover-1", "prover-2", "prover-3"} {
			announcer.observeMessage(wire.Peer{Name: name, Role: wire.RoleProver}, &wire.ProcessInfoRequest{})
		}
	}
	search()
	requireRecipients()
	provers := []*wire.ProverConfig{{Name: "prover-1"}, {Name: "prover-2", Revoked: true}, {Name: "prover-3"}}
	announcer.setConfig(&wire.Config{Provers: provers[:2]})
	search()
	requireRecipients("prover-1", "prover-1")
	announcer.setConfig(&wire.Config{Provers: provers})
	requireRecipients("prover-3")
	announcer.setConfig(&wire.Config{Provers: provers, RetiredEnrollmentIds: []string{"A"}})
	requireRecipients("prover-1", "prover-3")
}

// newDaemon returns a process without a data directory, which knows only a genesis of activeVersion.
func newDaemon(t *testing.T, activeVersion uint32) *daemon {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	credentials := issueCredentials(t, "orderer")[0]
	network := transport.New(transport.Options{
		Listener: listener, GetCredentials: func() (*tls.Certificate, *x509.CertPool) { return credentials.GetCertificate(), credentials.GetRoots() },
	})
	t.Cleanup(network.Close)
	process := &config.Process{Genesis: &wire.Genesis{Config: &wire.Config{ActiveVersion: activeVersion}}}
	d := &daemon{Options: Options{Process: process, Logger: slog.New(slog.DiscardHandler)}, transport: network}
	d.loadChainConfig()
	return d
}

func TestRevocationOfASupersededLogIsForgotten(t *testing.T) {
	d := newDaemon(t, version.V5)
	d.applyChainConfig(&wire.Config{Version: 2, ActiveVersion: version.V5, RetiredEnrollmentIds: []string{"A"}})
	recovered := &wire.Config{Version: 1, ActiveVersion: version.V5}
	d.applyChainConfig(recovered)
	certificate := &x509.Certificate{Subject: pkix.Name{CommonName: "node-4", SerialNumber: "A"}}
	if d.transport.CheckRevocation(certificate) == nil {
		t.Error("a replay of the log has undone a revocation")
	}
	d.replaceChainConfig(recovered)
	if err := d.transport.CheckRevocation(certificate); err != nil {
		t.Errorf("after the recovery: %v", err)
	}
}

func TestEmptyOrderersOfThePreviousReleaseUndoNoRevocation(t *testing.T) {
	d := newDaemon(t, version.V4)
	d.applyRevocations(&wire.RevocationList{ActiveVersion: version.V4, Revocations: []*wire.CertificateRevocation{{Name: "node-1", MinNotBefore: 7}}})
	d.applyRevocations(&wire.RevocationList{ActiveVersion: version.V4})
	if count := len(d.GetKnownConfig().GetCertificateRevocations()); count != 1 {
		t.Errorf("the prover knows %d revocations, expected 1", count)
	}
}
