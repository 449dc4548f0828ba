package worker

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// decodeHeaders returns the job's headers and their hashes, if they form a run that fits one proof.
func decodeHeaders(job *wire.ProofJob, chainID block.Hash) ([]block.Header, []block.Hash, error) {
	blockCount := len(job.GetBlocks())
	if blockCount == 0 || blockCount > block.MaxRunBlocks {
		return nil, nil, fmt.Errorf("job has %d blocks, expected 1 to %d", blockCount, block.MaxRunBlocks)
	}
	if job.GetIterations() == 0 || job.GetIterations() > proof.MaxIterations {
		return nil, nil, fmt.Errorf("job has %d iterations, expected 1 to %d", job.GetIterations(), proof.MaxIterations)
	}
	headers, hashes, weight := make([]block.Header, blockCount), make([]block.Hash, blockCount), 0
	for index, encoded := range job.GetBlocks() {
		header, reader := &headers[index], codec.NewReader(encoded.GetHeader())
		header.Decode(reader)
		if err := reader.Finish(); err != nil {
			return nil, nil, fmt.Errorf("decode header %d of the job: %w", index, err)
		}
		if header.ChainID != chainID {
			return nil, nil, fmt.Errorf("block %d has chain ID %s, expected %s", header.Number, header.ChainID, chainID)
		}
		if index > 0 && (header.Shard != headers[0].Shard || header.ParentHash != hashes[index-1] || header.OldRoot != headers[index-1].NewRoot) {
			return nil, nil, fmt.Errorf("block %d of shard %d does not extend the previous block of the job", header.Number, header.Shard)
		}
		hashes[index] = header.Hash()
		weight += header.Weight
	}
	if weight > block.MaxWeight {
		return nil, nil, fmt.Errorf("job has weight %d, above the limit of %d", weight, block.MaxWeight)
	}
	return headers, hashes, nil
}

// verifyBlocks re-executes every block of the job from its witness.
func verifyBlocks(job *wire.ProofJob, headers []block.Header) error {
	for index, encoded := range job.GetBlocks() {
		if err := state.VerifyBlock(&headers[index], encoded.GetBody(), encoded.GetWitness()); err != nil {
			return fmt.Errorf("block %d of shard %d: %w", headers[index].Number, headers[index].Shard, err)
		}
	}
	return nil
}
