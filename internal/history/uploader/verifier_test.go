package uploader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestRepairMakesAReadBackDueOnAnIdleLedger(t *testing.T) {
	history := &wire.HistoryConfig{VerifiedManifest: 5, VerifiedHeight: 9}
	for relistedNumber, expected := range map[uint64]bool{0: false, 5: false, 6: true} {
		head := &location.Head{Manifest: location.Manifest{Number: 7, Height: 9, RelistedManifest: relistedNumber}}
		current := createSession(history, head)
		current.verifier.baseNumber = history.GetVerifiedManifest()
		if actual := current.verifier.isDue(head, history); actual != expected {
			t.Errorf("after a repair in manifest %d, isDue returned %t, expected %t", relistedNumber, actual, expected)
		}
	}
}
