package submission

import (
	"context"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// Collector gathers the answers of one unary call. Its owner must call Stop after Timeout, and when the call's context ends.
type Collector struct {
	// Timeout ends before the caller's deadline. The node answers within it, unless one of its loops is blocked.
	Timeout time.Duration

	routed routedBatch
	// singleAnswer is the memory of answers for one operation.
	singleAnswer [1]receipt.Receipt

	mutex sync.Mutex
	// handler is nil once it has been called. answers and waste then belong to it.
	handler   answerHandler
	answers   []receipt.Receipt
	openCount int
	waste     admission.WastedWork
}

// answerHandler takes the result of a Collector.
type answerHandler interface {
	handleAnswers([]receipt.Receipt, admission.WastedWork)
}

// completionSignal is closed once a Collector has its result.
type completionSignal chan struct{}

func (s completionSignal) handleAnswers([]receipt.Receipt, admission.WastedWork) { close(s) }

// startCollector submits operations for c, which has only its handler. It calls that once, on any goroutine, with an answer for each.
func (s *Service) startCollector(ctx context.Context, c *Collector, operations []block.Operation, wait receipt.Wait) {
	c.answers = c.singleAnswer[:]
	if len(operations) != 1 {
		c.answers = make([]receipt.Receipt, len(operations))
	}
	for index := range operations {
		c.answers[index] = receipt.Receipt{Status: receipt.StatusUnknown, Shard: operations[index].Shard(s.ledger.ShardCount)}
	}
	timeout, margin := defaultSubmitTimeout, rpc.MaxDeadlineMargin
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = rpc.ComputeTimeout(ctx, maxSubmitTimeout)
		margin = min(margin, time.Until(deadline)-timeout)
	}
	c.Timeout, c.openCount = timeout+margin/4, len(operations)
	options := newOptions(ctx, wait, timeout)
	if operations[0].Kind == block.KindCancel && auth.GetCaller(ctx).HasScope(auth.ScopeAccountControl) {
		options.TreasuryOnly = false // The token may force a debit of any account, so it may also cancel one.
	}
	c.routed = routedBatch{service: s, ctx: ctx, operations: operations, recorder: c}
	c.routed.submitOperations(options)
}

func (c *Collector) recordUpdates(updates []receipt.Update, counts tally) {
	c.mutex.Lock()
	if c.handler != nil {
		for index := range updates {
			c.answers[updates[index].Index] = updates[index].Receipt
		}
		c.waste.Add(counts.waste)
		c.openCount -= counts.lastCount
	}
	isComplete := c.openCount == 0
	c.mutex.Unlock()
	if isComplete {
		c.Stop()
	}
}

// Stop ends the call with the answers so far. The others are unknown. It never blocks, and may be repeated.
func (c *Collector) Stop() {
	c.mutex.Lock()
	handler := c.handler
	c.handler = nil
	c.mutex.Unlock()
	if handler != nil {
		handler.handleAnswers(c.answers, c.waste)
	}
}

// collectAnswers submits operations and returns their answers before the caller's deadline.
func (s *Service) collectAnswers(ctx context.Context, operations []block.Operation, wait receipt.Wait) ([]receipt.Receipt, admission.WastedWork) {
	complete := make(completionSignal)
	c := &Collector{handler: complete}
	s.startCollector(ctx, c, operations, wait)
	timer := time.NewTimer(c.Timeout)
	defer timer.Stop()
	select {
	case <-complete:
	case <-timer.C:
	case <-ctx.Done():
	}
	c.Stop()
	return c.answers, c.waste
}
