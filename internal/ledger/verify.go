package ledger

import (
	"errors"

	"github.com/pollard-pay/pollard/internal/block"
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
	if state.accounts.hasMissedRecord || state.holds.hasMissedRecord {
		return errIncompleteWitness
	}
	if err != nil {
		return err
	}
	computed := block.Header{ChainID: proof.chainID, ParentHash: proof.parentHash, OldRoot: header.OldRoot}
	if computed.NewRoot, err = proof.computeRoot(state); err != nil {
		return err
	}
	if _, err := state.completeHeader(&computed, body, encodedBody); err != nil {
		return err
	}
	return compareHeaders(header, &computed)
}
