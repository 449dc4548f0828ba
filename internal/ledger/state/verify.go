package state

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

var errIncompleteWitness = errors.New("witness lacks a leaf that is accessed")

// VerifyBlock checks the witness against header.OldRoot, re-executes the body on it, and recomputes
// every header field. It changes none of its arguments.
//
// It cannot see the chain or the ID index. The orderers check that the header extends the shard's
// tip, that InboxHash is that of the ordered messages, that payees on other shards exist, and that the debt is
// within the shard's limit. The audit checks that keys are unique, what a refund inherits from its payment, and that a hold
// rejected as unknown was not open. The body's LateDebits are the leader's.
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
	for _, array := range state.listArrays() {
		if array.hasMissedRecord {
			return errIncompleteWitness
		}
	}
	if err != nil {
		return err
	}
	if len(state.upperArrays) != len(state.upperRanges) || len(state.listArrays()) != len(proof.proofs) {
		return fmt.Errorf("witness has %d arrays, expected %d", len(proof.proofs), fixedArrayCount+len(state.upperRanges))
	}
	computed := block.Header{ChainID: proof.chainID, ParentHash: proof.parentHash, OldRoot: header.OldRoot}
	if computed.NewRoot, err = proof.computeRoot(state); err != nil {
		return err
	}
	if _, err := state.completeHeader(&computed, &proof.summary, body, encodedBody); err != nil {
		return err
	}
	return compareHeaders(header, &computed)
}
