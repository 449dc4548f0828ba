package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/rpc"
)

// reasonRateLimited is the one reason that no shard gives.
const reasonRateLimited = "rate_limited"

// refusalError is the gateway's refusal of an element. Any other error of a parser means "invalid".
type refusalError struct {
	reason, message string
	retryAfter      time.Duration
}

func (e *refusalError) Error() string { return e.message }

func newRefusalError(refusal receipt.Refusal, message string) *refusalError {
	err := &refusalError{reason: refusal.String(), message: message}
	if refusal.IsTemporary() {
		err.retryAfter = refusalRetryAfter
	}
	return err
}

// element is one member of a request's list.
type element interface{ GetId() string }

// batch maps the elements of a request to the operations that the node receives.
type batch struct {
	// keys has each operation's key, and indexes its element's index in the request.
	keys    []block.Key
	indexes []uint32
	// refusals has the receipts of all other elements, and refusedIndexes their indexes.
	refusals       []*pollardv1.Receipt
	refusedIndexes []uint32
}

// parseBatch returns the valid elements as operations. If denial is not nil, it refuses those as well.
func parseBatch[T element](g *Gateway, elements []T, parse func(T, *block.Operation) error, denial error) (batch, []block.Operation) {
	b := batch{keys: make([]block.Key, 0, len(elements)), indexes: make([]uint32, 0, len(elements))}
	operations := make([]block.Operation, len(elements))
	for index, current := range elements {
		operation := &operations[len(b.keys)]
		err := parse(current, operation)
		if err == nil {
			err = operation.Validate()
		}
		if err == nil {
			err = denial
		}
		if err == nil {
			b.keys, b.indexes = append(b.keys, operation.Key()), append(b.indexes, uint32(index))
			continue
		}
		b.refusals = append(b.refusals, g.buildRefusal(current.GetId(), operation, err))
		b.refusedIndexes = append(b.refusedIndexes, uint32(index))
		*operation = block.Operation{}
	}
	g.countRefusals(b.refusals)
	return b, operations[:len(b.keys)]
}

func (g *Gateway) buildRefusal(id string, operation *block.Operation, err error) *pollardv1.Receipt {
	refusal, isRefusal := errors.AsType[*refusalError](err)
	if !isRefusal {
		refusal = newRefusalError(receipt.RefusalInvalid, err.Error())
	}
	if operation.ID != (block.OperationID{}) {
		id = operation.ID.String()
	} else {
		// One string that is not UTF-8 would make the whole response undecodable.
		id = strings.ToValidUTF8(id[:min(len(id), maxQuotedBytes)], "")
	}
	return &pollardv1.Receipt{
		Id: id, From: uint64(operation.From), Shard: uint32(operation.Shard(g.shardCount)), Status: pollardv1.Status_STATUS_REFUSED,
		Reason: refusal.reason, Message: refusal.message, RetryAfterMs: uint32(refusal.retryAfter.Milliseconds()),
	}
}

// countRefusals updates the metric once for each run of equal reasons.
func (g *Gateway) countRefusals(refusals []*pollardv1.Receipt) {
	start := 0
	for index, refusal := range refusals {
		if next := index + 1; next == len(refusals) || refusals[next].GetReason() != refusal.GetReason() {
			g.metrics.refusals.WithLabelValues(refusal.GetReason()).Add(float64(next - start))
			start = next
		}
	}
}

// admitBatch is parseBatch under the caller's rate limit and the node's capacity. Each operation that it
// returns holds one unit of g.submissions, and must be passed to submitOperations.
func admitBatch[T element](g *Gateway, holder *caller, elements []T, parse func(T, *block.Operation) error) (batch, []block.Operation) {
	if health := g.chain.Health(); !health.Healthy && time.Since(health.Since) > maxTokenStaleness {
		return parseBatch(g, elements, parse, newRefusalError(receipt.RefusalUnavailable, errNoMajority.Message()))
	}
	if retryAfter := holder.submissions.admit(len(elements)); retryAfter > 0 {
		return parseBatch(g, elements, parse, &refusalError{
			reason: reasonRateLimited, retryAfter: retryAfter,
			message: fmt.Sprintf("token %q is above its rate limit of %d operations a second", holder.name, holder.rateLimit),
		})
	}
	if !g.shedder.admit(time.Now(), len(elements)) {
		return parseBatch(g, elements, parse, newRefusalError(receipt.RefusalOverloaded, "this node is short of CPU"))
	}
	if !g.submissions.tryAcquire(len(elements)) {
		return parseBatch(g, elements, parse, newRefusalError(receipt.RefusalOverloaded, "this node is at its limit of open operations"))
	}
	b, operations := parseBatch(g, elements, parse, nil)
	g.submissions.release(len(b.refusals))
	return b, operations
}

