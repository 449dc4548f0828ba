package query

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

func TestOnlyStatementsThatReachColdBlocksNeedTheLocation(t *testing.T) {
	const shard = 1
	f := newFixture(t, 400)
	coldEntry, _, err := f.stores[shard].WithContext(t.Context()).ReadBlock(f.stores[shard].GetColdNumber())
	requireNoError(t, err)
	coldHeight := coldEntry.Height
	filledCount := 0
	for index := range uint64(8) {
		account := uint64(block.NewAccountID(shard, index, shardCount))
		requireAnswer := func(statement *wire.StatementQuery, expectedErr error) *wire.StatementPage {
			request := &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}}
			expected := f.getAnswer(shard, f.viewHeight, request)
			f.location.IsDown.Store(true)
			defer f.location.IsDown.Store(false)
			if actual, err := Answer(f.getView(shard), f.viewHeight, request); !errors.Is(err, expectedErr) || err == nil && !proto.Equal(actual, expected) {
				t.Fatalf("during an outage, %v has the answer %v and error %v, expected %v or error %v", statement, actual, err, expected, expectedErr)
			}
			return expected.GetStatement()
		}
		requireAnswer(&wire.StatementQuery{Account: account, Limit: MaxStatementEntries, Descending: true}, store.ErrUnavailable)
		requireAnswer(&wire.StatementQuery{Account: account, Limit: 100, MinHeight: uint64(coldHeight) + 1, Reference: "absent"}, nil)
		recent := requireAnswer(&wire.StatementQuery{Account: account, Limit: MaxStatementEntries, MinHeight: uint64(coldHeight) + 1}, nil).GetEntries()
		if len(recent) > 4 {
			requireAnswer(&wire.StatementQuery{Account: account, Limit: 1, Descending: true}, nil)
			filledCount++
		}
	}
	if filledCount == 0 {
		t.Fatal("no account has enough recent entries")
	}
}
