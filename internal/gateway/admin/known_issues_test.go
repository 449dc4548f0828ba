package admin

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// See journal/forgotten-prover-key-is-accepted.md.
func TestProverKeyStaysRevokedAfterVersion3ReturnedToTheGenesisKey(t *testing.T) {
	m, s := newModelThatReturnedToTheGenesisKey(t)
	m.view.Config.CertificateRevocations = nil // A node of an earlier release adds none.
	finishUpgrade(t, m, s)
	var acceptedErr error
	if err := replaceProverKey(t, s, 2, 0); err == nil {
		acceptedErr = errors.New("RegisterProcess accepted a revoked key")
	} else {
		requireRevoked(t, err)
	}
	knownbug.ExpectFailure(t, "accepted a revoked key", acceptedErr)
}
