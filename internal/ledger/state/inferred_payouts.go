package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// A surviving refund of a payment that still has an escrow proves that the escrow has paid that amount, so its return would repay the
// payer again. The first substitute that concerns the payment pays for the refunds of all lost blocks, so that it has one height.

// KeptRefunds has, for each payment, the sum of each payee's surviving refunds, in ascending order of the payees.
type KeptRefunds map[block.Key][]block.Leg

// AddCredits adds the refunds among credits, which a lost block of block.Format6 or later has sent.
func (k KeptRefunds) AddCredits(credits []block.Credit) {
	for index := range credits {
		refund := &credits[index]
		if refund.Kind != block.KindRefund {
			continue
		}
		key := block.Key{From: refund.To, ID: refund.GetDetails().TargetID}
		position, isListed := slices.BinarySearchFunc(k[key], refund.From, func(leg block.Leg, payee block.AccountID) int { return cmp.Compare(leg.To, payee) })
		if !isListed {
			k[key] = slices.Insert(k[key], position, block.Leg{To: refund.From})
		}
		k[key][position].Amount += refund.Amount
	}
}

// takePayouts removes each payment that one of operations refunds or pays out, and returns the payouts that its refunds would prove.
func (k KeptRefunds) takePayouts(operations []block.Operation, shardCount int) (payouts []block.Operation) {
	for index := range operations {
		operation := &operations[index]
		key := operation.Key()
		if operation.Kind == block.KindRefund {
			key = operation.Details.Target
		} else if operation.GetStage() != block.StagePayout {
			continue
		}
		for _, leg := range k[key] {
			payouts = append(payouts, block.NewInferredPayout(key, block.NewEscrowAccountID(leg.To.Shard(shardCount), leg.To.Asset(shardCount), shardCount), leg))
		}
		delete(k, key)
	}
	return payouts
}

// executeInferredPayouts executes each inferred payout of input as far as its payment has an escrow, and appends that to body. It
// follows the surviving credits of the same escrows.
func (s *State) executeInferredPayouts(input, body *block.Body) error {
	previousCount := len(body.Operations)
	for index := range input.Operations {
		proposed := &input.Operations[index]
		if body.Format < block.Format6 || !proposed.IsInferredPayout(s.shardCount) {
			continue
		}
		slot := s.findHoldSlot(proposed.Key())
		if slot == 0 {
			continue
		}
		open, payee := s.decodeHold(s.getHoldRecord(slot)), proposed.Details.Legs[0].To
		if !open.isEscrow() {
			continue
		}
		// The refunder of a split may have refunded more than the escrow has left.
		payout := block.NewInferredPayout(open.key, open.to, block.Leg{To: payee, Amount: min(proposed.Amount, open.amount)})
		if err := s.executeRecovered(&payout); err != nil {
			return err
		}
		if _, err := s.creditAccount(payee, payout.Amount, true); err != nil {
			return err
		}
		body.Operations = append(body.Operations, payout)
	}
	if count := len(body.Operations) - previousCount; count > 0 && body.Weight() > block.MaxWeight {
		return fmt.Errorf("%w: %d refunds of lost payouts take the substitute's weight above %d", ErrUndecidable, count, block.MaxWeight)
	}
	return nil
}
