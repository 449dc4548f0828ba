package leader

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestOperationAfterAnActivationDoesNotJoinABlockOfTheOlderFormat(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion = version.V4 - 1
	f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 100})
	f.requireResult(f.submitDebit(80), block.ResultOK)
	f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: block.NoLimit})
	f.requireResult(f.submit("", f.newTransfers(1, 4, 2)...), block.ResultOK)

	// Only in block.Format4 does a new daily limit start from a sum of 0.
	f.env.View.Config.ActiveVersion = version.V4
	f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 100})
	f.requireDailyRemainder(100)
}

func TestOperationWaitsForAnActivationThatOnlyTheNodeViewHas(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion = version.V4 - 1
	nodeView := *f.env.View
	nodeView.Config = proto.CloneOf(nodeView.Config)
	nodeView.Config.ActiveVersion, f.env.NodeView = version.V4, &nodeView
	answers := f.submitDebit(1)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.env.View.Config.ActiveVersion = version.V4
	f.advance(2 * BlockInterval)
	f.requireResult(answers, block.ResultOK)
}
