package audit

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// shardAuditor checks what concerns one shard alone: proofs and execution.
type shardAuditor struct {
	builder *state.Builder
	facts   *factLog
	epoch   block.Epoch
	// baseNumber and baseHash are those of the block with which builder starts, if that is not the genesis.
	baseNumber block.Number
	baseHash   block.Hash
	// Consecutive blocks may share a proof. run describes lastProof, and runWeight the blocks seen under it.
	lastProof         []byte
	run               evidence.ProvenRun
	runWeight         int
	proverKeys        []string
	substitutedRanges []SubstitutedRange
	inferredPayouts   inferredPayouts

	proofCount, operationCount, rejectionCount uint64
}

func (s *shardAuditor) checkBlock(ordered *orderedBlock) error {
	header := &ordered.entry.Header
	if header.Epoch < max(s.epoch, 1) {
		return fmt.Errorf("epoch %d of shard %d cannot follow epoch %d", header.Epoch, header.Shard, s.epoch)
	}
	s.epoch = header.Epoch
	if err := s.checkProof(ordered); err != nil {
		return err
	}
	body, outbox, err := s.executeBlock(ordered)
	if err != nil {
		return err
	}
	ordered.consumed, ordered.outbox, ordered.entry.Header = body.Segments, outbox, *body.GetEffectiveHeader(header)
	for index := range body.Operations {
		s.operationCount++
		operation := &body.Operations[index]
		if operation.Result != block.ResultOK {
			s.rejectionCount++
		}
		if operation.Result != block.ResultOK || operation.GetPaidAmount() < operation.Amount {
			ordered.rejections = append(ordered.rejections, new(*operation))
		}
	}
	return s.facts.recordBody(body, s.builder.State().ShardCount())
}

func (s *shardAuditor) checkProof(ordered *orderedBlock) (err error) {
	if ordered.isUnproven() {
		return nil
	}
	if proof := ordered.raw.GetProof(); s.proofCount == 0 || !bytes.Equal(proof, s.lastProof) {
		if s.run, err = evidence.VerifyProof(proof); err != nil {
			return fmt.Errorf("%w: %w", chain.ErrInvalidProof, err)
		}
		s.lastProof, s.runWeight = proof, 0
		s.proofCount++
		if key := hex.EncodeToString(s.run.PublicKey); !slices.Contains(s.proverKeys, key) {
			s.proverKeys = append(s.proverKeys, key)
		}
	}
	s.runWeight += ordered.entry.Header.Weight
	if s.runWeight > block.MaxWeight {
		return fmt.Errorf("the proof covers a weight of %d, above its capacity of %d", s.runWeight, block.MaxWeight)
	}
	if err := s.run.CheckCoverage(ordered.entry.Header.Hash()); err != nil {
		return err
	}
	if ordered.mayLackProof() {
		return nil // The configuration that was in force is lost too.
	}
	return cmp.Or(chain.CheckProofPolicy(ordered.policy, s.run.Claim), chain.CheckLimitRules(ordered.policy, &ordered.entry.Header))
}
