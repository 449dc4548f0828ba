package admin

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireRevoked(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("error is %v, expected one about a revocation", err)
	}
}

func TestRegistrationRestoresNoRevokedCertificate(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	now := time.Now()
	m.view.Config.ActiveVersion, m.view.Timestamp = version.V4, block.NewTimestamp(now)
	register := func(issueOffset time.Duration, replace bool) error {
		return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
			Role: "node", Name: "node-4", Address: "new:1", Endpoint: "https://new:2", Replace: replace,
			CertificateNotBefore: pki.ComputeNotBefore(now.Add(issueOffset)).Unix(),
		}))
	}
	requireNoError(t, register(-2*time.Hour, false))
	for range 2 {
		requireNoError(t, register(-time.Hour, true))
	}
	requireRevoked(t, register(-2*time.Hour, true))
	for step := 0; step < 1000 && !isRemoved(m.view.Config, "node-4"); step++ {
		requireNoError(t, getError(s.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: "node-4"})))
	}
	requireRevoked(t, register(-time.Hour, false))
	requireNoError(t, register(0, false))
}

func TestRevokedProverKeyOutlastsItsReplacement(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion = version.V4
	register := func(name string, keyByte byte) error {
		return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
			Role: "prover", Name: name, Address: "new:1", Replace: name == "prover-1", PublicKey: bytes.Repeat([]byte{keyByte}, 32),
		}))
	}
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
	requireNoError(t, register("prover-1", 2))
	requireRevoked(t, register("prover-2", 1))
	requireRevoked(t, register("prover-1", 1))
}

func newVersion3Model(t *testing.T) (*model, *Service) {
	m, s := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion, m.view.Timestamp = version.V4-1, block.NewTimestamp(time.Now())
	s.GenesisProvers = m.view.Config.GetProvers()
	return m, s
}

func finishUpgrade(t *testing.T, m *model, s *Service) {
	t.Helper()
	finishUpgradeWithClockOffsets(t, m, s, nil)
}

func finishUpgradeWithClockOffsets(t *testing.T, m *model, s *Service, offsets map[string]time.Duration) {
	t.Helper()
	m.processes = map[string]discovery.Process{}
	for _, name := range discovery.ListProcesses(m.view.Config) {
		m.processes[name] = discovery.Process{Hello: &wire.Hello{MaxVersion: version.V4}, ClockOffset: offsets[name]}
	}
	requireNoError(t, getError(s.FinishUpgrade(t.Context(), &pollardv1.FinishUpgradeRequest{})))
}

func TestRegistrationUndoesNoRemovalOfVersion3(t *testing.T) {
	m, s := newVersion3Model(t)
	m.view.Config.Nodes = append(m.view.Config.Nodes, newModelNode(3, 0))
	for step := 0; !isRemoved(m.view.Config, "node-4"); step++ {
		if step == 10_000 {
			t.Fatalf("node-4 is not removed after %d calls of RemoveNode", step)
		}
		requireNoError(t, getError(s.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: "node-4"})))
	}
	finishUpgrade(t, m, s)
	register := func(issueOffset time.Duration) error {
		return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
			Role: "node", Name: "node-4", Address: "old:1", Endpoint: "https://old:2",
			CertificateNotBefore: pki.ComputeNotBefore(time.Now().Add(issueOffset)).Unix(),
		}))
	}
	requireRevoked(t, register(-time.Hour))
	requireNoError(t, register(0))
}

func TestOldConfigDirectoryUndoesNoProverReplacementOfVersion3(t *testing.T) {
	m, s := newVersion3Model(t)
	revokedKey := m.view.Config.GetProvers()[0].GetPublicKey()
	register := func(key []byte, issueOffset time.Duration) error {
		return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
			Role: "prover", Name: "prover-1", Address: "new:1", Replace: true, PublicKey: key,
			CertificateNotBefore: pki.ComputeNotBefore(time.Now().Add(issueOffset)).Unix(),
		}))
	}
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
	requireNoError(t, register(bytes.Repeat([]byte{2}, 32), 0))
	finishUpgrade(t, m, s)
	requireRevoked(t, register(revokedKey, -time.Hour))
}

