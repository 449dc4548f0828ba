package ledger

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/merkle"
)

var errIncompleteWitness = errors.New("witness lacks a leaf that is accessed")

// VerifyBlock checks the witness against header.OldRoot, re-executes the body on it, and recomputes
// every header field. It changes none of its arguments.
//
// It cannot see the chain or the ID index. The orderers check that the header extends the shard's
// tip, that InboxHash is that of the ordered messages, and that payees on other shards exist. The
// audit checks that keys are unique, a refund's PaidAmount and RefundedAmount, and that a hold
// rejected as unknown was not open.
func VerifyBlock(header *block.Header, encodedBody, encodedWitness []byte) error {
	body, err := block.DecodeBody(encodedBody)
	if err != nil {
		return err
	}
	proof, err := decodeWitness(encodedWitness)
	if err != nil {
		return err
	}
	state, err := proof.openState(header.OldRoot)
	if err != nil {
		return err
	}
	err = state.ApplyBody(body, nil)
	if state.accounts.hasMissedLeaf || state.holds.hasMissedLeaf {
		return errIncompleteWitness
	}
	if err != nil {
		return err
	}
	computed := block.Header{ChainID: proof.chainID, ParentHash: proof.parentHash, OldRoot: header.OldRoot}
	if computed.NewRoot, err = proof.computeRoot(&state.summary); err != nil {
		return err
	}
	if _, err := state.completeHeader(&computed, body, encodedBody); err != nil {
		return err
	}
	return compareHeaders(header, &computed)
}

// ProveAccount returns the Merkle path from an account to the state root. It hashes the whole state.
// The path contains the account's leaf, and so the state of up to three other accounts.
func (s *State) ProveAccount(id block.AccountID) ([]byte, error) {
	index, err := s.findAccount(id)
	if err != nil {
		return nil, err
	}
	leafIndex := index / accountsPerLeaf
	proof := witness{summary: s.summary}
	proof.accounts.Indexes = []uint32{uint32(leafIndex)}
	proof.accounts.Leaves = s.accounts.leaves[leafIndex*merkle.LeafBytes:][:merkle.LeafBytes]
	proof.accounts.Siblings = merkle.NewTree(s.accounts.leaves).Update(s.accounts.leaves, proof.accounts.Indexes, nil)
	proof.holds.Siblings = merkle.NewTree(s.holds.leaves).Update(s.holds.leaves, nil, nil)
	return proof.encode(), nil
}

// VerifyAccount returns the account that a result of ProveAccount shows under root.
func VerifyAccount(root block.Hash, id block.AccountID, path []byte) (Account, error) {
	proof, err := decodeWitness(path)
	if err != nil {
		return Account{}, err
	}
	state, err := proof.openState(root)
	if err != nil {
		return Account{}, err
	}
	index, err := state.findAccount(id)
	if err != nil {
		return Account{}, err
	}
	account := decodeAccount(state.getRecord(index))
	if state.accounts.hasMissedLeaf {
		return Account{}, fmt.Errorf("account %d: %w", id, errIncompleteWitness)
	}
	return account, nil
}
