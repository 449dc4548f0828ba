package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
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

// See journal/revocation-bound-lags-after-restore.md.
func TestKnownBugNodeClockThatIsBehindDuringALagLowersTheRevocationBound(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	trueTime := time.Now().Add(24 * time.Hour)
	m.maxLag = 48 * time.Hour
	m.view.Config.ActiveVersion, m.view.Timestamp = version.V4, block.NewTimestamp(trueTime.Add(-m.maxLag))
	s.revokeAllCertificates(m.view.Config, "node-4")
	var boundErr error
	if getRevocationBound(m.view.Config, "node-4") <= pki.ComputeNotBefore(trueTime.Add(-time.Hour)).Unix() {
		boundErr = errors.New("the bound omits a certificate that was issued an hour before the removal")
	}
	knownbug.ExpectFailure(t, "omits a certificate", boundErr)
}
