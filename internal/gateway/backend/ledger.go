package backend

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

const (
	// MaxReadTimeout covers a failover of either kind.
	MaxReadTimeout = reads.MaxTimeout
	// exportQueryTimeout allows for a scan of billions of later transfers, at 2 s per 100 million.
	exportQueryTimeout = 2 * time.Minute
)

// ErrNoMajority is the error of a node that is cut off from the orderers.
var ErrNoMajority = connect.NewError(connect.CodeUnavailable, "this node cannot reach an ordering majority")

// ErrStarting is the error of a node that has no view of the chain.
var ErrStarting = connect.NewError(connect.CodeUnavailable, "this node has not reached the orderers since it started")

// ImportedReferences finds the accounts of an imported genesis.
type ImportedReferences = reference.ImportTable

// Ledger is the handlers' access to the node and the chain.
type Ledger struct {
	Node  Node
	Chain Chain
	Peers Peers
	// Reader serves the point reads. The methods below are its blocking forms.
	Reader *reads.Reader
	// Imported is nil unless the node has the references of an imported genesis.
	Imported   ImportedReferences
	ShardCount int
	// GetFenceState, if not nil, reports whether the node has yet to read its history location, and whether that fences the cluster.
	GetFenceState func() (isUnchecked, hasCause bool)
	// GetSuspensionCause, if not nil, returns what in that location keeps the node from proposing blocks, or nil.
	GetSuspensionCause func() error
	// ReadColdBlock is location.Reader.ReadBlock. It is needed only if the chain has lost ranges.
	ReadColdBlock func(context.Context, block.Height) (block.Entry, []byte, error)
}

// NewLedger returns the ledger that node serves.
func NewLedger(node Node, chain Chain) *Ledger {
	shardCount := int(node.Genesis().GetShardCount())
	return &Ledger{Node: node, Chain: chain, ShardCount: shardCount, Reader: reads.New(node.NewLoop("reads"), node, chain, shardCount)}
}

// GetConfig returns the configuration of the node's view, or without a view the one that it has saved.
func (l *Ledger) GetConfig() *wire.Config {
	if view := l.Chain.View(); view != nil {
		return view.Config
	}
	return l.Peers.GetKnownConfig()
}

// ReadCurrentHeight returns a height that includes everything that was ordered before the call.
func (l *Ledger) ReadCurrentHeight(ctx context.Context) (block.Height, error) {
	height, err := rpc.Await(ctx, l.Chain.ReadIndex)
	if err != nil {
		return 0, err
	}
	// A replica answers most cheaply at its newest height.
	return max(height, l.Chain.View().Height), nil
}

// ReachHeight returns the node's newest height, which is at least minimum. It needs an ordering majority
// only if the node has not yet seen minimum. field names minimum in an error.
func (l *Ledger) ReachHeight(ctx context.Context, field string, minimum uint64) (block.Height, error) {
	if height := l.Chain.View().Height; uint64(height) >= minimum {
		return height, nil
	}
	height, err := l.ReadCurrentHeight(ctx)
	if err != nil {
		return 0, err
	}
	return height, CheckReached(field, minimum, height)
}

// CheckReached returns an error if requested, the value of field, is above the current height.
func CheckReached(field string, requested uint64, current block.Height) error {
	if requested > uint64(current) {
		return connect.Errorf(connect.CodeOutOfRange, "%s %d is in the future: the chain is at height %d", field, requested, current)
	}
	return nil
}

// ResolveHeight returns the height of a read: the requested one, or else a linearizable one.
func (l *Ledger) ResolveHeight(ctx context.Context, requested *uint64) (block.Height, error) {
	if requested == nil {
		return l.ReadCurrentHeight(ctx)
	}
	_, err := l.ReachHeight(ctx, "height", *requested)
	return block.Height(*requested), err
}

