package follower

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

const statusTimeout = 300 * time.Millisecond

// OrdererStatus is one orderer's report about itself.
type OrdererStatus struct {
	Name      string
	Reachable bool
	// Role is "leader", "follower", "candidate", "recovering" or "unreachable".
	Role                                       string
	Leader                                     string
	Term, LastIndex, CommitIndex, AppliedIndex uint64
	Height                                     block.Height
	// WaitingFor says in one line what the orderer waits for, if anything.
	WaitingFor string
}

type statusPoll struct {
	statuses []OrdererStatus
	done     func([]OrdererStatus)
}

// GetOrdererStatuses returns one status for each orderer, in the order of the configuration.
func (f *Follower) GetOrdererStatuses(done func([]OrdererStatus)) {
	f.loop.Post(func() {
		requestID, poll := f.allocateRequestID(), &statusPoll{done: done}
		f.statusPolls[requestID] = poll
		for _, member := range f.routes.orderers {
			poll.statuses = append(poll.statuses, OrdererStatus{Name: member.name, Role: "unreachable"})
			f.network.Send(member.name, &wire.OrdererStatusRequest{RequestId: requestID})
		}
		f.loop.AfterFunc(statusTimeout, func() { f.finishStatusPoll(requestID) })
	})
}

func (f *Follower) handleStatusReply(sender *orderer, reply *wire.OrdererStatusReply) {
	poll := f.statusPolls[reply.GetRequestId()]
	if poll == nil {
		return
	}
	poll.statuses[slices.Index(f.routes.orderers, sender)] = OrdererStatus{
		Name: sender.name, Reachable: true, Role: reply.GetRole(), Leader: reply.GetLeader(), Term: reply.GetTerm(),
		LastIndex: reply.GetLastIndex(), CommitIndex: reply.GetCommitIndex(), AppliedIndex: reply.GetAppliedIndex(),
		Height: block.Height(reply.GetHeight()), WaitingFor: reply.GetWaitingFor(),
	}
	if !slices.ContainsFunc(poll.statuses, func(status OrdererStatus) bool { return !status.Reachable }) {
		f.finishStatusPoll(reply.GetRequestId())
	}
}

func (f *Follower) finishStatusPoll(requestID uint64) {
	if poll := f.statusPolls[requestID]; poll != nil {
		delete(f.statusPolls, requestID)
		poll.done(poll.statuses)
	}
}
