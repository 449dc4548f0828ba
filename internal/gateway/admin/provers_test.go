package admin

import (
	"bytes"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestLastRunningProverIsNotRevoked(t *testing.T) {
	for name, isRefused := range map[string]bool{"prover-1": true, "prover-2": false} {
		m, s := newModel(t, 1, 3, 0, 3)
		m.view.Config.Provers = append(m.view.Config.Provers, &wire.ProverConfig{Name: "prover-2", PublicKey: bytes.Repeat([]byte{2}, 32), Stopped: true})
		if err := getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: name})); (err != nil) != isRefused {
			t.Errorf("with prover-2 stopped, the revocation of %s returns %v", name, err)
		}
	}
}

func TestStoppedProverCanBeRegisteredAgain(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	request := issueProcess("prover-2", time.Now()).RegisterProcessRequest
	requireNoError(t, getError(s.RegisterProcess(t.Context(), request)))
	m.view.Config.Provers[1].Stopped = true
	requireNoError(t, getError(s.RegisterProcess(t.Context(), request)))
	if !m.view.Config.Provers[1].GetStopped() {
		t.Error("the repeated registration marked the prover as running")
	}
}
