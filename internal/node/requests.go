package node

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// Submit routes operations of any kinds to their shards, which must exist. The caller must not modify
// them afterwards. deliver is called concurrently, possibly before Submit returns, and must not keep its
// argument. Each operation gets exactly one update with Last set, within options.Timeout.
func (n *Node) Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update)) {
	n.linking.Submit(operations, options, deliver)
}

// routeOperations is linking.Routes.Route.
func (n *Node) routeOperations(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update)) {
	now := n.loop.Now()
	n.forwardMeter.StartRequest(now, len(operations))
	interval := n.routingPacer.chooseInterval(now, len(operations), len(n.hosts), &options)
	if interval > 0 {
		deliver = n.routingPacer.trackCall(len(operations), deliver)
	}
	getShard := func(operation *block.Operation) block.ShardID { return operation.Shard(len(n.hosts)) }
	groupByShard(operations, len(n.hosts), getShard, func(shard block.ShardID, group []block.Operation, indexes []int32) {
		n.routes[shard].loop.queueSubmission(queuedSubmission{n.routes[shard].router, group, indexes, options, deliver, now})
	})
	if interval > 0 {
		n.routingPacer.requestRelease(now, interval)
	} else {
		n.routeQueuedSubmissions()
	}
}

// readAccountsIn is linking.Routes.ReadAccountsIn.
func (n *Node) readAccountsIn(shard block.ShardID, ids []block.AccountID, options query.Options, done func([]query.AccountResult)) {
	view := n.ordering.View()
	if view == nil {
		done(nil)
		return
	}
	n.Query(shard, view.Height, query.NewAccountsQuery(view, ids), options, func(answer *wire.ShardAnswer, err error) {
		var accounts []query.AccountResult
		if err == nil {
			accounts, err = query.DecodeAccounts(answer, ids)
		}
		if err != nil {
			accounts = nil
		}
		done(accounts)
	})
}

// Lookup calls done with one receipt for each lookup, in order. There must be from 1 to router.MaxBatchSize, all of one shard.
func (n *Node) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	n.linking.Lookup(lookups, options, done)
}

// lookUpIn is linking.Routes.LookUpIn.
func (n *Node) lookUpIn(shard block.ShardID, lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	target := n.routes[shard]
	target.loop.PostShort(func() { target.router.Lookup(lookups, options, done) })
}

// Query has request answered by a replica of shard that has applied height, a local one if possible.
func (n *Node) Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	target := n.routes[shard]
	target.loop.PostShort(func() { target.router.Query(height, request, options, done) })
}

// firstIndex is the list of indexes of every call with a single item.
var firstIndex = []int32{0}

// groupByShard calls visit with each shard's items in their original order, and with their indexes in
// items. It splits groups that exceed router.MaxBatchSize.
func groupByShard[T any](items []T, shardCount int, getShard func(*T) block.ShardID, visit func(block.ShardID, []T, []int32)) {
	if len(items) == 1 {
		visit(getShard(&items[0]), items, firstIndex)
		return
	}
	// This is a counting sort. After it, offsets[shard] is the end of that shard's group.
	offsets := make([]int32, shardCount+1)
	for index := range items {
		offsets[getShard(&items[index])+1]++
	}
	for shard := range shardCount {
		offsets[shard+1] += offsets[shard]
	}
	sorted, indexes := make([]T, len(items)), make([]int32, len(items))
	for index := range items {
		offset := &offsets[getShard(&items[index])]
		sorted[*offset], indexes[*offset] = items[index], int32(index)
		*offset++
	}
	var start int32
	for shard, groupEnd := range offsets[:shardCount] {
		for start < groupEnd {
			end := min(groupEnd, start+router.MaxBatchSize)
			visit(block.ShardID(shard), sorted[start:end], indexes[start:end])
			start = end
		}
	}
}
