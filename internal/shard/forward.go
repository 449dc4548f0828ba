package shard

import (
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Forward is a batch of operations that a router passes to the leader of one epoch.
type Forward struct {
	// ID increases with each forward of the router that Incarnation identifies.
	Incarnation uint64
	ID          uint64
	Epoch       block.Epoch
	Admin       bool
	Operations  []block.Operation
	// Reply may be called several times, with at most one receipt for each operation in all. It must
	// not keep the slice, nor call the replica.
	Reply func([]receipt.Update)
}

// Execute runs a forward at most once, if this replica leads its epoch. Otherwise there is no reply,
// and the router sends again when it sees the next epoch.
func (r *Replica) Execute(forward *Forward) {
	l := r.leader
	if forward.Epoch > r.getStatus().Epoch || l != nil && forward.Epoch == l.epoch && l.builder == nil {
		if r.earlyOperationCount < maxEarlyOperations {
			r.earlyOperationCount += max(1, len(forward.Operations))
			r.earlyForwards = append(r.earlyForwards, forward)
		}
		return
	}
	if l == nil || forward.Epoch != l.epoch || l.handover.isDraining() || forward.ID <= l.lastForwardIDs[forward.Incarnation] {
		return
	}
	l.lastForwardIDs[forward.Incarnation] = forward.ID
	admission := l.newAdmission()
	l.executeForward(forward, &admission)
}

// executeEarlyForwards also discards those of an epoch that this replica does not lead.
func (r *Replica) executeEarlyForwards() {
	forwards := r.earlyForwards
	r.earlyForwards, r.earlyOperationCount = nil, 0
	for _, forward := range forwards {
		r.Execute(forward)
	}
}

func (r *Replica) handleForwardRequest(from string, request *wire.ForwardRequest) {
	operations, err := block.DecodeOperations(request.GetOperations())
	if err != nil {
		r.Logger.Warn("ignored a malformed forward", "from", from, "error", err)
		return
	}
	id := request.GetId()
	r.Execute(&Forward{
		Incarnation: request.GetIncarnation(), ID: id, Epoch: block.Epoch(request.GetEpoch()),
		Admin: request.GetAdmin(), Operations: operations,
		Reply: func(updates []receipt.Update) {
			r.Network.SendBulk(from, &wire.ForwardReply{Shard: uint32(r.Shard), Id: id, Updates: receipt.EncodeUpdates(updates)})
		},
	})
}
