package query

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
)

func TestIncomingIndexFollowsTheInbox(t *testing.T) {
	chain := ledgertest.NewChain(t, rand.New(rand.NewPCG(2, 2)).IntN)
	chain.AppendRandomBlocks(200)
	for _, step := range []block.Height{1, 3, 17} {
		var index IncomingIndex
		for height := block.Height(0); height <= chain.Height(); height += step {
			inbox, expected := chain.Snapshots[height].Inboxes[0], map[block.AccountID]uint64{}
			for _, segment := range inbox {
				for _, credit := range segment.Credits {
					expected[credit.To] += credit.Amount
				}
			}
			if actual := index.GetSums(inbox); !maps.Equal(actual, expected) {
				t.Fatalf("at height %d the sums are %v, expected %v", height, actual, expected)
			}
		}
	}
}
