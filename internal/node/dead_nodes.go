package node

import (
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
)

func (n *Node) newReplacer() *deadnodes.Replacer {
	return deadnodes.New(deadnodes.Options{
		Name: n.options.Name, Loop: n.loop, Network: n.options.Network, Chain: n.ordering, Logger: n.options.Logger, GetReplicaReports: n.GetReplicaReports,
		DescribeNode: func() *wire.PresenceReply {
			return &wire.PresenceReply{HeardNodes: n.monitor.ListHeardNodes(), IsDiskLow: n.diskLow.Load()}
		},
	})
}
