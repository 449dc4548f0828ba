package admin

import (
	"errors"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// See journal/forgotten-prover-key-is-accepted.md.
func TestProverKeyStaysRevokedAfterVersion3ReturnedToTheGenesisKey(t *testing.T) {
	m, s := newVersion3Model(t)
	requireNoError(t, replaceProverKey(t, s, 2, 0))
	requireNoError(t, getError(s.RevokeProver(t.Context(), &pollardv1.RevokeProverRequest{Prover: "prover-1", Force: true})))
	requireNoError(t, replaceProverKey(t, s, 1, 0))
	finishUpgrade(t, m, s)
	var acceptedErr error
	if err := replaceProverKey(t, s, 2, 0); err == nil {
		acceptedErr = errors.New("RegisterProcess accepted a revoked key")
	} else {
		requireRevoked(t, err)
	}
	knownbug.ExpectFailure(t, "accepted a revoked key", acceptedErr)
}