// QueryShard has request answered by a replica of shard that has applied height.
func (l *Ledger) QueryShard(ctx context.Context, shard block.ShardID, height block.Height, request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	timeout := MaxReadTimeout
	if request.GetAccountRange() != nil || request.GetTotals() != nil {
		timeout = exportQueryTimeout
	}
	release, err := admission.AcquireQuerySlot(ctx, shard)
	if err != nil {
		return nil, err
	}
	return rpc.Await(ctx, func(done func(*wire.ShardAnswer, error)) {
		l.Node.Query(shard, height, request, NewReadOptions(ctx, timeout), func(answer *wire.ShardAnswer, err error) {
			release()
			done(answer, err)
		})
	})
}

// ReadAccounts returns the state of each of ids at height.
func (l *Ledger) ReadAccounts(ctx context.Context, ids []block.AccountID, height block.Height) ([]query.AccountResult, error) {
	return rpc.Await(ctx, func(done func([]query.AccountResult, error)) {
		l.Reader.ReadAccounts(ids, reads.Height{Minimum: height, IsExact: true}, NewReadOptions(ctx, reads.MaxTimeoutWithClosures),
			func(results []query.AccountResult, _ block.Height, err error) { done(results, err) })
	})
}

// LookUpReceipts returns the receipt of each of lookups. Those that no replica answers within timeout are unknown.
func (l *Ledger) LookUpReceipts(ctx context.Context, lookups []receipt.Lookup, timeout time.Duration) ([]receipt.Receipt, error) {
	return rpc.AwaitValue(ctx, func(done func([]receipt.Receipt)) {
		l.Reader.LookUpReceipts(lookups, NewReadOptions(ctx, timeout), done)
	})
}

// ShardKey is an operation's identity with its shard.
type ShardKey = reads.ShardKey

// ReadOperations returns the operation with each of keys that is ordered at height, or else nil. With an error, the
// result may still have the operations of the shards that answered.
func (l *Ledger) ReadOperations(ctx context.Context, height block.Height, keys []ShardKey) ([]*block.Operation, error) {
	var readErr error
	operations, err := rpc.AwaitValue(ctx, func(done func([]*block.Operation)) {
		l.Reader.ReadOperations(keys, height, NewReadOptions(ctx, MaxReadTimeout),
			func(operations []*block.Operation, err error) {
				readErr = err
				done(operations)
			})
	})
	if err != nil {
		return make([]*block.Operation, len(keys)), err
	}
	return operations, rpc.WrapUnavailable(readErr)
}

// WaitForLeaders reports whether the closures up to height, which must be ordered, are confirmed before the deadline of ctx.
func (l *Ledger) WaitForLeaders(ctx context.Context, height block.Height) bool {
	isConfirmed, err := rpc.AwaitValue(ctx, func(done func(bool)) {
		l.Reader.WaitForLeaders(height, NewReadOptions(ctx, reads.MaxTimeoutWithClosures), done)
	})
	return err == nil && isConfirmed
}

// ConfirmClosures returns an error unless those of accounts that the node's view shows as closed are confirmed in time.
func (l *Ledger) ConfirmClosures(ctx context.Context, accounts ...block.AccountID) error {
	if len(accounts) == 0 {
		return nil
	}
	_, err := rpc.Await(ctx, func(done func(struct{}, error)) {
		l.Reader.ConfirmClosures(accounts, NewReadOptions(ctx, reads.MaxTimeoutWithClosures), func(err error) { done(struct{}{}, err) })
	})
	return err
}

// HideUnconfirmedClosures is that of the Reader. It returns only once answers no longer change, which is soon after ctx ends.
func (l *Ledger) HideUnconfirmedClosures(ctx context.Context, keys []block.Key, answers []receipt.Receipt) {
	finished := make(chan struct{})
	l.Reader.HideUnconfirmedClosures(keys, answers, NewReadOptions(ctx, MaxReadTimeout), func() { close(finished) })
	<-finished
}
