package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Cluster version 4 revokes by a bound on the start of validity, which a renewal passes.
func TestKnownBugRenewalUndoesNoRevocationInVersion4(t *testing.T) {
	renewReplacedCertificate := func(activeVersion uint32) error {
		m, s := newModel(t, 1, 3, 0, 3)
		m.view.Config.ActiveVersion = activeVersion
		now := time.Now()
		replaced, replacement := issueProcess("node-1", now.Add(-2*time.Hour)), issueProcess("node-1", now.Add(-time.Hour))
		requireNoError(t, replaced.register(t, s, true))
		requireNoError(t, replacement.register(t, s, true))
		requireRevoked(t, replaced.checkCertificate(m))
		if replaced.renewCertificate(now).checkCertificate(m) == nil {
			return fmt.Errorf("in cluster version %d, peers accept the renewal of a revoked certificate", activeVersion)
		}
		return nil
	}
	requireNoError(t, renewReplacedCertificate(version.V5))
	knownbug.ExpectFailure(t, "peers accept the renewal", renewReplacedCertificate(version.V4))
}
