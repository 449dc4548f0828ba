package block

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Run is what a shard leader submits for ordering: consecutive blocks under one proof.
type Run struct {
	Blocks []RunBlock
	Proof  []byte
}

// RunBlock is the part of a block that the orderers see.
type RunBlock struct {
	Header Header
	Outbox Outbox
}

// Encode returns the run's encoding.
func (r *Run) Encode() []byte {
	size := 8 + len(r.Proof)
	for index := range r.Blocks {
		size += HeaderBytes
		for _, segment := range r.Blocks[index].Outbox {
			size += segment.Count * typicalOperationBytes
		}
	}
	buffer := binary.AppendUvarint(append(make([]byte, 0, size), FormatVersion), uint64(len(r.Blocks)))
	for index := range r.Blocks {
		buffer = r.Blocks[index].Header.AppendEncoding(buffer)
		buffer = r.Blocks[index].Outbox.AppendEncoding(buffer, nil)
	}
	return codec.AppendString(buffer, r.Proof)
}

// DecodeRun is the inverse of Run.Encode. Proof aliases data, and segments have Summaries and Encoded instead of
// Credits. The caller checks that each outbox is full and matches its header.
func DecodeRun(data []byte) (*Run, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion(FormatVersion)
	run := &Run{Blocks: make([]RunBlock, reader.ReadCount("block count", MaxRunBlocks))}
	for index := range run.Blocks {
		run.Blocks[index].Header.Decode(reader)
		run.Blocks[index].Outbox = readOutbox(reader, (*Segment).readSummaries)
	}
	run.Proof = reader.ReadBytes("proof length", MaxProofBytes)
	if len(run.Blocks) == 0 {
		reader.Failf("block count is 0")
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode run: %w", err)
	}
	return run, nil
}
