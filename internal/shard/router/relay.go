package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// firstRelayedAttempt comes 1.4 s after the first forward, which is longer than the replacement of a dead leader.
const firstRelayedAttempt = 4

const lossNoticeInterval = time.Second

// needsRelay reports whether the leader has sent this router no reply for twice the longest retry delay.
func (r *Router) needsRelay(current *submission) bool {
	return current.attemptCount >= firstRelayedAttempt && r.Loop.Now().Sub(r.directReplyTime) >= r.computeRetryDelay(maxRetryShift+1)
}

// maybeSendThroughRelay sends a copy of request through another replica. The copy has the same ID, so the leader runs at most one of the two.
func (r *Router) maybeSendThroughRelay(current *submission, request *wire.ForwardRequest) {
	if !r.needsRelay(current) {
		return
	}
	if relay := r.selectRelay(current.attemptCount); relay != "" {
		relayed := proto.CloneOf(request)
		relayed.Destination = r.status.Leader
		r.Network.SendBulk(relay, relayed)
		// The leader may receive no large message at all, and then learns of that only over the other connection.
		if now := r.Loop.Now(); now.Sub(r.lossNoticeTime) >= lossNoticeInterval {
			r.lossNoticeTime = now
			r.Network.Send(r.status.Leader, &wire.ForwardLossNotice{Shard: uint32(r.Shard)})
		}
	}
}

// maybeLookUpThroughRelay does the same for a lookup from its second round on, since only the leader knows pending operations.
func (r *Router) maybeLookUpThroughRelay(current *read, request *wire.LookupRequest) {
	if current.roundCount < 2 || r.Loop.Now().Sub(r.directLookupReplyTime) < r.computeRetryDelay(maxRetryShift) {
		return
	}
	if relay := r.selectRelay(current.roundCount); relay != "" {
		relayed := proto.CloneOf(request)
		relayed.Destination = r.status.Leader
		r.Network.SendBulk(relay, relayed)
	}
}

// selectRelay returns another replica than the leader, in rotation, or "" if none is needed or can relay.
func (r *Router) selectRelay(attemptCount int) string {
	relays := slices.DeleteFunc(slices.Clone(r.config.GetPlacements()[r.Shard].GetReplicas()), func(name string) bool {
		return name == r.Name || name == r.status.Leader
	})
	if len(relays) == 0 || r.status.Leader == r.Name {
		return ""
	}
	return relays[attemptCount%len(relays)]
}

// RelayMessage passes on a forward, a lookup or a reply that is for another node, and reports whether message was one. It
// may run on any goroutine.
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
	case *wire.LookupRequest:
		relayed.Destination, relayed.Origin = "", from
	case *wire.LookupReply:
		relayed.Destination = ""
	default:
		return false
	}
	network.SendBulk(addressed.GetDestination(), relayed)
	return true
}
