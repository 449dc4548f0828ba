package store

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Any other store keeps the IDs that are dated ahead on its disk, and exports them after the loss.
func TestKnownBugFutureIDBlocksNoNewIDAfterASecondLoss(t *testing.T) {
	t.Parallel()
	g := newSkewedGenerator()
	f := newFixture(t, g.buildHistory(t, 40, 8), 1)
	requireNoError(t, f.openStore())
	restored := f.installStatePeer(f.exportAt(30, nil))
	restored.makeCold(restored.exportAt(40, &wire.ShardSnapshot{IsIncomplete: true}), 30)
	// The blocks end 10 s after the start.
	knownbug.ExpectFailure(t, "is lost", restored.findIDAt(g, testStartMilliseconds+30_000))
}
