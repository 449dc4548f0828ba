package leader

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestOperationAfterAnActivationDoesNotJoinABlockOfTheOlderFormat(t *testing.T) {
	f := newVersion4Fixture(t)
	f.requireResult(f.submit("", f.newTransfers(1, 4, 2)...), block.ResultOK)
	// Only block.Format5 can record an unknown payee.
	f.env.View.Config.ActiveVersion = version.V5
	f.requireResult(f.submitConfirmed(f.newTransfers(1, 4, unknownAccount)...), block.ResultUnknownPayee)
	f.advance(BlockInterval)
	if len(f.sealed) != 2 || f.sealed[0].Header.Format != block.Format4 || f.sealed[1].Header.Format != block.Format5 {
		t.Errorf("the blocks are %+v, expected one of each format", f.sealed)
	}
}

func TestOperationWaitsForAnActivationThatOnlyTheNodeViewHas(t *testing.T) {
	f := newVersion4Fixture(t)
	nodeView := *f.env.View
	nodeView.Config = proto.CloneOf(nodeView.Config)
	nodeView.Config.ActiveVersion, f.env.NodeView = version.V5, &nodeView
	answers := f.submitDebit(1)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.env.View.Config.ActiveVersion = version.V5
	f.advance(2 * BlockInterval)
	f.requireResult(answers, block.ResultOK)
}