// submitOperations routes admitted operations. deliver is called concurrently, with the number of
// operations that the updates complete. It must not block or keep updates.
func (g *Gateway) submitOperations(operations []block.Operation, options receipt.Options, deliver func(updates []receipt.Update, lastCount int)) {
	g.metrics.submitted.Add(float64(len(operations)))
	g.node.Submit(operations, options, func(updates []receipt.Update) {
		lastCount := 0
		for index := range updates {
			if updates[index].Last {
				lastCount++
			}
		}
		g.submissions.release(lastCount)
		deliver(updates, lastCount)
	})
}

// mergeReceipts returns the receipts of all elements in request order. answers has one for each operation.
func (b *batch) mergeReceipts(answers []receipt.Receipt) []*pollardv1.Receipt {
	receipts := make([]*pollardv1.Receipt, len(b.keys)+len(b.refusals))
	var builder receiptBuilder
	builder.reserve(len(b.keys), len(b.keys))
	for position, index := range b.indexes {
		receipts[index] = builder.buildReceipt(&b.keys[position], &answers[position], false)
	}
	for position, index := range b.refusedIndexes {
		receipts[index] = b.refusals[position]
	}
	return receipts
}

func parseWait(wait pollardv1.Wait) (receipt.Wait, error) {
	switch wait {
	case pollardv1.Wait_WAIT_FINAL:
		return receipt.WaitFinal, nil
	case pollardv1.Wait_WAIT_ACCEPTED:
		return receipt.WaitAccepted, nil
	}
	return 0, connect.Errorf(connect.CodeInvalidArgument, "wait %d is unknown, expected WAIT_FINAL or WAIT_ACCEPTED", wait)
}

// runBatch is the body of every unary call that submits operations. field names elements in an error.
func runBatch[T element](ctx context.Context, g *Gateway, field string, elements []T, publicWait pollardv1.Wait,
	parse func(T, *block.Operation) error,
) ([]*pollardv1.Receipt, error) {
	if err := checkBatchSize(field, len(elements)); err != nil {
		return nil, err
	}
	wait, err := parseWait(publicWait)
	if err != nil {
		return nil, err
	}
	b, operations := admitBatch(g, getCaller(ctx), elements, parse)
	if len(operations) == 0 {
		return b.refusals, nil
	}
	return b.mergeReceipts(g.collectAnswers(ctx, operations, wait)), nil
}

// collector gathers the answers of one unary call.
type collector struct {
	complete chan struct{}

	mutex sync.Mutex
	// answers is nil once the handler has taken it.
	answers   []receipt.Receipt
	openCount int
}

func (c *collector) recordUpdates(updates []receipt.Update, lastCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.answers == nil {
		return
	}
	for index := range updates {
		c.answers[updates[index].Index] = updates[index].Receipt
	}
	if c.openCount -= lastCount; c.openCount == 0 && lastCount > 0 {
		close(c.complete)
	}
}

// collectAnswers submits operations and returns their answers before the caller's deadline.
func (g *Gateway) collectAnswers(ctx context.Context, operations []block.Operation, wait receipt.Wait) []receipt.Receipt {
	answers := make([]receipt.Receipt, len(operations))
	for index := range operations {
		answers[index] = receipt.Receipt{Status: receipt.StatusUnknown, Shard: operations[index].Shard(g.shardCount)}
	}
	c := &collector{complete: make(chan struct{}), answers: answers, openCount: len(operations)}
	timeout, margin := defaultSubmitTimeout, rpc.MaxDeadlineMargin
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = rpc.ComputeTimeout(ctx, maxSubmitTimeout)
		margin = min(margin, time.Until(deadline)-timeout)
	}
	// The node answers within timeout unless a shard's loop is blocked. The timer covers that case.
	timer := time.NewTimer(timeout + margin/4)
	defer timer.Stop()
	g.submitOperations(operations, receipt.Options{Wait: wait, Timeout: timeout, Admin: getCaller(ctx).isAdmin()}, c.recordUpdates)
	select {
	case <-c.complete:
	case <-timer.C:
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answers = nil
	return answers
}
