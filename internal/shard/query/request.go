package query

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Options control one read of a shard.
type Options struct {
	Timeout time.Duration
	// Extension is how much longer than Timeout a lookup may take, while replicas keep answering further keys.
	Extension time.Duration
	// WorkTime is how long a healthy replica may take for a large answer. No other one is asked during that time.
	WorkTime time.Duration
	// Caller is the name of the reading token. Replicas share their disks between callers.
	Caller string
	// Context, once it has an error, ends the read as its timeout would, and withdraws it from the replicas. It may be nil.
	// It is polled and must not block.
	Context interface{ Err() error }
	// OnProgress, if not nil, gets the receipts of a lookup that are known while others are not. It may keep them.
	OnProgress func([]receipt.Update)
}

// missingIndex is an account index that no shard reaches.
const missingIndex = ^uint64(0)

// NewAccountsQuery returns the query of ids, which are of one shard. view must have reached the height of the read, since a
// forced recovery changes the IDs of later accounts.
func NewAccountsQuery(view *chain.View, ids []block.AccountID) *wire.ShardQuery {
	indexes := make([]uint64, len(ids))
	for position, id := range ids {
		indexes[position] = missingIndex
		if view.IsValidAccountID(id) {
			indexes[position] = id.Index(len(view.Shards))
		}
	}
	return &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: &wire.AccountsQuery{Indexes: indexes}}}
}

// DecodeAccounts returns the accounts in the answer to the NewAccountsQuery of ids.
func DecodeAccounts(answer *wire.ShardAnswer, ids []block.AccountID) ([]AccountResult, error) {
	decoder, results := NewAccountDecoder(answer), make([]AccountResult, len(ids))
	for position, id := range ids {
		results[position] = decoder.DecodeAccount(id)
	}
	return results, decoder.Finish()
}
