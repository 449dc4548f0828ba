package submission

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// tally summarizes the updates of one delivery.
type tally struct {
	// lastCount is the number of operations that the updates complete.
	lastCount int
	waste     admission.WastedWork
}

// updateRecorder is called concurrently. It must not block or keep updates.
type updateRecorder interface {
	recordUpdates(updates []receipt.Update, counts tally)
}

// recorderFunc is a function as an updateRecorder.
type recorderFunc func([]receipt.Update, tally)

func (f recorderFunc) recordUpdates(updates []receipt.Update, counts tally) { f(updates, counts) }

// routedBatch is the state of admitted operations until their last receipts. A unary call has it inside its Collector, since each
// further object of a waiting call costs a cache miss in every garbage collection and in the answer.
type routedBatch struct {
	service    *Service
	ctx        context.Context
	operations []block.Operation
	recorder   updateRecorder

	deadline      time.Time
	arrivalHeight block.Height
}

// submitOperations needs the first four fields.
func (b *routedBatch) submitOperations(options receipt.Options) {
	ledger := b.service.ledger
	b.service.submittedCount.Add(float64(len(b.operations)))
	admission.AdjustOpenOperations(b.ctx, len(b.operations))
	b.deadline, b.arrivalHeight = time.Now().Add(options.Timeout), ledger.Chain.View().Height
	options.Caller, options.Context, options.CheckFence = auth.GetCaller(b.ctx).Name, b.ctx, ledger.NewFenceCheck()
	ledger.Node.Submit(b.operations, options, b.handleUpdates)
}

func (b *routedBatch) handleUpdates(updates []receipt.Update) {
	b.deliverUpdates(b.withholdClosureFailures(updates))
}

func (b *routedBatch) deliverUpdates(updates []receipt.Update) {
	var counts tally
	for index := range updates {
		if update := &updates[index]; update.Last {
			counts.lastCount++
			if update.Status == receipt.StatusRefused {
				counts.waste.RefusedCount++
			} else if update.Status.IsOrdered() && update.Height <= b.arrivalHeight {
				counts.waste.ResentCount++
			}
		}
	}
	admission.AdjustOpenOperations(b.ctx, -counts.lastCount)
	b.recorder.recordUpdates(updates, counts)
}
