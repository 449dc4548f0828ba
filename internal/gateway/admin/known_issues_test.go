package admin

import (
	"bytes"
	"errors"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestRegistrationUndoesNoRevocationOfVersion3(t *testing.T) {
	// Each function revokes a credential, and returns a request to register it again.
	for name, revokeCredential := range map[string]func(*testing.T, *model, *Service) *pollardv1.RegisterProcessRequest{
		"removed node": func(t *testing.T, m *model, s *Service) *pollardv1.RegisterProcessRequest {
			for step := 0; !isRemoved(m.view.Config, "node-4"); step++ {
				if step == 10_000 {
					t.Fatalf("node-4 is not removed after %d calls of RemoveNode", step)
				}
				requireNoError(t, getError(s.RemoveNode(t.Context(), &pollardv1.RemoveNodeRequest{Node: "node-4"})))
			}
			return &pollardv1.RegisterProcessRequest{
				Role: "node", Name: "node-4", Address: "old:1", Endpoint: "https://old:2",
				CertificateNotBefore: pki.ComputeNotBefore(time.Now().Add(-time.Hour)).Unix(),
			}
		},
		"replaced prover": func(t *testing.T, m *model, s *Service) *pollardv1.RegisterProcessRequest {
			revokedKey := m.view.Config.GetProvers()[0].GetPublicKey()
			requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
			requireNoError(t, getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
				Role: "prover", Name: "prover-1", Address: "new:1", Replace: true, PublicKey: bytes.Repeat([]byte{2}, 32),
			})))
			return &pollardv1.RegisterProcessRequest{Role: "prover", Name: "prover-1", Address: "old:1", Replace: true, PublicKey: revokedKey}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, s := newModel(t, 1, 3, 0, 3)
			m.view.Config.Nodes = append(m.view.Config.Nodes, newModelNode(3, 0))
			m.view.Config.ActiveVersion, m.view.Timestamp = version.V4-1, block.NewTimestamp(time.Now())
			request := revokeCredential(t, m, s)
			m.view.Config.ActiveVersion = version.V4
			var acceptedErr error
			if _, err := s.RegisterProcess(t.Context(), request); err == nil {
				acceptedErr = errors.New("RegisterProcess accepted a revoked credential")
			} else {
				requireRevoked(t, err)
			}
			knownbug.ExpectFailure(t, "accepted a revoked credential", acceptedErr)
		})
	}
}
