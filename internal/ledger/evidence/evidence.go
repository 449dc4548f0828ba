// Package evidence encodes and verifies receipts that can be checked offline. A Merkle path links an
// operation or an account to a header, and a hash chain links the header to a chain hash that the
// verifier trusts. The package is pure.
//
// Evidence contains nothing of an account or operation besides those that it is about, and no hash that could confirm a guess
// of one. Each account, operation, payee's part and header is hashed with its own salt, which is derived from the genesis's
// salt_key. It does reveal the following:
//
//   - A path shows its position and the size of its tree: the block's number of operations, or the shard's numbers of assets,
//     of accounts in the genesis asset and in the account's own, and of those that have had a limit, a debt or a closure.
//   - Two pieces of evidence for one account show whether each sibling subtree is the same in both, but not how it differs.
//   - A payee's evidence has its own credits, and the payer, ID, kind, reference, code, external ID, hold ID and result. It has
//     no total, and neither the number of credits nor its position among them.
//   - Evidence of a whole operation has its expiry, the number of its token, whether it is linked to a next one, and what a
//     hold that it names had reserved. Before format 3, it also has a hold's slot in its shard, and what a refund's payer had
//     received and refunded of that payment.
//   - Blocks of format 1 have no salt. Their evidence has the whole header, with the shard's total money, and can confirm a
//     guessed payment whose ID is predictable.
//
// The chain hash does not cover the prover's key, so only package audit checks that.
package evidence

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	formatVersion = 1
	// MaxLinks limits the heights between a block and its anchor. It keeps an encoding under 3 MB.
	MaxLinks = 1 << 16
	// maxFieldBytes limits a Merkle path, and a genesis of block.MaxShardCount shards.
	maxFieldBytes = 128 << 10
)

// Evidence is about one operation or one account. It needs no checksum: Verify hashes all of it.
type Evidence struct {
	// Account is the subject, or 0 if the subject is an operation.
	Account block.AccountID
	// Path is a result of ProveOperation or of ledger.State.ProveAccount.
	Path []byte
	// Genesis is a result of ordering.EncodeGenesisCommitment, for an account whose shard has no block yet.
	// Otherwise it is empty, and the fields up to Proof describe the block.
	Genesis           []byte
	PreviousChainHash block.Hash
	// Entry.Header is encoded as its commitment, so decoding fills header instead.
	Entry  block.Entry
	header block.HeaderCommitment
	Proof  []byte
	// Links has the blocks that follow, up to the anchor height.
	Links []Link
}

// Link is what one block adds to the chain hash.
type Link struct {
	Timestamp  block.Timestamp
	HeaderHash block.Hash
}

// Encode returns the evidence's encoding.
func (e *Evidence) Encode() []byte {
	buffer := binary.AppendUvarint([]byte{formatVersion}, uint64(e.Account))
	buffer = codec.AppendString(codec.AppendString(buffer, e.Path), e.Genesis)
	if len(e.Genesis) == 0 {
		buffer = e.Entry.Header.AppendCommitment(append(buffer, e.PreviousChainHash[:]...))
		buffer = codec.AppendString(e.Entry.AppendChainFields(buffer), e.Proof)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(e.Links)))
	for _, link := range e.Links {
		buffer = append(binary.AppendUvarint(buffer, uint64(link.Timestamp)), link.HeaderHash[:]...)
	}
	return buffer
}

func decodeEvidence(data []byte) (*Evidence, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion(formatVersion)
	e := &Evidence{
		Account: block.AccountID(reader.ReadUvarint()),
		Path:    reader.ReadBytes("path length", maxFieldBytes),
		Genesis: reader.ReadBytes("genesis length", maxFieldBytes),
	}
	if len(e.Genesis) == 0 {
		reader.ReadFixed(e.PreviousChainHash[:])
		e.header = block.ReadHeaderCommitment(reader)
		e.Entry.DecodeChainFields(reader)
		e.Proof = reader.ReadBytes("proof length", block.MaxProofBytes)
	}
	e.Links = make([]Link, reader.ReadCount("link count", MaxLinks))
	for index := range e.Links {
		e.Links[index].Timestamp = block.Timestamp(reader.ReadUvarint())
		reader.ReadFixed(e.Links[index].HeaderHash[:])
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	return e, nil
}
