package reads

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// ShardKey is an operation's identity with its shard, which a key without a payer does not imply.
type ShardKey struct {
	block.Key
	Shard block.ShardID
}

type (
	accountsCall   = typedCall[block.AccountID, query.AccountResult]
	lookupCall     = typedCall[receipt.Lookup, receipt.Receipt]
	operationsCall = typedCall[ShardKey, *block.Operation]
	refundsCall    = typedCall[block.Payment, *uint64]
)

func newMerger[In, Out any](r *Reader, getShard func(*In) block.ShardID, fetch func(*shardRequest[In, Out], query.Options)) merger[In, Out] {
	return merger[In, Out]{reader: r, getShard: getShard, fetch: fetch, lanes: make(map[laneKey][]*shardRequest[In, Out])}
}

func (r *Reader) createMergers() {
	r.accounts = newMerger(r, func(id *block.AccountID) block.ShardID { return id.Shard(r.shardCount) }, r.fetchAccounts)
	r.lookups = newMerger(r, func(lookup *receipt.Lookup) block.ShardID { return lookup.Key.From.Shard(r.shardCount) }, r.fetchReceipts)
	r.operations = newMerger(r, func(key *ShardKey) block.ShardID { return key.Shard }, r.fetchOperations)
	r.refunds = newMerger(r, func(payment *block.Payment) block.ShardID { return payment.Payee.Shard(r.shardCount) }, r.fetchRefunds)
}

// ReadHeight gives a height that includes everything that was ordered before the call.
func (r *Reader) ReadHeight(options query.Options, done func(block.Height, error)) {
	r.paced.addCall(r.accounts.newCall(nil, Height{IsCurrent: true}, options, func(c *accountsCall) { done(c.height, c.err) }), min(options.Timeout, MaxTimeout))
}

// ReadAccounts gives the state of each of ids at one height. It shows a closure only once that is confirmed.
func (r *Reader) ReadAccounts(ids []block.AccountID, height Height, options query.Options, done func([]query.AccountResult, block.Height, error)) {
	r.paced.addCall(r.accounts.newCall(ids, height, options, func(c *accountsCall) {
		var closed []block.AccountID
		for index := range c.outputs {
			if c.outputs[index].Closed {
				closed = append(closed, c.inputs[index])
			}
		}
		if c.err != nil || len(closed) == 0 {
			done(c.outputs, c.height, c.err)
			return
		}
		r.confirmClosures(closed, r.getRemainder(&c.callHeader), func(err error) { done(c.outputs, c.height, err) })
	}), min(options.Timeout, MaxTimeout))
}

// getRemainder returns the options of a further step of a call.
func (r *Reader) getRemainder(header *callHeader) query.Options {
	options := header.options
	options.Timeout = header.deadline.Sub(r.loop.Now()) + max(options.Timeout-MaxTimeout, 0)
	return options
}

func (r *Reader) fetchAccounts(request *shardRequest[block.AccountID, query.AccountResult], options query.Options) {
	ids := make([]block.AccountID, len(request.slots))
	for position := range ids {
		ids[position] = *request.getInput(position)
	}
	queryShard(request, query.NewAccountsQuery(r.chain.View(), ids), options, func(answer *wire.ShardAnswer) ([]query.AccountResult, error) {
		return query.DecodeAccounts(answer, ids)
	})
}

// queryShard answers request with the outputs that decode finds in the answer to shardQuery.
func queryShard[In, Out any](request *shardRequest[In, Out], shardQuery *wire.ShardQuery, options query.Options, decode func(*wire.ShardAnswer) ([]Out, error)) {
	r := request.merger.reader
	r.shards.Query(request.shard, request.height, shardQuery, options, func(answer *wire.ShardAnswer, err error) {
		r.loop.Post(func() {
			var outputs []Out
			if err == nil {
				outputs, err = decode(answer)
			}
			if err == nil && len(outputs) != len(request.slots) {
				err = fmt.Errorf("shard %d answered with %d elements, expected %d", request.shard, len(outputs), len(request.slots))
			}
			request.deliverAll(outputs, err)
		})
	})
}

// LookUpReceipts gives the receipt of each of lookups. It is unknown if no replica answers in time, or if it shows a closure
// that is not confirmed in time.
func (r *Reader) LookUpReceipts(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	r.paced.addCall(r.lookups.newCall(lookups, Height{IsExact: true}, options, func(c *lookupCall) {
		var failures ClosureFailures
		for index := range c.outputs {
			failures.AddReceipt(c.inputs[index].Key.From, &c.outputs[index])
		}
		if len(failures.answers) == 0 {
			r.finishLookup(c, done)
			return
		}
		remainder := r.getRemainder(&c.callHeader)
		remainder.Timeout = min(remainder.Timeout, MaxTimeout)
		r.hideClosureFailures(&failures, remainder, func() { r.finishLookup(c, done) })
	}), min(options.Timeout, MaxTimeout))
}

// finishLookup calls done once the outputs have no final receipt of an unconfirmed closure.
func (r *Reader) finishLookup(c *lookupCall, done func([]receipt.Receipt)) {
	if candidates := r.listClosureCandidates(func(index int) block.Key { return c.inputs[index].Key }, c.outputs); candidates == nil {
		done(c.outputs)
	} else {
		r.hideUnconfirmedClosures(candidates, r.getRemainder(&c.callHeader), func() { done(c.outputs) })
	}
}

