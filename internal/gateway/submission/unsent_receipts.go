package submission

import (
	"cmp"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
)

const (
	// maxResponseReceipts keeps a response far below the 4 MiB that gRPC clients accept by default.
	maxResponseReceipts = 4096
	// maxReusedUpdates limits the capacity of a queue that serves another stream.
	maxReusedUpdates = 4 * maxResponseReceipts
)

// All streams share these.
var (
	unusedQueues   freelist.List[unsentReceipts]
	unusedBuilders freelist.List[responseBuilder]
)

// unsentReceipts is a queue of updates, in groups that each belong to one batch.
type unsentReceipts struct {
	groups  []updateGroup
	updates []receipt.Update
	// count includes the refusals.
	count int
}

// getLastReceipt returns the receipt of the update at index, or nil if another update of its operation follows.
func (u *unsentReceipts) getLastReceipt(index int) *receipt.Receipt {
	if !u.updates[index].Last {
		return nil
	}
	return &u.updates[index].Receipt
}

// updateGroup stands for the next length updates of the queue, or for the batch's refusals if length is 0.
type updateGroup struct {
	batch  *streamBatch
	length int
}

func (r updateGroup) countReceipts() int { return cmp.Or(r.length, len(r.batch.Refusals)) }

func (u *unsentReceipts) appendGroup(group updateGroup, updates []receipt.Update) {
	u.groups, u.updates = append(u.groups, group), append(u.updates, updates...)
	u.count += group.countReceipts()
}

// release ends the use of the queue.
func (u *unsentReceipts) release() {
	if cap(u.updates) <= maxReusedUpdates {
		clear(u.groups)
		*u = unsentReceipts{groups: u.groups[:0], updates: u.updates[:0]}
		unusedQueues.Put(u)
	}
}

// sendResponses passes the whole queue to send, which must not keep its argument.
func (u *unsentReceipts) sendResponses(send func(*pollardv1.SubmitTransfersResponse) error) error {
	builder := unusedBuilders.Get()
	defer unusedBuilders.Put(builder)
	for remaining := *u; len(remaining.groups) > 0; {
		if err := send(builder.popResponse(&remaining)); err != nil {
			return err
		}
	}
	return nil
}

// responseBuilder holds the memory of one response.
type responseBuilder struct {
	converter convert.ReceiptBuilder
	receipts  []*pollardv1.Receipt
	indexes   []uint32
	last      []bool
}

// popResponse removes the first groups of u, up to maxResponseReceipts or else one. Their response is valid until the next call.
func (b *responseBuilder) popResponse(u *unsentReceipts) *pollardv1.SubmitTransfersResponse {
	groupCount, receiptCount, keyCount := 0, 0, 0
	for _, group := range u.groups {
		if groupCount > 0 && receiptCount+group.countReceipts() > maxResponseReceipts {
			break
		}
		groupCount++
		receiptCount += group.countReceipts()
		if !group.batch.omitKeys {
			keyCount += group.length
		}
	}
	b.converter.Reserve(receiptCount, keyCount)
	b.receipts, b.indexes, b.last = slices.Grow(b.receipts[:0], receiptCount), slices.Grow(b.indexes[:0], receiptCount), slices.Grow(b.last[:0], receiptCount)
	response := new(pollardv1.SubmitTransfersResponse)
	var part *pollardv1.BatchReceipts
	partStart := 0
	for position, group := range u.groups[:groupCount] {
		if position == 0 || group.batch != u.groups[position-1].batch {
			part, partStart = &pollardv1.BatchReceipts{BatchId: group.batch.id}, len(b.receipts)
			response.Batches = append(response.Batches, part)
		}
		b.appendReceipts(group.batch, u.updates[:group.length])
		u.updates = u.updates[group.length:]
		part.Receipts, part.Indexes, part.Last = b.receipts[partStart:], b.indexes[partStart:], b.last[partStart:]
	}
	u.groups = u.groups[groupCount:]
	return response
}

// appendReceipts adds updates, or the batch's refusals if there are none.
func (b *responseBuilder) appendReceipts(batch *streamBatch, updates []receipt.Update) {
	if len(updates) == 0 {
		b.receipts, b.indexes = append(b.receipts, batch.Refusals...), append(b.indexes, batch.RefusedIndexes...)
		for range batch.Refusals {
			b.last = append(b.last, true)
		}
	}
	for index := range updates {
		update := &updates[index]
		b.receipts = append(b.receipts, b.converter.BuildReceipt(&batch.Keys[update.Index], &update.Receipt, batch.omitKeys, batch.SuspendedShards))
		b.indexes, b.last = append(b.indexes, batch.Indexes[update.Index]), append(b.last, update.Last)
	}
}
