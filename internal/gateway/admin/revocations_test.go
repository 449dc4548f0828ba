package admin

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireRevoked(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("error is %v, expected one about a revocation", err)
	}
}

// issuedProcess is the registration of one config directory.
type issuedProcess struct {
	*pollardv1.RegisterProcessRequest
}

// issueProcess returns a directory of this release, for a name such as node-4.
func issueProcess(name string, issueTime time.Time) issuedProcess {
	role, _, _ := strings.Cut(name, "-")
	request := &pollardv1.RegisterProcessRequest{
		Role: role, Name: name, Address: "new:1", Endpoint: "https://new:2",
		EnrollmentId: pki.GenerateEnrollmentID(), CertificateNotBefore: pki.ComputeNotBefore(issueTime).Unix(),
	}
	if wire.Role(role) == wire.RoleProver {
		_, request.PublicKey = GenerateSecret()
		request.KeyNotBefore = request.GetCertificateNotBefore()
	}
	return issuedProcess{request}
}

func issueWithEarlierRelease(name string, issueTime time.Time) issuedProcess {
	process := issueProcess(name, issueTime)
	process.EnrollmentId = ""
	return process
}

func (p issuedProcess) renewCertificate(issueTime time.Time) issuedProcess {
	renewed := proto.CloneOf(p.RegisterProcessRequest)
	renewed.CertificateNotBefore = pki.ComputeNotBefore(issueTime).Unix()
	return issuedProcess{renewed}
}

func (p issuedProcess) register(t *testing.T, s *Service, replace bool) error {
	p.Replace = replace
	return getError(s.RegisterProcess(t.Context(), p.RegisterProcessRequest))
}

// checkCertificate returns the verdict of a peer that has the model's configuration.
func (p issuedProcess) checkCertificate(m *model) error {
	return transport.ConvertRevocations(chain.BuildRevocationList(m.view.Config)).CheckCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: p.GetName(), SerialNumber: p.GetEnrollmentId()},
		Issuer:  pkix.Name{CommonName: "Pollard authority A"}, NotBefore: time.Unix(p.GetCertificateNotBefore(), 0),
	})
}

func (p issuedProcess) requireRefused(t *testing.T, m *model, s *Service) {
	t.Helper()
	requireRevoked(t, p.checkCertificate(m))
	requireRevoked(t, p.register(t, s, false))
	requireRevoked(t, p.register(t, s, true))
}

func newVersion4Model(t *testing.T) (*model, *Service) {
	m, s := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion, m.view.Timestamp = version.V4, block.NewTimestamp(time.Now())
	m.changes = ChangeIndex{}
	m.changes.RecordConfig(m.view.Config)
	return m, s
}

// finishUpgrade lets running, and for the other members a certificate of an earlier release, answer the survey.
func finishUpgrade(t *testing.T, m *model, s *Service, running ...issuedProcess) {
	t.Helper()
	m.processes = map[string]discovery.Process{}
	for _, name := range discovery.ListProcesses(m.view.Config) {
		m.processes[name] = discovery.Process{Hello: &wire.Hello{MaxVersion: version.V5}}
	}
	for _, process := range running {
		m.processes[process.GetName()].Hello.EnrollmentId = process.GetEnrollmentId()
	}
	requireNoError(t, getError(s.FinishUpgrade(t.Context(), &pollardv1.FinishUpgradeRequest{})))
	m.processes = nil
}

// replaceProverKey gives prover-1 a new enrollment with a key of 32 times keyByte. The genesis has the keyByte 1.
func replaceProverKey(t *testing.T, s *Service, keyByte byte) error {
	prover := issueProcess("prover-1", time.Now())
	prover.PublicKey = bytes.Repeat([]byte{keyByte}, 32)
	return prover.register(t, s, true)
}

func revokeProver(t *testing.T, s *Service, name string) {
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: name, Force: true})))
}

