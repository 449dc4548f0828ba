package chain

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// verifiedRun is a run of one shard whose outboxes are full and match their headers, and whose proof is valid.
// The proof starts with the run's first block, so the capacity limits all blocks that one proof can ever order. It
// may cover later blocks too.
type verifiedRun struct {
	*block.Run
	hashes []block.Hash
	claim  proof.Claim
}

func (s *State) applyRun(run *verifiedRun, timestamp block.Timestamp) ([]Event, error) {
	shard := run.Blocks[0].Header.Shard
	current, err := s.getShard(shard)
	if err != nil {
		return nil, err
	}
	// A run may overlap ordered blocks, because two proofs can group the same blocks differently.
	first := slices.Index(run.hashes, current.Hash) + 1
	if first == len(run.Blocks) {
		return nil, nil
	}
	if IsSealed(s.Config) {
		return nil, ErrSealed
	}
	status, inbox := *current, s.inboxes[shard]
	for index := first; index < len(run.Blocks); index++ {
		candidate := &run.Blocks[index]
		if inbox, err = s.checkBlock(candidate, &status, inbox); err != nil {
			return nil, fmt.Errorf("block %d of shard %d: %w", candidate.Header.Number, shard, err)
		}
		if err := CheckLimitRules(s.Config, &candidate.Header); err != nil {
			return nil, err
		}
		status.setTip(&candidate.Header, run.hashes[index])
	}
	if err := CheckProofPolicy(s.Config, run.claim); err != nil {
		return nil, err
	}

	clear(s.inboxes[shard][:len(s.inboxes[shard])-len(inbox)])
	s.inboxes[shard] = inbox
	events := make([]Event, 0, len(run.Blocks)-first)
	for index := first; index < len(run.Blocks); index++ {
		events = append(events, Event{Block: s.orderBlock(&run.Blocks[index], run.hashes[index], timestamp)})
	}
	return events, nil
}

// CheckProofPolicy checks a verified proof's key, iteration count and number of blocks against config.
// Pinning is a scheduling rule, so a prover's proof is accepted for any shard.
func CheckProofPolicy(config *wire.Config, claim proof.Claim) error {
	publicKey, iterations, blockCount := []byte(claim.PublicKey), claim.Iterations, claim.BlockCount
	index := slices.IndexFunc(config.GetProvers(), func(prover *wire.ProverConfig) bool {
		return bytes.Equal(prover.GetPublicKey(), publicKey)
	})
	blockLimit := int(config.GetMaxBlocksPerProof())
	switch {
	case index < 0:
		return fmt.Errorf("%w: key %x is not registered", ErrInvalidProof, publicKey)
	case config.GetProvers()[index].GetRevoked():
		return fmt.Errorf("%w: the key of %s is revoked", ErrInvalidProof, config.GetProvers()[index].GetName())
	case iterations < config.GetProofIterations():
		return fmt.Errorf("%w: it has %d iterations, expected at least %d", ErrInvalidProof, iterations, config.GetProofIterations())
	case blockLimit != 0 && blockCount > blockLimit:
		return fmt.Errorf("%w: it covers %d blocks, but max_blocks_per_proof is %d", ErrInvalidProof, blockCount, blockLimit)
	}
	return nil
}

// checkBlock checks candidate as the successor of status, and returns the segments of inbox that it
// leaves unconsumed.
func (s *State) checkBlock(candidate *block.RunBlock, status *ShardStatus, inbox []queuedSegment) ([]queuedSegment, error) {
	header := &candidate.Header
	if header.ChainID != s.ChainID {
		return nil, fmt.Errorf("%w: chain ID is %s, expected %s", ErrInvalid, header.ChainID, s.ChainID)
	}
	if err := status.checkSuccessor(header); err != nil {
		return nil, err
	}
	if newest := GetBlockFormat(s.Config); header.Format > newest {
		return nil, fmt.Errorf("%w: format is %s, but the active version is %s", ErrInvalid, header.Format, newest)
	}
	before := status.ListAssets()
	after := before.ApplyHeader(header)
	if err := checkAccountCounts(header, before, after); err != nil {
		return nil, err
	}
	var consumed assetAmounts
	remaining, err := checkInbox(header, status, inbox, &consumed)
	if err != nil {
		return nil, err
	}
	return remaining, s.checkConservation(candidate, before, after, &consumed)
}

