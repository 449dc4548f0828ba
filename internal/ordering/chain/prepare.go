package chain

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Prepare makes the checks that need no state: it decodes and hashes a run and verifies its proof.
// It is deterministic and safe for concurrent use, so it can run ahead of State.Apply. The caller must
// not modify command afterwards.
func Prepare(command *wire.Command, verifier proof.Verifier) (*Prepared, error) {
	if encoded, isRun := command.GetCommand().(*wire.Command_Run); isRun {
		run, err := verifyRun(encoded.Run, verifier)
		if err != nil {
			return nil, err
		}
		return &Prepared{run: run}, nil
	}
	if recovery := command.GetForcedRecovery(); recovery != nil {
		return &Prepared{recovery: recovery}, nil
	}
	if command.GetEpochClaim() == nil && command.GetConfigChange().GetConfig() == nil {
		return nil, fmt.Errorf("%w: it has no run, epoch claim or config", ErrInvalid)
	}
	return &Prepared{epochClaim: command.GetEpochClaim(), configChange: command.GetConfigChange()}, nil
}

// Run returns the command's decoded run, or nil for a command of another kind.
func (p *Prepared) Run() *block.Run {
	if p.run == nil {
		return nil
	}
	return p.run.Run
}

func verifyRun(encoded []byte, verifier proof.Verifier) (*verifiedRun, error) {
	run, err := block.DecodeRun(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	hashes, weight := make([]block.Hash, len(run.Blocks)), 0
	for index := range run.Blocks {
		header := &run.Blocks[index].Header
		if err := checkFullOutbox(&run.Blocks[index]); err != nil {
			return nil, fmt.Errorf("block %d of shard %d: %w", header.Number, header.Shard, err)
		}
		if index > 0 && (header.Shard != run.Blocks[0].Header.Shard || header.ParentHash != hashes[index-1]) {
			return nil, fmt.Errorf("%w: block %d of shard %d does not extend the previous block of its run",
				ErrInvalid, header.Number, header.Shard)
		}
		hashes[index] = header.Hash()
		weight += header.Weight
	}
	if weight > block.MaxWeight {
		return nil, fmt.Errorf("%w: it covers a weight of %d, above the limit of %d", ErrInvalidProof, weight, block.MaxWeight)
	}
	claim, err := verifier.Verify(hashes, run.Proof)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return &verifiedRun{Run: run, hashes: hashes, claim: claim}, nil
}

func checkFullOutbox(candidate *block.RunBlock) error {
	for _, segment := range candidate.Outbox {
		if segment.Credits == nil && segment.Summaries == nil {
			return fmt.Errorf("%w: the segment for shard %d is pruned", ErrInvalid, segment.Destination)
		}
	}
	return checkOutboxRoot(&candidate.Header, candidate.Outbox)
}
