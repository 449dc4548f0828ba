package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A restore has kept the escrow and lost its final payout. The first block of the new generation returns the escrow.
func TestKnownBugEscrowOutlastsTheDowntimeOfARestore(t *testing.T) {
	resendAfterRestore := func(downtime time.Duration) error {
		f := newFixture(t)
		requests := f.newRemoteGroup()
		f.orderEscrows(block.EscrowTimeout, requests)
		f.advance(time.Second)

		f.env.View.Config.Generations = []*wire.Generation{
			{Number: 7, ParentHeight: uint64(f.env.View.Height), AccountCounts: []uint64{testAccountCount, testAccountCount}},
		}
		f.env.LedgerTime += block.Timestamp(downtime.Microseconds())
		f.advance(time.Second)
		answers := f.submit("a", stageGroup(requests, block.StagePayout)...)
		f.confirmIfRequested()
		if result := answers[1].Result; result != block.ResultOK || answers[1].Status == 0 {
			return fmt.Errorf("the resent member has the result %s in %+v, expected ok", result, answers[1])
		}
		return nil
	}
	if err := resendAfterRestore(0); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "the resent member has the result expired", resendAfterRestore(2*block.EscrowTimeout))
}
