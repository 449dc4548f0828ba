package reads

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// ReadOrderedRequests is ReadOrderedOperations with each operation as it was submitted. The record of an escrow's timeout lacks
// the member's fields, so that on its payer's shard replaces it.
func (r *Reader) ReadOrderedRequests(ordered *OrderedKeys, options query.Options, done func([]*block.Operation)) {
	start := r.loop.Now()
	r.ReadOrderedOperations(ordered, options, func(operations []*block.Operation) {
		// An escrow may be much older than its timeout.
		fundings := &OrderedKeys{highest: ordered.highest}
		var indexes []int
		for index, operation := range operations {
			if operation != nil && operation.IsEscrowTimeout() {
				fundings.keys, indexes = append(fundings.keys, ShardKey{operation.Key(), operation.From.Shard(r.shardCount)}), append(indexes, index)
			}
		}
		if len(indexes) == 0 {
			done(operations)
			return
		}
		options.Timeout -= r.loop.Now().Sub(start)
		r.ReadOrderedOperations(fundings, options, func(members []*block.Operation) {
			for position, member := range members {
				if member != nil {
					member = block.NewExpiredMember(member)
				}
				operations[indexes[position]] = member
			}
			done(operations)
		})
	})
}
