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

func TestLateCreationDoesNotRestoreATokenRevokedInVersion3(t *testing.T) {
	m, s := newVersion3Model(t)
	_, hash := GenerateSecret()
	ctx, request := newAdminContext(t), &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "shop", Scopes: []string{"read"}}, SecretHash: hash}
	requireNoError(t, getError(s.CreateToken(ctx, request)))
	requireNoError(t, getError(s.RevokeToken(ctx, &pollardv1.RevokeTokenRequest{Name: "shop"})))
	finishUpgrade(t, m, s)
	var acceptedErr error
	if _, err := s.CreateToken(ctx, request); err == nil {
		acceptedErr = errors.New("CreateToken restored a revoked token")
	} else {
		requireRevoked(t, err)
	}
	knownbug.ExpectFailure(t, "restored a revoked token", acceptedErr)
}
