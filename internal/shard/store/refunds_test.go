package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
	"github.com/pollard-pay/pollard/internal/shard/store/storetest"
)

// refundHistory is a split to three payees, followed by refunds of 1 from the same block on.
type refundHistory struct {
	*history
	// payments[0] is refunded often, payments[1] once at the start, and payments[2] never.
	payments [3]block.Payment
	// totals[n] has the payments' totals after block n.
	totals [][3]block.PaymentTotals
}

func newRefundHistory(payer block.AccountID, blockCount, refundsPerBlock int) *refundHistory {
	const legAmount = 100_000
	h := &refundHistory{history: &history{generator: newGenerator(1, 40, 0)}, totals: make([][3]block.PaymentTotals, 1)}
	split := block.Operation{Kind: block.KindSplit, ID: h.drawID(), From: payer, Amount: 3 * legAmount, Details: new(block.Details)}
	var totals [3]block.PaymentTotals
	for position := range h.payments {
		h.payments[position] = block.Payment{Key: split.Key(), Payee: block.NewAccountID(testShard, uint64(1+position), testShardCount)}
		split.Details.Legs = append(split.Details.Legs, block.Leg{To: h.payments[position].Payee, Amount: legAmount})
		totals[position].Paid = legAmount
	}
	executeRefund := func(position int, amount uint64) {
		resolved := block.Resolved{PaidAmount: legAmount, RefundedAmount: totals[position].Refunded}
		if h.builder.Execute(&block.Operation{
			Kind: block.KindRefund, ID: h.drawID(), From: h.payments[position].Payee, To: split.From, Amount: amount,
			Details: &block.Details{Target: split.Key(), Resolved: resolved},
		}).Result == block.ResultOK {
			totals[position].Refunded += amount
		}
	}
	for number := range blockCount {
		h.builder.OpenBlock(1)
		if number == 0 {
			h.deliverSplit(&split)
			executeRefund(1, 7)
		}
		for range refundsPerBlock {
			executeRefund(0, 1)
		}
		executeRefund(0, legAmount)
		sealed := h.builder.Seal()
		entry := block.Entry{Header: sealed.Header, Height: block.Height(number + 1), Timestamp: (testStartMilliseconds + 1000) * 1000}
		h.blocks, h.totals = append(h.blocks, testBlock{entry: entry, body: sealed.Body, encoded: sealed.EncodedBody}), append(h.totals, totals)
	}
	return h
}

func (h *refundHistory) deliverSplit(split *block.Operation) {
	if split.From.Shard(testShardCount) == testShard {
		h.builder.Execute(split)
		return
	}
	segment := block.InboxSegment{Height: 1}
	split.VisitPayments(func(to block.AccountID, amount uint64) {
		segment.Credits = append(segment.Credits, split.NewCredit(to, amount))
	})
	h.builder.ConsumeSegment(segment)
}

// openStore commits all blocks. The ID tree lists the first legacyCount of them as formats 1 and 2 did.
func (h *refundHistory) openStore(t *testing.T, legacyCount int) *fixture {
	f := newFixture(t, h.history, 1)
	f.tuning = Tuning{}
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	seed := f.store.catalog.seed
	options := f.store.options.getTreeOptions(idTree, seed)
	options.Name = "replaced"
	tree, err := index.Open(options, nil, index.Cold{})
	requireNoError(t, err)
	for position, committed := range h.blocks {
		var buffers commitBuffers
		buffers.setIDEntries(committed.body, committed.body.VisitEncodings, seed)
		entries := buffers.entries[idTree]
		if position < legacyCount {
			// The operations' keys and the refunds' targets came before the credits.
			operationCount := len(committed.body.Operations)
			credits := entries[operationCount:len(buffers.recordValues)]
			entries = slices.Clip(entries[:operationCount])
			for recordIndex, operation := range committed.body.Operations {
				if operation.Kind == block.KindRefund && operation.Result == block.ResultOK {
					fingerprint := computeFingerprint(&operation.Details.Target, seed)
					entries = append(entries, index.Entry{Key: fingerprint, Number: uint64(position + 1), Values: buffers.recordValues[recordIndex]})
				}
			}
			entries = append(entries, credits...)
		}
		tree.AddEntries(entries)
		if position < legacyCount || position%3 == 0 {
			tree.FreezeMemtable()
			edit, err := tree.FlushMemtable(new([]index.Entry))
			requireNoError(t, err)
			tree.ApplyEdit(edit)
		}
	}
	f.store.trees[idTree] = tree
	return f
}