// replaceProverKey gives prover-1 a key of 32 times keyByte, with no certificate. The genesis has the keyByte 1.
func replaceProverKey(t *testing.T, s *Service, keyByte byte, keyNotBefore int64) error {
	return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
		Role: "prover", Name: "prover-1", Address: "new:1", Replace: true, PublicKey: bytes.Repeat([]byte{keyByte}, 32), KeyNotBefore: keyNotBefore,
	}))
}

func TestProverKeyThatVersion3HasForgottenStaysRevoked(t *testing.T) {
	m, s := newVersion3Model(t)
	earlierNotBefore := pki.ComputeNotBefore(m.LedgerTime().Time().Add(-time.Hour)).Unix()
	for _, keyByte := range []byte{2, 3} {
		requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
		requireNoError(t, replaceProverKey(t, s, keyByte, earlierNotBefore))
	}
	finishUpgrade(t, m, s)
	requireRevoked(t, replaceProverKey(t, s, 1, 0))
	requireRevoked(t, replaceProverKey(t, s, 2, earlierNotBefore))
	requireNoError(t, replaceProverKey(t, s, 3, 0))
	requireNoError(t, replaceProverKey(t, s, 4, pki.ComputeNotBefore(m.LedgerTime().Time()).Unix()))
}

// newModelThatReturnedToTheGenesisKey has revoked and replaced key 2 in cluster version 3.
func newModelThatReturnedToTheGenesisKey(t *testing.T) (*model, *Service) {
	m, s := newVersion3Model(t)
	requireNoError(t, replaceProverKey(t, s, 2, 0))
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
	requireNoError(t, replaceProverKey(t, s, 1, 0))
	return m, s
}

func TestProverKeyStaysRevokedAfterThisReleaseReturnedToTheGenesisKey(t *testing.T) {
	m, s := newModelThatReturnedToTheGenesisKey(t)
	finishUpgrade(t, m, s)
	requireRevoked(t, replaceProverKey(t, s, 2, 0))
}

func TestClusterWithItsGenesisProversAcceptsAKeyOfAnEarlierRelease(t *testing.T) {
	m, s := newVersion3Model(t)
	for _, keyByte := range []byte{2, 3} {
		finishUpgrade(t, m, s)
		requireNoError(t, replaceProverKey(t, s, keyByte, 0))
	}
}

func TestRevocationBoundFollowsTheTrueTime(t *testing.T) {
	const day = 24 * time.Hour
	// nodeOffset is the error of the serving node's wall clock, and firstOrdererOffset that of one orderer's.
	for name, test := range map[string]struct{ lag, nodeOffset, firstOrdererOffset time.Duration }{
		"ledger time lags":                 {lag: 30 * day},
		"node is ahead":                    {nodeOffset: day},
		"node is behind":                   {nodeOffset: -day},
		"node is ahead during a lag":       {lag: 30 * day, nodeOffset: day},
		"its host's orderer is also ahead": {nodeOffset: day, firstOrdererOffset: day},
		"orderer is behind during a lag":   {lag: 30 * day, firstOrdererOffset: -day},
	} {
		for _, activeVersion := range []uint32{version.V4 - 1, version.V4} {
			t.Run(fmt.Sprintf("%s in version %d", name, activeVersion), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, s := newVersion3Model(t)
					trueTime := time.Now().Add(-test.nodeOffset)
					config := m.view.Config
					config.ActiveVersion, m.view.Timestamp = activeVersion, block.NewTimestamp(trueTime.Add(-test.lag))
					config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: "orderer-2"}, &wire.OrdererConfig{Name: "orderer-3"})
					if activeVersion == version.V4 {
						m.maxLag = test.lag
					}
					s.revokeAllCertificates(config, "node-4")
					bounds := []int64{getRevocationBound(config, "node-4")}
					if activeVersion < version.V4 {
						s.GenesisProvers = nil
						finishUpgradeWithClockOffsets(t, m, s, map[string]time.Duration{
							"orderer-1": test.firstOrdererOffset - test.nodeOffset, "orderer-2": -test.nodeOffset, "orderer-3": -test.nodeOffset,
						})
						bounds = []int64{getRevocationBound(m.view.Config, "node-4"), m.view.Config.GetMinProverKeyNotBefore()}
					}
					expected := pki.ComputeNotBefore(trueTime).Unix()
					for _, bound := range bounds {
						if bound > expected || bound < expected-int64(clockTolerance.Seconds()) {
							t.Errorf("the bound is %d, expected %d or up to %v less", bound, expected, clockTolerance)
						}
					}
				})
			})
		}
	}
}
