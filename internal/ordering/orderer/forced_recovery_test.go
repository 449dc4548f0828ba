package orderer

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func TestAccountOfAnyAssetCountsAsAnIssuedNumber(t *testing.T) {
	for name, header := range map[string]block.Header{
		"the genesis asset": {AccountCount: 1},
		"another asset":     {Assets: block.AssetChanges("").Append(2, block.AssetTotals{AccountCount: 1})},
	} {
		view := &chain.View{Shards: []chain.ShardStatus{{Epoch: 1}}}
		header.Format, header.Epoch, header.Number = block.Format5, 1, 1
		header.OutboxRoot = block.Outbox(nil).ComputeRoot()
		entry := block.Entry{Height: 1, Header: header, ChainHash: block.ExtendChainHash(view.ChainHash, 1, 0, header.Hash())}
		if err := view.ApplyEvent(chain.Event{Block: &chain.OrderedBlock{Entry: entry}}); err != nil {
			t.Fatal(err)
		}
		if count := countIssuedNumbers(view); count != 2 {
			t.Errorf("one epoch and one account of %s count as %d issued numbers, expected 2", name, count)
		}
	}
}
