package router

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxBatchedOperations limits the operations of the forwards that share a request. It is one turn of a caller at the leader.
const maxBatchedOperations = 256

// forwardBatch collects consecutive forwards for one request. They share only the message: the leader answers each as a call
// of its own, and the router retries each by itself.
type forwardBatch struct {
	// request is nil if the batch is empty. It lacks its encoded operations.
	request    *wire.ForwardRequest
	recipient  string
	operations []block.Operation
}

// sendForward sends the newest forward of current, at the latest in the next call of FlushForwards.
func (r *Router) sendForward(current *submission, operations []block.Operation, now time.Time) {
	batch := &r.batch
	ageMicros, timeoutMicros := now.Sub(current.startTime).Microseconds(), current.deadline.Sub(now).Microseconds()
	mayShare := len(operations) < maxBatchedOperations && !r.needsRelay(current) && chain.GetActiveVersion(r.config) >= version.V5
	if mayShare && r.canJoinBatch(current, len(operations)) {
		batch.request.AppendForward(len(operations), ageMicros, timeoutMicros)
		batch.operations = append(batch.operations, operations...)
		return
	}
	r.FlushForwards()
	request := &wire.ForwardRequest{
		Shard: uint32(r.Shard), Incarnation: r.Incarnation, Id: current.forwardID, Epoch: uint64(r.status.Epoch), AgeMicros: ageMicros,
		Caller: current.options.Caller, Admin: current.options.Admin, TreasuryOnly: current.options.TreasuryOnly, TimeoutMicros: timeoutMicros,
	}
	if mayShare {
		batch.request, batch.recipient, batch.operations = request, r.status.Leader, append(batch.operations, operations...)
		return
	}
	request.Operations = block.EncodeOperations(operations)
	r.maybeSendThroughRelay(current, request)
	r.Network.SendBulk(r.status.Leader, request)
}

func (r *Router) canJoinBatch(current *submission, operationCount int) bool {
	request, options := r.batch.request, &current.options
	return request != nil && len(r.batch.operations)+operationCount <= maxBatchedOperations &&
		current.forwardID == request.GetId()+uint64(request.CountForwards()) && request.GetEpoch() == uint64(r.status.Epoch) &&
		request.GetCaller() == options.Caller && request.GetAdmin() == options.Admin && request.GetTreasuryOnly() == options.TreasuryOnly
}

// FlushForwards sends the forwards that wait for others, and their probe. It must be called at the end of each task that has called the router.
func (r *Router) FlushForwards() {
	r.Receipts.finishTask()
	r.maybeProbeReplicas()
	batch := &r.batch
	if batch.request == nil {
		return
	}
	batch.request.Operations = block.EncodeOperations(batch.operations)
	r.Network.SendBulk(batch.recipient, batch.request)
	clear(batch.operations)
	*batch = forwardBatch{operations: batch.operations[:0]}
}