// checkInbox makes delivery exactly-once: the block must consume a prefix of inbox, in whole segments.
// It returns the rest of inbox, and adds the amounts of that prefix to consumed.
func checkInbox(header *block.Header, status *ShardStatus, inbox []queuedSegment, consumed *assetAmounts) ([]queuedSegment, error) {
	cursor, hash := status.InboxCursor, status.InboxHash
	for ; cursor < header.InboxCursor && len(inbox) > 0; inbox = inbox[1:] {
		segment := &inbox[0]
		cursor, hash = cursor+segment.count, block.ExtendInboxHash(hash, segment.height, segment.hash)
		consumed.addAll(&segment.amounts)
	}
	switch {
	case cursor != header.InboxCursor:
		return nil, fmt.Errorf("%w: inbox cursor is %d, expected a segment boundary from %d to %d",
			ErrInvalid, header.InboxCursor, status.InboxCursor, status.InboxEnd)
	case hash != header.InboxHash:
		return nil, fmt.Errorf("%w: inbox hash at cursor %d is %s, expected %s", ErrInvalid, cursor, header.InboxHash, hash)
	}
	return inbox, nil
}

// subtractOutbox checks each credit of the block and subtracts its amount from money.
func (s *State) subtractOutbox(candidate *block.RunBlock, money *assetAmounts) error {
	source, shardCount := candidate.Header.Shard, len(s.Shards)
	for _, segment := range candidate.Outbox {
		for _, credit := range segment.ListSummaries() {
			asset := credit.To.Asset(shardCount)
			remaining := money.getAmount(asset)
			switch {
			case segment.Destination == source || credit.To.Shard(shardCount) != segment.Destination:
				return fmt.Errorf("%w: a credit to account %d is addressed to shard %d", ErrInvalid, credit.To, segment.Destination)
			case credit.Kind == block.KindEscrow && !credit.To.IsEscrow(shardCount), credit.Kind != block.KindEscrow && !s.HasAccount(credit.To):
				return fmt.Errorf("%w: payee %d does not exist", ErrInvalid, credit.To)
			case credit.From == 0 || credit.From.Shard(shardCount) != source:
				return fmt.Errorf("%w: payer %d is not an account of the shard", ErrInvalid, credit.From)
			case credit.From.Asset(shardCount) != asset:
				return fmt.Errorf("%w: payer %d does not have asset %d of payee %d", ErrInvalid, credit.From, asset, credit.To)
			case credit.Amount == 0 || credit.Amount > *remaining:
				return fmt.Errorf("%w: credit amount is %d, expected 1 to %d", ErrInvalid, credit.Amount, *remaining)
			}
			*remaining -= credit.Amount
		}
	}
	return nil
}

func (s *State) orderBlock(candidate *block.RunBlock, hash block.Hash, timestamp block.Timestamp) *OrderedBlock {
	height := s.Height + 1
	ordered := &OrderedBlock{Outbox: slices.Clone(candidate.Outbox), Entry: block.Entry{
		Header:    candidate.Header,
		Height:    height,
		Timestamp: timestamp,
		ChainHash: block.ExtendChainHash(s.ChainHash, height, timestamp, hash),
	}}
	s.recordBlock(ordered, hash)
	for index := range ordered.Outbox {
		segment := &ordered.Outbox[index]
		s.inboxes[segment.Destination] = append(s.inboxes[segment.Destination], newQueuedSegment(height, segment, len(s.Shards)))
		segment.Credits, segment.Summaries = nil, nil
	}
	return ordered
}
