package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Options control one read of a shard.
type Options struct {
	Timeout time.Duration
	// Caller is the name of the reading token. Replicas share their disks between callers.
	Caller string
	// Done, once closed, ends the read as its timeout would, and withdraws it from the replicas. It may be nil.
	Done <-chan struct{}
}

// Querier runs Answer on some replica of a shard, and calls done once, on any goroutine.
type Querier interface {
	Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options Options, done func(*wire.ShardAnswer, error))
}

// ReadAccounts reads accounts of any shards at height, with one query per shard. It calls done once,
// with a result for each of ids or with the first error. view may have any height.
func ReadAccounts(querier Querier, view *chain.View, ids []block.AccountID, height block.Height, options Options, done func([]AccountResult, error)) {
	shardCount := len(view.Shards)
	read := &accountsRead{results: make([]AccountResult, len(ids)), remainingCount: len(ids), done: done}
	if len(ids) == 0 {
		done(read.results, nil)
		return
	}
	slots := make([]resultSlot, len(ids))
	for position, id := range ids {
		read.results[position].ID = id
		slots[position] = resultSlot{shard: id.Shard(shardCount), position: position}
	}
	slices.SortFunc(slots, func(a, b resultSlot) int { return cmp.Compare(a.shard, b.shard) })
	indexes := make([]uint64, len(ids))
	for index, slot := range slots {
		indexes[index] = missingIndex
		if id := ids[slot.position]; view.IsValidAccountID(id) {
			indexes[index] = id.Index(shardCount)
		}
	}
	for start, end := 0, 0; start < len(slots); start = end {
		for end < len(slots) && slots[end].shard == slots[start].shard {
			end++
		}
		shardSlots := slots[start:end]
		request := &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: &wire.AccountsQuery{Indexes: indexes[start:end]}}}
		querier.Query(shardSlots[0].shard, height, request, options, func(answer *wire.ShardAnswer, err error) {
			read.handleAnswer(shardSlots, answer, err)
		})
	}
}

// missingIndex is an account index that no shard reaches.
const missingIndex = ^uint64(0)

type resultSlot struct {
	shard    block.ShardID
	position int
}

// accountsRead collects the answers of one ReadAccounts. Each answer writes its own elements of results.
type accountsRead struct {
	results []AccountResult
	done    func([]AccountResult, error)

	mutex          sync.Mutex
	remainingCount int
	isFinished     bool
}

func (r *accountsRead) handleAnswer(slots []resultSlot, answer *wire.ShardAnswer, err error) {
	if err == nil {
		decoder := NewAccountDecoder(answer)
		for _, slot := range slots {
			r.results[slot.position] = decoder.DecodeAccount(r.results[slot.position].ID)
		}
		err = decoder.Finish()
	}
	r.mutex.Lock()
	r.remainingCount -= len(slots)
	isLast := !r.isFinished && (err != nil || r.remainingCount == 0)
	r.isFinished = r.isFinished || isLast
	r.mutex.Unlock()
	switch {
	case !isLast:
	case err != nil:
		r.done(nil, err)
	default:
		r.done(r.results, nil)
	}
}