func (r *Reader) fetchReceipts(request *shardRequest[receipt.Lookup, receipt.Receipt], options query.Options) {
	lookups := make([]receipt.Lookup, len(request.slots))
	for position := range lookups {
		lookups[position] = *request.getInput(position)
	}
	if !request.isShared() {
		options.Extension = max(request.slots[0].call.options.Timeout-MaxTimeout, 0)
	} else {
		// One call's key may need the leader or the history location, for which the other calls must not wait.
		options.OnProgress = func(updates []receipt.Update) {
			r.loop.Post(func() {
				for index := range updates {
					request.deliver(updates[index].Index, &updates[index].Receipt, nil)
				}
			})
		}
	}
	r.shards.Lookup(lookups, options, func(receipts []receipt.Receipt) {
		r.loop.Post(func() { request.deliverAll(receipts, nil) })
	})
}

// ReadOperations gives the operation with each of keys that is ordered at height, or else nil. With an error, the result
// still has the operations of the shards that answered.
func (r *Reader) ReadOperations(keys []ShardKey, height block.Height, options query.Options, done func([]*block.Operation, error)) {
	queued := r.operations.newCall(keys, Height{Minimum: height, IsExact: true}, options, func(c *operationsCall) { done(c.outputs, c.err) })
	// Any block may have one of the operations.
	queued.isExclusive = queued.isExclusive || r.isCold(1)
	r.paced.addCall(queued, min(options.Timeout, MaxTimeout))
}

// OrderedKeys lists operations whose receipts are ordered. Its zero value is empty.
type OrderedKeys struct {
	keys []ShardKey
	// lowest and highest bound the operations' heights.
	lowest, highest block.Height
}

// AddKey adds the operation with key, whose ordered receipt is answer.
func (o *OrderedKeys) AddKey(key block.Key, answer *receipt.Receipt) {
	if len(o.keys) == 0 {
		o.lowest = answer.Height
	}
	o.keys, o.lowest, o.highest = append(o.keys, ShardKey{key, answer.Shard}), min(o.lowest, answer.Height), max(o.highest, answer.Height)
}

// ReadOrderedOperations gives each of the operations, or nil if its shard does not answer. It is meant for the callback of a
// lookup, and does not wait for further calls.
func (r *Reader) ReadOrderedOperations(ordered *OrderedKeys, options query.Options, done func([]*block.Operation)) {
	queued := r.operations.newCall(ordered.keys, Height{Minimum: ordered.highest}, options, func(c *operationsCall) { done(c.outputs) })
	queued.isExclusive = queued.isExclusive || r.isCold(ordered.lowest)
	r.immediate.addCall(queued, min(options.Timeout, MaxTimeout))
}

// isCold reports whether the replicas may have left the block at height to the history location.
func (r *Reader) isCold(height block.Height) bool {
	return uint64(height) <= r.chain.View().Config.GetHistory().GetColdHeight()
}

func (r *Reader) fetchOperations(request *shardRequest[ShardKey, *block.Operation], options query.Options) {
	keys := make([]*wire.OperationQuery, len(request.slots))
	for position := range keys {
		keys[position] = query.EncodeKey(request.getInput(position).Key)
	}
	shardQuery := &wire.ShardQuery{Query: &wire.ShardQuery_Operations{Operations: &wire.OperationsQuery{Keys: keys}}}
	queryShard(request, shardQuery, options, func(answer *wire.ShardAnswer) ([]*block.Operation, error) {
		operations := make([]*block.Operation, len(answer.GetOperations()))
		for position, encoded := range answer.GetOperations() {
			if len(encoded) == 0 {
				continue
			}
			reader := codec.NewReader(encoded)
			operations[position] = new(block.Operation)
			operations[position].Decode(reader)
			if err := reader.Finish(); err != nil {
				return nil, fmt.Errorf("decode an operation of shard %d: %w", request.shard, err)
			}
		}
		return operations, nil
	})
}

// ReadRefunds gives, for each of payments, a sum that includes every refund that was final before the call, or nil if the
// payee's shard or the ordering majority does not answer. The height includes those refunds. ordered has the payments' operations.
func (r *Reader) ReadRefunds(payments []block.Payment, ordered *OrderedKeys, options query.Options, done func([]*uint64, block.Height)) {
	queued := r.refunds.newCall(payments, Height{IsCurrent: true}, options, func(c *refundsCall) { done(c.outputs, c.height) })
	queued.isExclusive = queued.isExclusive || r.isCold(ordered.lowest)
	r.paced.addCall(queued, min(options.Timeout, MaxTimeout))
}

func (r *Reader) fetchRefunds(request *shardRequest[block.Payment, *uint64], options query.Options) {
	refunds := &wire.RefundsQuery{Keys: make([]*wire.OperationQuery, len(request.slots)), Payees: make([]uint64, len(request.slots))}
	for position := range request.slots {
		payment := request.getInput(position)
		refunds.Keys[position], refunds.Payees[position] = query.EncodeKey(payment.Key), uint64(payment.Payee)
	}
	queryShard(request, &wire.ShardQuery{Query: &wire.ShardQuery_Refunds{Refunds: refunds}}, options, func(answer *wire.ShardAnswer) ([]*uint64, error) {
		amounts := make([]*uint64, len(answer.GetRefundedAmounts()))
		for position := range amounts {
			amounts[position] = &answer.RefundedAmounts[position]
		}
		return amounts, nil
	})
}
