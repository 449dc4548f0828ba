package gateway

import (
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Node is the part of *node.Node that the gateway uses.
type Node interface {
	Name() string
	Genesis() *wire.Genesis
	Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update))
	Lookup(lookups []receipt.Lookup, timeout time.Duration, done func([]receipt.Receipt))
	Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, timeout time.Duration, done func(*wire.ShardAnswer, error))
	GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport))
}

// Chain is the part of *follower.Follower that the gateway uses. View is never nil inside a handler.
type Chain interface {
	View() *ordering.View
	ReadIndex(done func(block.Height, error))
	Health() follower.Health
	ListEntries(from block.Height, limit int, withProofs bool, done func([]follower.ChainRecord, error))
	FindHeight(at block.Timestamp, done func(block.Height, error))
	GetOrdererStatuses(done func([]follower.OrdererStatus))
}
