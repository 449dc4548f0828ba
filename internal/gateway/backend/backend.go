// Package backend defines what the API needs from its node, and the blocking reads that all handlers share.
package backend

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// Node is the part of *node.Node that the gateway uses.
type Node interface {
	GetForwardMeter() *congestion.Meter
	Name() string
	Genesis() *wire.Genesis
	NewLoop(name string) eventloop.Loop
	Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update))
	Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt))
	Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error))
	GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport))
	GetActivityReports(timeout time.Duration, done func([]*wire.ReplicaReport))
}

// Peers tells about the other processes, also without an ordering majority.
type Peers interface {
	// GetKnownConfig returns the newest configuration that the process knows, possibly from an earlier start.
	GetKnownConfig() *wire.Config
	SurveyProcesses(ctx context.Context, names []string) map[string]discovery.Process
}

// Chain is the part of *client.Client that the gateway uses. View is nil in no handler but GetStatus.
type Chain interface {
	View() *chain.View
	ReadIndex(done func(block.Height, error))
	Health() client.Health
	GetStaleness() time.Duration
	GetMaxLag() time.Duration
	LedgerTime() block.Timestamp
	ListEntries(from block.Height, limit int, withProofs bool, done func([]client.ChainRecord, error))
	FindHeight(at block.Timestamp, done func(block.Height, error))
	GetOrdererStatuses(done func([]client.OrdererStatus))
}
