package router

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// firstRelayedAttempt comes 1.4 s after the first forward, which is longer than the replacement of a dead leader.
const firstRelayedAttempt = 4

// maybeSendThroughRelay sends a copy of request through another replica, if the leader has sent this router no reply for
// twice the longest retry delay. The copy has the same ID, so the leader runs at most one of the two.
func (r *Router) maybeSendThroughRelay(current *submission, request *wire.ForwardRequest) {
	if current.attemptCount < firstRelayedAttempt || r.status.Leader == r.Name || r.Loop.Now().Sub(r.directReplyTime) < r.computeRetryDelay(maxRetryShift+1) ||
		chain.GetActiveVersion(r.config) < version.V4 {
		return
	}
	relays := slices.DeleteFunc(slices.Clone(r.config.GetPlacements()[r.Shard].GetReplicas()), func(name string) bool {
		return name == r.Name || name == r.status.Leader
	})
	if len(relays) > 0 {
		relayed := proto.CloneOf(request)
		relayed.Destination = r.status.Leader
		r.Network.SendBulk(relays[current.attemptCount%len(relays)], relayed)
	}
}

// RelayMessage passes on a forward or its reply that is for another node, and reports whether message was one. It may run
// on any goroutine.
func RelayMessage(network wire.Network, from string, message proto.Message) bool {
	addressed, hasDestination := message.(interface{ GetDestination() string })
	if !hasDestination || addressed.GetDestination() == "" {
		return false
	}
	relayed := proto.Clone(message)
	switch relayed := relayed.(type) {
	case *wire.ForwardRequest:
		relayed.Destination, relayed.Origin = "", from
	case *wire.ForwardReply:
		relayed.Destination = ""
	default:
		return false
	}
	network.SendBulk(addressed.GetDestination(), relayed)
	return true
}
