package location

import (
	"iter"
	"runtime"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
)

const (
	// maxDecoderCount goroutines decode a writer's blocks, on at most half of the cores, since the node also serves payments.
	maxDecoderCount = 4
	// decodingBatchBlocks limits the results that wait for their replay.
	decodingBatchBlocks = 64
	// plainCreditBytes exceeds the encoding of most credits without details.
	plainCreditBytes = 32
)

// decodeForReplay yields the result of DecodeBlock for each of blocks, in order. Only the Body of a substitute has its
// operations and segments. It uses decoders concurrently.
func decodeForReplay(blocks []*pollardv1.RawBlock, shardCount int, decoders []block.BodyDecoder) iter.Seq2[*DecodedBlock, error] {
	return func(yield func(*DecodedBlock, error) bool) {
		for batch := range slices.Chunk(blocks, decodingBatchBlocks) {
			results, errs := make([]DecodedBlock, len(batch)), make([]error, len(batch))
			workerCount := min(len(decoders), len(batch), max(runtime.GOMAXPROCS(0)/2, 1))
			_ = parallel.ForEach(workerCount, workerCount, func(worker int) error {
				for index := worker; index < len(batch); index += workerCount {
					results[index], errs[index] = DecodeBlock(batch[index], shardCount, &decoders[worker])
					if errs[index] == nil {
						results[index].releaseDecoder(&decoders[worker])
					}
				}
				return nil
			})
			for index := range results {
				if !yield(&results[index], errs[index]) {
					return
				}
			}
		}
	}
}

// releaseDecoder makes b independent of decoder's next call. It also gives the credits the form in which the orderers' state
// checks and keeps them, which is most of the work of Replay.
func (b *DecodedBlock) releaseDecoder(decoder *block.BodyDecoder) {
	if b.Body.Substitute != nil {
		*decoder = block.BodyDecoder{}
		return
	}
	b.Body.Operations, b.Body.Segments = nil, nil
	for index := range b.outbox {
		segment := &b.outbox[index]
		segment.Encoded = segment.AppendCredits(make([]byte, 0, segment.Count*plainCreditBytes))
		segment.Summaries, segment.Credits = segment.ListSummaries(), nil
	}
}