func TestPaymentTotalsAreCorrectAtEveryBlock(t *testing.T) {
	t.Parallel()
	t.Run("local payer", func(t *testing.T) { verifyPaymentTotals(t, newRefundHistory(testShard, 6, 20)) })
	t.Run("payer on another shard", func(t *testing.T) { verifyPaymentTotals(t, newRefundHistory(testShard+1, 6, 20)) })
}

func (h *refundHistory) requireTotals(t *testing.T, s *Store, condition string) {
	for number, expected := range slices.Backward(h.totals) {
		for position, payment := range h.payments {
			actual, err := s.GetPaymentTotals(payment, block.Number(number))
			if err != nil || actual != expected[position] {
				t.Fatalf("with %s, payment %d after block %d has %+v, %v, expected %+v", condition, position, number, actual, err, expected[position])
			}
			if sums, err := s.SumRefunds(h.payments[:], block.Number(number)); err != nil || sums[position] != expected[position].Refunded {
				t.Fatalf("with %s, the refunds after block %d are %v, %v, expected those of %+v", condition, number, sums, err, expected)
			}
		}
	}
}

// TestPaymentTotalsSpanColdBoundary has an exporter that changed format at another block than the reader.
func TestPaymentTotalsSpanColdBoundary(t *testing.T) {
	t.Parallel()
	h := newRefundHistory(testShard, 6, 20)
	for _, legacyCounts := range [][2]int{{0, 0}, {1, 5}, {5, 1}} {
		exporter, reader := h.openStore(t, legacyCounts[0]), h.openStore(t, legacyCounts[1]).store
		snapshot := exporter.exportAt(len(h.blocks), nil)
		*reader.options.Location.(*storetest.Location).Objects = *exporter.location.Objects
		descriptor, err := readDescriptor(t.Context(), exporter.location, testChainID, snapshot)
		requireNoError(t, err)
		for _, last := range h.blocks {
			reader.trees[idTree].SetCold(new(newColdInfo(&last.entry, descriptor)).getTreePart(idTree))
			h.requireTotals(t, reader.WithContext(t.Context()), fmt.Sprintf("legacy counts %v and cold block %d", legacyCounts, last.body.Number))
		}
	}
}

func verifyPaymentTotals(t *testing.T, h *refundHistory) {
	for legacyCount := range len(h.blocks) + 1 {
		s := h.openStore(t, legacyCount).store
		h.requireTotals(t, s, fmt.Sprintf("%d legacy blocks", legacyCount))
		stranger := block.Payment{Key: h.payments[0].Key, Payee: testShard + 9*testShardCount}
		if actual, err := s.GetPaymentTotals(stranger, 6); err != nil || actual != (block.PaymentTotals{}) {
			t.Fatalf("an account that is not a payee has %+v, %v, expected zero", actual, err)
		}
	}
}

// TestReadsOfAPaymentDoNotGrowWithItsRefunds counts allocations, since each record that is read takes one.
func TestReadsOfAPaymentDoNotGrowWithItsRefunds(t *testing.T) {
	const blockCount, maxAllocations = 4, 200
	h := newRefundHistory(testShard+1, blockCount, 1000)
	for _, legacyCount := range []int{0, blockCount / 2, blockCount} {
		s := h.openStore(t, legacyCount).store
		count := testing.AllocsPerRun(3, func() {
			requireNoError(t, s.FindRecords([]block.Key{h.payments[0].Key}, func(int, Record) {}))
			for _, payment := range h.payments {
				_, err := s.GetPaymentTotals(payment, blockCount)
				requireNoError(t, err)
			}
		})
		if count > maxAllocations {
			t.Errorf("with %d legacy blocks, four reads took %v allocations, expected at most %d", legacyCount, count, maxAllocations)
		}
	}
}
