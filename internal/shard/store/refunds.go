package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// Each successful refund records the total of the earlier ones, so the newest gives a payment's total. The
// ID tree lists, under a fingerprint of the payment and its payee, the last such refund of each block.
//
// Tables that were written before format 3 list every refund under the payment's own key instead. No more of these
// legacy refunds are added. Their newest one is found the same way, except that the refunds of a split's other payees
// may lie before it; a long scan is therefore cached. Replicas have changed format at different blocks, so a move of
// the cold boundary may change which refunds are legacy ones.

type legacyRefundKey struct {
	payment block.Payment
	// coldNumber is the store's when the scan started.
	coldNumber block.Number
}

// maxUncachedLegacyRefunds is the number of legacy refunds that a read may skip without caching its result.
const maxUncachedLegacyRefunds = 16

// GetPaymentTotals returns the totals of a payment
// after block number. Its cost does not depend on the number of refunds. It fails as FindRecords does.
func (s *Store) GetPaymentTotals(payment block.Payment, number block.Number) (block.PaymentTotals, error) {
	for {
		coldNumber := s.trees[idTree].GetCold().Number
		totals, err := s.readPaymentTotals(legacyRefundKey{payment: payment, coldNumber: block.Number(coldNumber)}, number)
		if s.trees[idTree].GetCold().Number == coldNumber {
			return totals, err
		}
	}
}

// SumRefunds returns PaymentTotals.Refunded for each of payments. It reads no record of a payment without refunds.
func (s *Store) SumRefunds(payments []block.Payment, number block.Number) ([]uint64, error) {
	fingerprints, entryCounts := make([]uint64, 0, 2*len(payments)), make([]uint8, 2*len(payments))
	for index := range payments {
		fingerprints = append(fingerprints, computeFingerprint(&payments[index].Key, s.catalog.seed), computeRefundFingerprint(payments[index], s.catalog.seed))
	}
	// The reads of single payments overlap their requests to the location, so the count is only for local tables.
	isCounted := s.ctx == nil
	if isCounted {
		err := s.trees[idTree].FindEntries(fingerprints, func(keyIndex int, _ index.Entry) bool {
			entryCounts[keyIndex]++
			return entryCounts[keyIndex] < 2
		})
		if err != nil {
			return nil, err
		}
	}
	amounts := make([]uint64, len(payments))
	return amounts, s.ForEachRead(len(payments), func(index int) error {
		// A legacy refund would be a second entry of the payment's key.
		if isCounted && entryCounts[2*index] < 2 && entryCounts[2*index+1] == 0 {
			return nil
		}
		totals, err := s.GetPaymentTotals(payments[index], number)
		amounts[index] = totals.Refunded
		return err
	})
}

func (s *Store) readPaymentTotals(key legacyRefundKey, number block.Number) (totals block.PaymentTotals, err error) {
	payment := key.payment
	hasLegacyRefunds := false
	err = s.findRecords([]block.Key{payment.Key}, func(_ int, record Record) {
		if record.Number <= number {
			totals = totals.Add(record.sumTotals(payment))
		}
	}, func(int) { hasLegacyRefunds = true })
	if err != nil {
		return block.PaymentTotals{}, err
	}
	newest, _, err := s.findNewestRefund(computeRefundFingerprint(payment, s.catalog.seed), payment, number)
	if totals.Paid == 0 { // A refund may have survived the loss of its payment, which the leader's backlog may have again.
		return block.PaymentTotals{Refunded: newest.total}, err
	}
	var legacy refundTotal
	if err == nil && hasLegacyRefunds {
		legacy, err = s.findNewestLegacyRefund(key, number)
	}
	totals.Refunded = max(newest.total, legacy.total)
	return totals, err
}

// refundTotal is the sum of a payment's refunds through block number. It is zero without a refund.
type refundTotal struct {
	total  uint64
	number block.Number
}

// findNewestRefund searches the entries of fingerprint up to block number. It also counts those that it skips.
func (s *Store) findNewestRefund(fingerprint uint64, payment block.Payment, number block.Number) (newest refundTotal, skipCount int, _ error) {
	reader := recordReader{store: s}
	err := s.trees[idTree].ScanEntries(index.Query{Key: fingerprint, Last: uint64(number), IsDescending: true}, func(entry index.Entry) bool {
		record, isRead := reader.readRecord(entry)
		if refund := record.Operation; isRead && record.isRefundOf(payment.Key) && refund.From == payment.Payee {
			// A recovered refund records only the earlier ones of its own block.
			newest = refundTotal{total: newest.total + refund.Details.Resolved.RefundedAmount + refund.Amount, number: max(newest.number, record.Number)}
			return refund.IsRecovered()
		}
		skipCount++
		return isRead
	})
	return newest, skipCount, cmp.Or(err, reader.err)
}

func (s *Store) findNewestLegacyRefund(key legacyRefundKey, number block.Number) (newest refundTotal, err error) {
	payment := key.payment
	fingerprint := computeFingerprint(&payment.Key, s.catalog.seed)
	if cached, isCached := s.legacyRefunds.Load(key); isCached {
		newest = cached.(refundTotal)
	} else {
		var skipCount int
		if newest, skipCount, err = s.findNewestRefund(fingerprint, payment, math.MaxUint64); err == nil && skipCount > maxUncachedLegacyRefunds {
			s.legacyRefunds.Store(key, newest)
		}
	}
	if newest.number > number {
		newest, _, err = s.findNewestRefund(fingerprint, payment, number)
	}
	return newest, err
}

func computeRefundFingerprint(payment block.Payment, seed uint64) uint64 {
	const goldenRatioMultiplier = 0x9e3779b97f4a7c15
	return computeFingerprint(&payment.Key, seed^uint64(payment.Payee)*goldenRatioMultiplier)
}

// addRefundEntries adds an entry of the ID tree for the body's last successful refund of each payment. It requires recordValues.
func (b *commitBuffers) addRefundEntries(body *block.Body, seed uint64) {
	if b.refundedPayments == nil {
		b.refundedPayments = make(map[block.Payment]struct{})
	}
	clear(b.refundedPayments)
	for position := range slices.Backward(body.Operations) {
		refund := &body.Operations[position]
		if refund.Kind != block.KindRefund || refund.Result != block.ResultOK {
			continue
		}
		payment, previousCount := refund.GetRefundedPayment(), len(b.refundedPayments)
		b.refundedPayments[payment] = struct{}{}
		if len(b.refundedPayments) > previousCount {
			entry := index.Entry{Key: computeRefundFingerprint(payment, seed), Number: uint64(body.Number), Values: b.recordValues[position]}
			b.entries[idTree] = append(b.entries[idTree], entry)
		}
	}
}

func (r *Record) isRefundOf(key block.Key) bool {
	refund := r.Operation
	return refund != nil && refund.Kind == block.KindRefund && refund.Result == block.ResultOK && refund.Details.Target == key
}

// sumTotals returns the record's share of the totals of payment.
func (r *Record) sumTotals(payment block.Payment) (sum block.PaymentTotals) {
	addIfMatching := func(visited block.Payment, totals block.PaymentTotals) {
		if visited == payment {
			sum = sum.Add(totals)
		}
	}
	if r.Credit != nil {
		r.Credit.VisitPaymentTotals(addIfMatching)
	} else {
		r.Operation.VisitPaymentTotals(addIfMatching)
	}
	return sum
}
