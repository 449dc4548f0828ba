package lostblocks

import (
	"fmt"
	"slices"
)

// checkInvariants requires that no shard is down. It judges by the bodies and the substitutes, which are the history from now on.
func (w *world) checkInvariants() error {
	for _, check := range []func() error{w.checkConservation, w.checkDelivery, w.checkPayments, w.checkAccountIDs} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) checkConservation() error {
	var sums [assetCount]int
	for shard := range shardCount {
		actual := w.getTip(shard).body.state.sumBalances()
		if actual != w.totals[shard] {
			return fmt.Errorf("totals: shard %d has %v, but the orderers have %v", shard, actual, w.totals[shard])
		}
		for asset, sum := range actual {
			sums[asset] += sum
		}
		for _, queued := range w.inboxes[shard] {
			for _, sent := range queued.credits {
				sums[sent.to.asset] += sent.amount
			}
		}
	}
	if expected := shardCount * openingAccountCount * openingBalance; slices.ContainsFunc(sums[:], func(sum int) bool { return sum != expected }) {
		return fmt.Errorf("conservation: the assets sum to %v, expected %d each", sums, expected)
	}
	return nil
}

// checkDelivery requires that each shard has consumed, or still has queued, exactly what was sent to it.
func (w *world) checkDelivery() error {
	for shard := range shardCount {
		var sent, received []credit
		for _, ordered := range w.chain {
			if ordered.shard != shard {
				sent = append(sent, listSegment(ordered.body.payments, shard)...)
				continue
			}
			for _, consumed := range ordered.body.consumed {
				received = append(received, consumed.credits...)
			}
		}
		for _, queued := range w.inboxes[shard] {
			received = append(received, queued.credits...)
		}
		if !slices.Equal(sent, received) {
			return fmt.Errorf("delivery: shard %d has received %v, expected %v", shard, received, sent)
		}
	}
	return nil
}

// checkPayments requires that no ID pays twice, and that no hold, payment or escrow pays out more than it may.
func (w *world) checkPayments() error {
	isPaid, captures := map[credit]bool{}, map[operationKey]operationKey{}
	escrows, refunds, paidAmounts := map[operationKey]int{}, map[refundedPayment]int{}, map[refundedPayment]int{}
	for _, ordered := range w.chain {
		for _, sent := range ordered.body.payments {
			if isPaid[sent] {
				return fmt.Errorf("duplicate: %+v is paid twice", sent)
			}
			isPaid[sent] = true
			switch sent.kind {
			case kindCapture:
				if first, isCaptured := captures[sent.target]; isCaptured && first != sent.operationKey {
					return fmt.Errorf("hold: %v is captured by %v and %v", sent.target, first, sent.operationKey)
				}
				captures[sent.target] = sent.operationKey
			case kindRefund:
				refunds[refundedPayment{sent.target, sent.from}] += sent.amount
			case kindEscrow:
				escrows[sent.operationKey] += sent.amount
			case kindPayout, kindReturn:
				escrows[sent.operationKey] -= sent.amount
				if escrows[sent.operationKey] < 0 {
					return fmt.Errorf("escrow: %v pays out more than its payer has paid", sent.operationKey)
				}
			default:
			}
			paidAmounts[refundedPayment{sent.operationKey, sent.to}] += sent.amount
		}
	}
	// A refund may survive a payment that was sent and consumed only in lost blocks.
	for payment, refunded := range refunds {
		if paid := paidAmounts[payment]; paid > 0 && refunded > paid {
			return fmt.Errorf("refund: %d of %v is refunded, but it has paid %d", refunded, payment, paid)
		}
	}
	return nil
}

func (w *world) checkAccountIDs() error {
	for position, id := range w.issuedIDs {
		if slices.Contains(w.issuedIDs[:position], id) {
			return fmt.Errorf("account: %v is issued twice", id)
		}
	}
	return nil
}
