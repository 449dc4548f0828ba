package leader

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// An expected failure: see journal/rejection-misses-concurrent-credit.md.
func TestRejectionCountsACreditThatIsOrderedBeforeAnEarlierDebit(t *testing.T) {
	f := newFixture(t)
	transfers := f.newTransfers(2, 2, 4)
	transfers[0].Amount = richBalance
	answers := f.submitConfirmed(transfers...)
	f.env.View.Height, f.env.Inbox = 1, []block.InboxSegment{{Height: 1, Credits: []block.Credit{{From: 3, To: 2, Amount: 1}}}}
	f.advance(BlockInterval)
	f.commitBlocks()
	f.advance(BlockInterval)
	f.requireResult(answers[:1], block.ResultOK)
	var err error
	if answers[1].Status != receipt.StatusAccepted {
		err = fmt.Errorf("the second transfer has the result %s, although its payer has the amount at every height", answers[1].Result)
	}
	knownbug.ExpectFailure(t, "insufficient_funds", err)
}