func TestReplacementRevokesItsPredecessorWhateverTheClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, name := range []string{"orderer-1", "node-1", "prover-1"} {
			m, s := newModel(t, 1, 3, 0, 3)
			now := time.Now()
			original, first, second := issueWithEarlierRelease(name, now), issueProcess(name, now.Add(time.Hour)), issueProcess(name, now.Add(-time.Hour))
			// A replacement can take part before it is registered.
			requireNoError(t, original.checkCertificate(m))
			requireNoError(t, first.checkCertificate(m))
			for range 2 {
				requireNoError(t, first.register(t, s, true))
			}
			original.requireRefused(t, m, s)
			requireNoError(t, second.register(t, s, true))
			first.renewCertificate(now.Add(2*time.Hour)).requireRefused(t, m, s)
			requireNoError(t, second.renewCertificate(now).register(t, s, true))
			requireNoError(t, second.checkCertificate(m))
		}
	})
}

func TestReplacementRevokesADirectoryThatWasNeverRegistered(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	unregistered, next, other := issueProcess("node-1", time.Now()), issueProcess("node-1", time.Now()), issueProcess("node-2", time.Now())
	requireNoError(t, other.register(t, s, true))
	for expected, ids := range map[string][]string{
		"is the ID of node-2": {other.GetEnrollmentId()}, "without enrollmentId": {next.GetEnrollmentId()}, `"" is not an enrollment ID`: {""},
		"expected at most 1024": slices.Repeat([]string{unregistered.GetEnrollmentId()}, maxSupersededIDs+1),
	} {
		next.SupersededEnrollmentIds = ids
		if err := next.register(t, s, true); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	next.SupersededEnrollmentIds = []string{unregistered.GetEnrollmentId()}
	requireNoError(t, next.register(t, s, true))
	unregistered.requireRefused(t, m, s)
}

func TestRemovedNodeReturnsOnlyWithANewEnrollment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newModel(t, 1, 3, 0, 3)
		// The clocks of the issuing machine, of the serving node and of the orderers all disagree.
		m.view.Timestamp = block.NewTimestamp(time.Now().Add(-48 * time.Hour))
		removed, returning := issueProcess("node-4", time.Now().Add(24*time.Hour)), issueProcess("node-4", time.Now().Add(-72*time.Hour))
		requireNoError(t, removed.register(t, s, false))
		removeNode(t, m, s, "node-4")
		removed.requireRefused(t, m, s)
		requireRevoked(t, returning.checkCertificate(m))
		requireNoError(t, returning.register(t, s, false))
		requireNoError(t, returning.checkCertificate(m))
		removed.requireRefused(t, m, s)
	})
}

func TestCertificateWithoutAnIDIsValidOnlyForAMemberWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newVersion4Model(t)
		member, unregistered, prover := issueWithEarlierRelease("node-4", time.Now()), issueWithEarlierRelease("node-5", time.Now()), issueWithEarlierRelease("prover-2", time.Now())
		requireNoError(t, member.register(t, s, false))
		requireNoError(t, prover.register(t, s, false))
		requireNoError(t, unregistered.checkCertificate(m))
		finishUpgrade(t, m, s)
		unregistered.requireRefused(t, m, s)
		requireNoError(t, member.renewCertificate(time.Now().Add(time.Hour)).checkCertificate(m))
		requireNoError(t, member.register(t, s, false))
		requireRevoked(t, member.register(t, s, true)) // It could not revoke its predecessor.
		requireNoError(t, prover.checkCertificate(m))
		revokeProver(t, s, "prover-2")
		prover.requireRefused(t, m, s)
	})
}

func TestRevokedProverKeyOutlastsItsReplacement(t *testing.T) {
	for _, activeVersion := range []uint32{version.V4, version.V5} {
		m, s := newModel(t, 1, 3, 0, 3)
		m.view.Config.ActiveVersion = activeVersion
		revokeProver(t, s, "prover-1")
		requireNoError(t, replaceProverKey(t, s, 2))
		requireRevoked(t, replaceProverKey(t, s, 1))
		other := issueProcess("prover-2", time.Now())
		other.PublicKey = bytes.Repeat([]byte{1}, 32)
		requireRevoked(t, other.register(t, s, false))
	}
}

func TestRevocationOfAProverRetiresItsCertificate(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	prover := issueProcess("prover-2", time.Now())
	requireNoError(t, prover.register(t, s, false))
	revokeProver(t, s, "prover-2")
	prover.requireRefused(t, m, s)
}

// The configuration has no trace of a key that version 3 has revoked and then replaced with the genesis key.
func TestProverKeyStaysRevokedAfterVersion3ReturnedToTheGenesisKey(t *testing.T) {
	m, s := newVersion4Model(t)
	finishUpgrade(t, m, s)
	for _, name := range []string{"prover-1", "prover-2"} {
		requireRevoked(t, issueWithEarlierRelease(name, time.Now()).register(t, s, name == "prover-1"))
	}
}

