package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// admitMessage limits what a revoked certificate can do at a node that has not learned of the revocation. Until its first view, which an
// ordering majority has confirmed, the node hears only orderers. With a stale view it relays no operation, since the shard's
// leader relies on the relay's check of the sender.
func (n *Node) admitMessage(from wire.Peer, message proto.Message) bool {
	if from.Role != wire.RoleOrderer && !n.hasConfig.Load() {
		return false
	}
	forward, isForward := message.(*wire.ForwardRequest)
	return !isForward || forward.GetDestination() == "" || n.ordering.GetStaleness() <= client.MaxStaleness
}
