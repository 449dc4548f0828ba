package node

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/substitution"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// survivingBodiesTimeout covers a read's attempts at the lost replicas.
const survivingBodiesTimeout = 10 * time.Second

// GetSubstitutionSources returns what the substitutes of lost blocks are built from.
func (n *Node) GetSubstitutionSources() substitution.Sources {
	return substitution.Sources{
		ReadIndex: n.ordering.ReadIndex, FetchState: n.ordering.FetchState, ListEntries: n.ordering.ListEntries, ListShardEntries: n.ordering.ListShardEntries,
		LoadGenesis: n.options.LoadGenesis,
		ReadBodies: func(shard block.ShardID, height block.Height, query *wire.BodiesQuery, done func([][]byte, error)) {
			uploadedShards{n}.ReadBodies(shard, height, query, survivingBodiesTimeout, done)
		},
	}
}
