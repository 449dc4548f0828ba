package replica

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/leader"
)

// maxSharedUpdates limits the updates of the replies that share a message.
const maxSharedUpdates = 256

func (t *leadership) handleForwardRequest(from string, request *wire.ForwardRequest) {
	if request.GetIsRenewal() {
		t.step(t.current, func(l *leader.Leader) { l.Renew(request.GetIncarnation(), request.GetId()) })
		return
	}
	forwards, err := decodeForwards(from, request)
	if err != nil {
		t.env.Logger.Warn("ignored a malformed forward", "from", from, "error", err)
		return
	}
	t.executeForwards(forwards)
}

func decodeForwards(from string, request *wire.ForwardRequest) ([]*leader.Forward, error) {
	operations, err := block.DecodeOperations(request.GetOperations())
	if err != nil {
		return nil, err
	}
	forwards := make([]*leader.Forward, 0, min(request.CountForwards(), len(operations)))
	err = request.VisitForwards(len(operations), func(part wire.ForwardPart) {
		forwards = append(forwards, &leader.Forward{
			Sender: from, Origin: request.GetOrigin(), Incarnation: request.GetIncarnation(), ID: part.ID, Epoch: block.Epoch(request.GetEpoch()),
			Caller: request.GetCaller(), Admin: request.GetAdmin(), TreasuryOnly: request.GetTreasuryOnly(),
			Age: time.Duration(part.AgeMicros) * time.Microsecond, Timeout: time.Duration(part.TimeoutMicros) * time.Microsecond,
			Operations: operations[part.Start:part.End:part.End],
		})
	})
	return forwards, err
}

// executeForwards runs the forwards of one request if this replica leads their epoch. Otherwise there is no reply, and the
// router sends again when it sees the next epoch.
func (t *leadership) executeForwards(forwards []*leader.Forward) {
	switch epoch, requested := t.env.getStatus().Epoch, forwards[0].Epoch; {
	case requested == epoch && t.getLeader() != nil:
		t.step(t.current, func(l *leader.Leader) { l.Execute(forwards...) })
	case (requested > epoch || requested == epoch && t.isLeading()) && t.earlyOperationCount < maxEarlyOperations:
		for _, forward := range forwards {
			t.earlyOperationCount += max(1, len(forward.Operations))
		}
		t.earlyForwards = append(t.earlyForwards, forwards)
	}
}

// executeEarlyForwards also discards those of an epoch that this replica does not lead.
func (t *leadership) executeEarlyForwards() {
	requests := t.earlyForwards
	t.earlyForwards, t.earlyOperationCount = nil, 0
	for _, forwards := range requests {
		t.executeForwards(forwards)
	}
}

// sendReplies lets consecutive replies to one router share a message.
func (t *leadership) sendReplies(replies []leader.Reply, firstUnproposedNumber block.Number) {
	mayShare := chain.GetActiveVersion(t.env.view.Config) >= version.V5
	for len(replies) > 0 {
		first := &replies[0]
		message := &wire.ForwardReply{
			Shard: uint32(t.env.Shard), Id: first.Forward.ID, Destination: first.Forward.Origin, NeedsResend: first.NeedsResend, NeedsRenewal: first.NeedsRenewal,
			FirstUnproposedNumber: uint64(firstUnproposedNumber),
		}
		updates := append(t.updateBuffer[:0], first.Updates...)
		for replies = replies[1:]; mayShare && len(replies) > 0 && canShareMessage(first, &replies[0], len(updates)); replies = replies[1:] {
			message.AppendReply(replies[0].Forward.ID, len(replies[0].Updates))
			updates = append(updates, replies[0].Updates...)
		}
		message.Updates, t.updateBuffer = receipt.EncodeUpdates(updates), updates
		t.env.Network.SendBulk(first.Forward.Sender, message)
	}
}

func canShareMessage(first, next *leader.Reply, updateCount int) bool {
	hasOnlyUpdates := func(reply *leader.Reply) bool { return len(reply.Updates) > 0 && !reply.NeedsResend }
	return hasOnlyUpdates(first) && hasOnlyUpdates(next) && updateCount+len(next.Updates) <= maxSharedUpdates &&
		first.Forward.Sender == next.Forward.Sender && first.Forward.Origin == next.Forward.Origin
}