func TestVersion4HonorsTheStoredBoundOfProverKeys(t *testing.T) {
	m, s := newVersion4Model(t)
	m.view.Config.MinProverKeyNotBefore = pki.ComputeNotBefore(time.Now()).Unix()
	requireRevoked(t, issueProcess("prover-2", time.Now().Add(-time.Hour)).register(t, s, false))
	requireNoError(t, issueProcess("prover-2", time.Now()).register(t, s, false))
}

func TestRevocationsOfVersion4OutlastTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newVersion4Model(t)
		now := time.Now()
		replaced, replacement, removed := issueProcess("node-1", now.Add(-2*time.Hour)), issueProcess("node-1", now.Add(-time.Hour)), issueProcess("node-4", now.Add(-time.Hour))
		requireNoError(t, replaced.register(t, s, true))
		requireNoError(t, replacement.register(t, s, true))
		requireNoError(t, removed.register(t, s, false))
		removeNode(t, m, s, "node-4")
		replaced.requireRefused(t, m, s)
		removed.requireRefused(t, m, s)
		if config := m.view.Config; len(config.GetRetiredEnrollmentIds()) > 0 || chain.GetEnrollmentID(config, "node-1") != "" {
			t.Fatalf("the configuration of version 4 has fields that the previous release cannot read: %v", config)
		}

		finishUpgrade(t, m, s, replacement)
		requireNoError(t, replacement.checkCertificate(m))
		for _, name := range []string{"node-1", "node-4"} {
			next := issueProcess(name, now)
			requireNoError(t, next.register(t, s, name == "node-1"))
			requireNoError(t, next.checkCertificate(m))
		}
		for _, process := range []issuedProcess{replaced, replacement, removed} {
			process.requireRefused(t, m, s)
		}
	})
}

func TestRemovalInVersion4ReadsNoClockOfItsNode(t *testing.T) {
	const day = 24 * time.Hour
	// nodeOffset is the error of the serving node's wall clock.
	for _, test := range []struct{ lag, nodeOffset time.Duration }{{0, 0}, {0, day}, {0, -day}, {30 * day, 0}, {30 * day, day}, {2 * day, -day}} {
		synctest.Test(t, func(t *testing.T) {
			m, s := newVersion4Model(t)
			trueTime := time.Now().Add(-test.nodeOffset)
			m.view.Timestamp, m.maxLag = block.NewTimestamp(trueTime.Add(-test.lag)), test.lag
			removed := issueWithEarlierRelease("node-4", trueTime.Add(-time.Second))
			requireNoError(t, removed.register(t, s, false))
			removeNode(t, m, s, "node-4")
			removed.requireRefused(t, m, s)
			requireNoError(t, issueWithEarlierRelease("node-4", trueTime).register(t, s, false))
			requireRevoked(t, removed.checkCertificate(m))
		})
	}
}

// The automatic activation of version 4 records no bound for what version 3 has revoked.
func TestRevocationsOfVersion3HoldAfterAFullStop(t *testing.T) {
	m, s := newVersion4Model(t)
	m.view.Config.FirstVersion4Height = 1
	chain.MarkRemoved(m.view.Config, "node-4", 0)
	for _, name := range []string{"node-4", "prover-2"} {
		requireRevoked(t, issueWithEarlierRelease(name, time.Now().Add(-time.Hour)).register(t, s, false))
		requireNoError(t, issueProcess(name, time.Now()).register(t, s, false))
	}
	requireNoError(t, issueWithEarlierRelease("node-5", time.Now()).register(t, s, false))
}

// finish-upgrade does not survey a revoked prover, so it never learns that ID.
func TestCertificateOfAProverThatVersion4HasRevokedEndsWithTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newVersion4Model(t)
		revoked := issueProcess("prover-2", time.Now().Add(-time.Hour))
		requireNoError(t, revoked.register(t, s, false))
		revokeProver(t, s, "prover-2")
		finishUpgrade(t, m, s)
		revoked.requireRefused(t, m, s)
		requireNoError(t, issueProcess("prover-2", time.Now()).register(t, s, true))
		revoked.requireRefused(t, m, s)
	})
}
