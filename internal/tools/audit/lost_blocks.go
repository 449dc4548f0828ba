package audit

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// SubstitutedRange has consecutive blocks of one shard whose bodies were lost. Their headers are proven. Their substitutes are not, and
// were re-executed.
type SubstitutedRange struct {
	Shard       uint32 `json:"shard"`
	FirstNumber uint64 `json:"first_number"`
	LastNumber  uint64 `json:"last_number"`
}

// inferredPayouts checks that refunds prove each block.NewInferredPayout. Its execution cannot, since they may be in later substitutes.
type inferredPayouts struct {
	// unprovenAmounts has the payouts less their refunds so far.
	unprovenAmounts map[block.Payment]uint64
	// epoch is that of the last substitute.
	epoch block.Epoch
}

func (p *inferredPayouts) addSubstitute(body *block.Body, shardCount int) {
	if p.unprovenAmounts == nil || body.Epoch.Generation() != p.epoch.Generation() {
		p.unprovenAmounts = map[block.Payment]uint64{}
	}
	p.epoch = body.Epoch
	for index := range body.Operations {
		if payout := &body.Operations[index]; payout.IsInferredPayout(shardCount) {
			p.unprovenAmounts[block.Payment{Key: payout.Key(), Payee: payout.Details.Legs[0].To}] += payout.Amount
		}
	}
	for index := range body.Operations {
		refund := &body.Operations[index]
		if refund.Kind != block.KindRefund {
			continue
		}
		if payment := refund.GetRefundedPayment(); p.unprovenAmounts[payment] > refund.Amount {
			p.unprovenAmounts[payment] -= refund.Amount
		} else {
			delete(p.unprovenAmounts, payment)
		}
	}
}

// endLoss takes a block that is no substitute. If that starts a generation, a restore may have lost the substitutes with the refunds.
func (p *inferredPayouts) endLoss(header *block.Header) error {
	count := len(p.unprovenAmounts)
	p.unprovenAmounts = nil
	if count > 0 && header.Epoch.Generation() == p.epoch.Generation() {
		return fmt.Errorf("the substitutes before block %d of shard %d have %d payouts that exceed their refunds", header.Number, header.Shard, count)
	}
	return nil
}

// replayBody re-executes a block or its substitute.
func (s *shardAuditor) replayBody(header *block.Header, encoded []byte) (*state.SealedBlock, error) {
	if !block.IsSubstitute(encoded) {
		if err := s.inferredPayouts.endLoss(header); err != nil {
			return nil, err
		}
		return s.builder.ReplayBlock(header, encoded)
	}
	body, err := block.DecodeBody(encoded)
	if err != nil {
		return nil, err
	}
	if err := body.CheckSubstitute(header); err != nil {
		return nil, err
	}
	if header.ParentHash != s.builder.GetTipHash() {
		return nil, fmt.Errorf("block %d of shard %d has the parent %s, expected %s", header.Number, header.Shard, header.ParentHash, s.builder.GetTipHash())
	}
	if err := s.builder.FollowBlock(header, encoded); err != nil {
		return nil, err
	}
	s.inferredPayouts.addSubstitute(body, s.builder.State().ShardCount())
	if last := len(s.substitutedRanges) - 1; last >= 0 && s.substitutedRanges[last].LastNumber+1 == uint64(header.Number) {
		s.substitutedRanges[last].LastNumber++
	} else {
		s.substitutedRanges = append(s.substitutedRanges, SubstitutedRange{uint32(header.Shard), uint64(header.Number), uint64(header.Number)})
	}
	outbox, err := state.BuildOutbox(body, s.builder.State().ShardCount())
	return &state.SealedBlock{Outbox: outbox, Body: body}, err
}

// recordRecovered is recordOperation for an operation of a substitute, which relies on no input of a leader. usedKeys has those of the
// substitute's earlier operations, since a split has one for each credit.
func (l *factLog) recordRecovered(operation *block.Operation, shard block.ShardID, usedKeys map[block.Key]bool) {
	// What remains of a split's escrow ends with a record of the same key.
	mayBeReturned := operation.IsPartlyLost() && operation.GetStage() == block.StagePayout
	if key := operation.Key(); operation.Kind.HasID() && !usedKeys[key] && !mayBeReturned {
		usedKeys[key] = true
		l.appendFact(&fact{kind: factKeyUse, key: key, scope: uint64(shard)})
	}
	if operation.Kind == block.KindRefund {
		l.appendFact(&fact{kind: factRecoveredRefund, key: operation.Details.Target, scope: uint64(operation.From), amount: operation.Amount})
	}
}
