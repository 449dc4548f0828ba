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
)

const (
	// MaxReadTimeout covers a failover of either kind.
	MaxReadTimeout = 5 * time.Second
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
	// Imported is nil unless the node has the references of an imported genesis.
	Imported   ImportedReferences
	ShardCount int
	// GetFenceState, if not nil, reports whether the node has yet to read its history location, and whether that fences the cluster.
	GetFenceState func() (isUnchecked, hasCause bool)
	// GetSuspensionCause, if not nil, returns what in that location keeps the node from proposing blocks, or nil.
	GetSuspensionCause func() error

	leases leaseTracker
}

// NewLedger returns the ledger that node serves.
func NewLedger(node Node, chain Chain) *Ledger {
	return &Ledger{Node: node, Chain: chain, ShardCount: int(node.Genesis().GetShardCount())}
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
	if err == nil && uint64(height) < minimum {
		return 0, connect.Errorf(connect.CodeOutOfRange, "%s %d is in the future: the chain is at height %d", field, minimum, height)
	}
	return height, err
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
	if request.GetAccountRange() != nil {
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
		query.ReadAccounts(l.Node, l.Chain.View(), ids, height, NewReadOptions(ctx, MaxReadTimeout), done)
	})
}

// LookUpReceipts returns the receipt of each of lookups. Those that no replica answers within timeout are unknown.
func (l *Ledger) LookUpReceipts(ctx context.Context, lookups []receipt.Lookup, timeout time.Duration) ([]receipt.Receipt, error) {
	return rpc.AwaitValue(ctx, func(done func([]receipt.Receipt)) { l.Node.Lookup(lookups, NewReadOptions(ctx, timeout), done) })
}
