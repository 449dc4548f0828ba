package client

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A poll waits two round trips, within these bounds.
const minStatusTimeout, maxStatusTimeout = 300 * time.Millisecond, 3 * time.Second

// OrdererStatus is one orderer's report about itself.
type OrdererStatus struct {
	Name      string
	Reachable bool
	// Role is "leader", "follower", "candidate", "recovering", "halted" or "unreachable".
	Role                                       string
	Leader                                     string
	Term, LastIndex, CommitIndex, AppliedIndex uint64
	Height                                     block.Height
	// WaitingFor says in one line what the orderer waits for, if anything.
	WaitingFor string
	// DivergedPeers names the orderers whose state differs from this one's.
	DivergedPeers []string
	PendingStep   ledgertime.Step
}

type statusPoll struct {
	statuses []OrdererStatus
	done     func([]OrdererStatus)
}

// GetOrdererStatuses returns one status for each orderer, in the order of the configuration.
func (c *Client) GetOrdererStatuses(done func([]OrdererStatus)) {
	c.loop.Post(func() {
		requestID, poll := c.allocateRequestID(), &statusPoll{done: done}
		c.statusPolls[requestID] = poll
		for _, member := range c.routes.orderers {
			poll.statuses = append(poll.statuses, OrdererStatus{Name: member.name, Role: "unreachable"})
			c.network.Send(member.name, &wire.OrdererStatusRequest{RequestId: requestID})
		}
		c.loop.AfterFunc(min(max(2*c.reads.roundTrip.Get(), minStatusTimeout), maxStatusTimeout), func() { c.finishStatusPoll(requestID) })
	})
}

func (c *Client) handleStatusReply(sender *orderer, reply *wire.OrdererStatusReply) {
	poll := c.statusPolls[reply.GetRequestId()]
	if poll == nil {
		return
	}
	poll.statuses[slices.Index(c.routes.orderers, sender)] = OrdererStatus{
		Name: sender.name, Reachable: true, Role: reply.GetRole(), Leader: reply.GetLeader(), Term: reply.GetTerm(),
		LastIndex: reply.GetLastIndex(), CommitIndex: reply.GetCommitIndex(), AppliedIndex: reply.GetAppliedIndex(),
		Height: block.Height(reply.GetHeight()), WaitingFor: reply.GetWaitingFor(), DivergedPeers: reply.GetDivergedPeers(),
		PendingStep: ledgertime.DecodeStep(reply.GetPendingStep()),
	}
	if !slices.ContainsFunc(poll.statuses, func(status OrdererStatus) bool { return !status.Reachable }) {
		c.finishStatusPoll(reply.GetRequestId())
	}
}

func (c *Client) finishStatusPoll(requestID uint64) {
	if poll := c.statusPolls[requestID]; poll != nil {
		delete(c.statusPolls, requestID)
		poll.done(poll.statuses)
	}
}
