package ledger

import "github.com/pollard-pay/pollard/internal/block"

// prefetchBatchSize is the number of addresses that are computed before any of them is loaded.
const prefetchBatchSize = 256

// PrefetchAccounts loads the accounts of body's plain transfers and credits into the processor's cache.
// Its cache misses overlap, whereas ApplyBody would wait for each in turn.
func (s *State) PrefetchAccounts(body *block.Body) {
	addresses := make([]*byte, 0, prefetchBatchSize)
	addAccount := func(id block.AccountID) {
		if index := id.Index(s.shardCount); index < s.accountCount && block.NewAccountID(s.shard, index, s.shardCount) == id {
			if addresses = append(addresses, &s.accounts.records[index*accountBytes]); len(addresses) == prefetchBatchSize {
				sumBytes(addresses)
				addresses = addresses[:0]
			}
		}
	}
	for index := range body.Operations {
		addAccount(body.Operations[index].From)
		addAccount(body.Operations[index].To)
	}
	for _, segment := range body.Segments {
		for index := range segment.Credits {
			addAccount(segment.Credits[index].To)
		}
	}
	sumBytes(addresses)
}

// sumBytes is not inlined, so the compiler cannot remove its loads.
//
//go:noinline
func sumBytes(addresses []*byte) (sum byte) {
	for _, address := range addresses {
		sum += *address
	}
	return sum
}
