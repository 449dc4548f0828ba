package shard

import (
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
)

// deferredQueue holds the operations that would fail for lack of funds, an account or a payment, and
// their payers' later operations. A read may already have shown what is lacking, so each waits until
// the leader has consumed everything that was ordered before it arrived. Other payers do not wait.
type deferredQueue struct {
	batches []*deferredBatch
	// payerCounts has the number of deferred operations of each payer that has any.
	payerCounts    map[block.AccountID]int
	operationCount int
}

// deferredBatch is the deferred part of one forward.
type deferredBatch struct {
	forward   *Forward
	indexes   []int
	startTick int
	// height is the chain's height after the forward arrived. It is valid once hasHeight is set.
	height    block.Height
	hasHeight bool
}

// deferOperation returns false if the queue is full.
func (l *leader) deferOperation(forward *Forward, index int) bool {
	queue := &l.deferred
	if queue.operationCount >= maxDeferredOperations {
		return false
	}
	if len(queue.batches) == 0 || queue.batches[len(queue.batches)-1].forward != forward {
		batch := &deferredBatch{forward: forward, startTick: l.ticks}
		queue.batches = append(queue.batches, batch)
		l.Chain.ReadIndex(func(height block.Height, err error) {
			l.Loop.Post(l.guard(func() {
				batch.height, batch.hasHeight = height, err == nil
				l.releaseDeferredBatches()
			}))
		})
	}
	batch := queue.batches[len(queue.batches)-1]
	batch.indexes = append(batch.indexes, index)
	queue.payerCounts[forward.Operations[index].From]++
	queue.operationCount++
	return true
}

// releaseDeferredBatches answers batches in the order of their arrival, which keeps each payer's order.
func (l *leader) releaseDeferredBatches() {
	queue := &l.deferred
	for len(queue.batches) > 0 && l.isCurrent() && !l.handover.isDraining() {
		batch, admission := queue.batches[0], l.newAdmission()
		admission.isConfirmed = batch.hasHeight && l.consumeInboxThrough(batch.height)
		if !admission.isConfirmed && admission.shardRefusal == receipt.RefusalNone {
			if l.ticks-batch.startTick <= waitTicks {
				return
			}
			admission.shardRefusal = receipt.RefusalUnavailable
		}
		queue.batches[0], queue.batches = nil, queue.batches[1:]
		l.executeDeferredBatch(batch, &admission)
	}
}

func (l *leader) executeDeferredBatch(batch *deferredBatch, admission *admission) {
	operations := make([]block.Operation, len(batch.indexes))
	for position, index := range batch.indexes {
		operations[position] = batch.forward.Operations[index]
		payer := operations[position].From
		if l.deferred.payerCounts[payer]--; l.deferred.payerCounts[payer] == 0 {
			delete(l.deferred.payerCounts, payer)
		}
	}
	l.deferred.operationCount -= len(operations)
	l.executeForward(&Forward{Admin: batch.forward.Admin, Operations: operations, Reply: func(updates []receipt.Update) {
		for position := range updates {
			updates[position].Index = batch.indexes[updates[position].Index]
		}
		batch.forward.Reply(updates)
	}}, admission)
}
