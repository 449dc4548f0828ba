package leader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func TestStaleLeaderExecutesOnlyAfterAConfirmation(t *testing.T) {
	f := newFixture(t)
	f.env.IsViewStale = true
	answers := f.submit("", append(f.newTransfers(1, 2, 1), f.newGroup(4, 6)...)...)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.confirm()
	f.requireStatus(answers, receipt.StatusAccepted)
}

func TestLeaderRefusesAPayeeWhoseClosureWaitsForItsLoop(t *testing.T) {
	f := newFixture(t)
	f.env.NodeView = f.env.View.Clone()
	f.env.NodeView.Shards[1].Epoch = 1
	entry := block.Entry{Height: 1, Header: block.Header{Shard: 1, Epoch: 1, Number: 1, OutboxRoot: block.Outbox{}.ComputeRoot(), Closures: "\x00"}}
	entry.ChainHash = block.ExtendChainHash(block.Hash{}, entry.Height, entry.Timestamp, entry.Header.Hash())
	if err := f.env.NodeView.ApplyEvent(chain.Event{Block: &chain.OrderedBlock{Entry: entry}}); err != nil {
		t.Fatal(err)
	}
	f.requireCause(f.submit("", f.newTransfers(1, 2, 1)...), CausePayeeClosed)
}
