package query

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// checkoutHistory edits a merchant's payments, which arrive at 10,000/s. All have a reference, and one in ten has a random
// ID in place of a UUIDv7. One in 100 becomes a refund of the first local payment, and one in 100 an open hold.
type checkoutHistory struct {
	random           *rand.Rand
	count            uint64
	refunded         *block.Operation
	refundCount      uint64
	uuidv7, randomID []block.Operation
	holds            []block.Operation
}

func (h *checkoutHistory) editPayment(payment *block.Operation) {
	const startMilliseconds, refundedAmount = 1_800_000_000_000, 1 << 29
	h.count++
	binary.BigEndian.PutUint64(payment.ID[:], (startMilliseconds+h.count/10)<<16|0x7000)
	binary.BigEndian.PutUint64(payment.ID[8:], h.random.Uint64()>>2|1<<63)
	payment.Reference = "order-" + strconv.FormatUint(h.count, 10)
	switch isLocal := payment.From.Shard(merchantShardCount) == 1; {
	case !isLocal:
	case h.refunded == nil:
		payment.Amount, h.refunded = refundedAmount, payment
	case h.count%100 == 0:
		payment.Kind, payment.From, payment.To = block.KindRefund, merchant, h.refunded.From
		payment.Details = &block.Details{Target: h.refunded.Key(), Resolved: block.Resolved{PaidAmount: refundedAmount, RefundedAmount: h.refundCount}}
		h.refundCount++
		return
	case h.count%100 == 1:
		payment.Kind, payment.Details = block.KindHold, &block.Details{ExpiresAt: block.Timestamp(time.Hour.Microseconds())}
		h.holds = append(h.holds, *payment)
		return
	}
	samples := &h.uuidv7
	if h.count%10 == 5 {
		binary.BigEndian.PutUint64(payment.ID[:], h.random.Uint64()|1<<63)
		samples = &h.randomID
	}
	if h.random.IntN(50) == 0 {
		*samples = append(*samples, *payment)
	}
}

// BenchmarkPaymentReads times the replica's part of each way to find a payment, on a small and a large history.
func BenchmarkPaymentReads(b *testing.B) {
	for _, blockCount := range []int{10, *merchantBlockCount} {
		b.Run(fmt.Sprintf("payments=%d", 1000*blockCount), func(b *testing.B) {
			h := &checkoutHistory{random: rand.New(rand.NewPCG(6, 6))}
			view := newMerchantView(b, vfs.Default, 625_000, blockCount, 1000, h.editPayment)
			// measure times the query for a random one of samples, and requires a result.
			measure := func(name string, samples []block.Operation, countResults func(*block.Operation) int) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						if sample := &samples[h.random.IntN(len(samples))]; countResults(sample) == 0 {
							b.Fatalf("operation %+v is not found", sample)
						}
					}
				})
			}
			getAnswer := func(request *wire.ShardQuery) *wire.ShardAnswer {
				answer, err := Answer(view, view.Height, request)
				requireNoError(b, err)
				return answer
			}
			countEntries := func(id []byte, reference string) int {
				statement := &wire.StatementQuery{Account: uint64(merchant), Limit: 100, Id: id, Reference: reference}
				return len(getAnswer(&wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}}).GetStatement().GetEntries())
			}
			measure("by_reference", h.uuidv7, func(payment *block.Operation) int { return countEntries(nil, payment.Reference) })
			measure("by_uuidv7", h.uuidv7, func(payment *block.Operation) int { return countEntries(payment.ID[:], "") })
			measure("by_random_id", h.randomID, func(payment *block.Operation) int { return countEntries(payment.ID[:], "") })
			measure("details", h.holds, func(hold *block.Operation) int {
				keys := &wire.OperationsQuery{Keys: []*wire.OperationQuery{EncodeKey(hold.Key())}}
				return len(getAnswer(&wire.ShardQuery{Query: &wire.ShardQuery_Operations{Operations: keys}}).GetOperations()[0])
			})
			measure("refunded_total", []block.Operation{*h.refunded}, func(payment *block.Operation) int {
				refunds := &wire.RefundsQuery{Keys: []*wire.OperationQuery{EncodeKey(payment.Key())}, Payees: []uint64{uint64(merchant)}}
				return int(getAnswer(&wire.ShardQuery{Query: &wire.ShardQuery_Refunds{Refunds: refunds}}).GetRefundedAmounts()[0])
			})
			measure("open_holds", h.holds, func(hold *block.Operation) int {
				holds := &wire.HoldsQuery{Account: uint64(hold.From), FirstSlot: 1, Limit: 100}
				return len(getAnswer(&wire.ShardQuery{Query: &wire.ShardQuery_Holds{Holds: holds}}).GetHolds().GetHolds())
			})
		})
	}
}
