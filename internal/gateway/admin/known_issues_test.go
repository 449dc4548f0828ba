package admin

import (
	"bytes"
	"errors"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestProverKeyThatVersion3HasForgottenStaysRevoked(t *testing.T) {
	m, s := newVersion3Model(t)
	revokedKey := m.view.Config.GetProvers()[0].GetPublicKey()
	register := func(key []byte) error {
		return getError(s.RegisterProcess(t.Context(), &pollardv1.RegisterProcessRequest{
			Role: "prover", Name: "prover-1", Address: "new:1", Replace: true, PublicKey: key,
		}))
	}
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
	requireNoError(t, register(bytes.Repeat([]byte{2}, 32)))
	finishUpgrade(t, m, s)
	var acceptedErr error
	if err := register(revokedKey); err == nil {
		acceptedErr = errors.New("RegisterProcess accepted a revoked key")
	} else {
		requireRevoked(t, err)
	}
	knownbug.ExpectFailure(t, "accepted a revoked key", acceptedErr)
}
