package chain

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A new epoch adopts the sealed, unordered blocks of earlier ones, so that a leader change loses neither their
// operations nor their proofs. The claim lists them, and the chain keeps those that
//
//   - extend the shard's tip, which may have moved since the claim was made, and
//   - could still have been ordered just before the claim.
//
// The second condition makes exclusion permanent: a block that one claim leaves out is reported as dropped, and
// no later claim can bring it back. model/epochs.pml checks the rule; journal/adoption.md has the alternatives.

// MaxAdoptedBlocks limits the list of one claim. The caps on a shard's backlog keep it shorter.
const MaxAdoptedBlocks = 256

// BlockID identifies a sealed block of a shard.
type BlockID struct {
	Epoch  block.Epoch
	Number block.Number
	Hash   block.Hash
}

// NewBlockID returns the identity of the block with the header.
func NewBlockID(header *block.Header) BlockID {
	return BlockID{Epoch: header.Epoch, Number: header.Number, Hash: header.Hash()}
}

// Encode returns the identity as a message.
func (id BlockID) Encode() *wire.BlockID {
	return &wire.BlockID{Epoch: uint64(id.Epoch), Number: uint64(id.Number), Hash: id.Hash[:]}
}

// DecodeBlockID is the inverse of BlockID.Encode.
func DecodeBlockID(message *wire.BlockID) BlockID {
	id := BlockID{Epoch: block.Epoch(message.GetEpoch()), Number: block.Number(message.GetNumber())}
	copy(id.Hash[:], message.GetHash())
	return id
}

// IsExcluded reports whether the block with the epoch and number is not ordered and never will be. It decides
// every drop and every discarded body. At or below the tip it returns false: there the ordered entry decides.
func (s *ShardStatus) IsExcluded(epoch block.Epoch, number block.Number) bool {
	if number <= s.Number || epoch >= s.Epoch {
		return false
	}
	index := number - s.Number - 1
	return index >= block.Number(len(s.Adopted)) || s.Adopted[index].Epoch != epoch
}

// SelectAdoptable returns the part of blocks that a claim would adopt in this state.
func (s *ShardStatus) SelectAdoptable(blocks *wire.BlockList) (adopted []BlockID) {
	listed := blocks.GetBlocks()
	first := slices.IndexFunc(listed, func(id *wire.BlockID) bool { return bytes.Equal(id.GetHash(), s.Hash[:]) }) + 1
	if first == 0 && !bytes.Equal(blocks.GetParentHash(), s.Hash[:]) {
		return nil
	}
	for index, message := range listed[first:] {
		id := DecodeBlockID(message)
		isOrderable := id.Epoch == s.Epoch
		if index < len(s.Adopted) {
			isOrderable = id == s.Adopted[index]
		}
		if !isOrderable || id.Number != s.Number+block.Number(index)+1 {
			break
		}
		adopted = append(adopted, id)
	}
	return adopted
}

// checkEpoch checks that header is the next adopted block or, if none is left, belongs to the current epoch.
func (s *ShardStatus) checkEpoch(header *block.Header) error {
	switch {
	case header.Epoch == 0:
		return fmt.Errorf("%w: epoch 0 has no leader", ErrInvalid)
	case len(s.Adopted) > 0 && NewBlockID(header) != s.Adopted[0]:
		return fmt.Errorf("%w: the next block must be the adopted one with hash %s", ErrConflict, s.Adopted[0].Hash)
	case len(s.Adopted) == 0 && header.Epoch != s.Epoch:
		return fmt.Errorf("%w: epoch is %d, expected %d", ErrConflict, header.Epoch, s.Epoch)
	}
	return nil
}
