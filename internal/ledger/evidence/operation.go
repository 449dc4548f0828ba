package evidence

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Recipient says whom the evidence of an operation is for. The zero value means any of its parties.
type Recipient struct {
	// Payee, if not 0, must learn nothing of another payee.
	Payee block.AccountID
	// IsPayer selects the whole operation. Payee is then 0.
	IsPayer bool
}

// ProveOperation returns what recipient may see of the operation at position, with its salt and its Merkle
// path to the operations root. If there is no such path, it returns nil and the cause.
func ProveOperation(body *block.Body, position int, recipient Recipient) ([]byte, wire.EvidenceRefusal) {
	operation := body.Operations[position].Redact(body.Format)
	payees, holdPayee := listPayees(&operation), operation.GetDetails().Resolved.Account
	// A capture also names its hold's payee, even if no credit goes to it. A release or a return names its payee's own counterparty.
	hasSeveralPayees := len(payees) > 1 || holdPayee != 0 && holdPayee != payees[0] && !operation.Kind.ResolvesDiversion()
	// The record of a cancelled payment, or of a capture or an adjustment that found no hold, does not say whom it would have paid.
	isPayeeUnknown := payees[0] == 0 && (operation.Kind == block.KindCancel || operation.Kind == block.KindCapture || operation.Kind == block.KindAdjustHold)
	switch {
	case recipient == Recipient{} && hasSeveralPayees:
		return nil, wire.EvidenceRefusal_EVIDENCE_REFUSAL_SEVERAL_PAYEES
	case recipient.Payee == 0:
	case !isPayeeUnknown && !slices.Contains(payees, recipient.Payee):
		return nil, wire.EvidenceRefusal_EVIDENCE_REFUSAL_NOT_A_PAYEE
	case !body.Format.IsSalted(), hasSeveralPayees && !operation.HasPayeeTree(body.Format):
		return nil, wire.EvidenceRefusal_EVIDENCE_REFUSAL_OLD_FORMAT
	}
	_, salt, siblings := block.ProveOperation(body, position)
	siblingCount := len(siblings)
	if recipient.Payee != 0 && operation.HasPayeeTree(body.Format) {
		var payeePath block.PayeePath
		operation, salt, payeePath = operation.ProvePayee(salt, recipient.Payee)
		siblings = append(siblings, payeePath[:]...)
	}
	buffer := append(operation.AppendEncoding(nil), salt...)
	for _, value := range [...]int{position, len(body.Operations), siblingCount} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	for _, sibling := range siblings {
		buffer = append(buffer, sibling[:]...)
	}
	return buffer, wire.EvidenceRefusal_EVIDENCE_REFUSAL_NONE
}

// listPayees returns the operation's distinct payees, also if it was rejected. Without any, it returns account 0.
func listPayees(operation *block.Operation) (payees []block.AccountID) {
	details := operation.GetDetails()
	if len(details.Legs) == 0 {
		return []block.AccountID{cmp.Or(operation.To, details.Resolved.Account)}
	}
	for _, leg := range details.Legs {
		payees = append(payees, leg.To)
	}
	slices.Sort(payees)
	return slices.Compact(payees)
}

// FindEscrowAccount returns the account into which the operation of a result of ProveOperation has moved its amount, or 0. The
// evidence of that operation's outcome is on the account's shard.
func FindEscrowAccount(path []byte) block.AccountID {
	var operation block.Operation
	operation.Decode(codec.NewReader(path))
	if !operation.HasFundedEscrow() {
		return 0
	}
	return operation.Details.EscrowAccount
}

func verifyOperation(header block.HeaderCommitment, path []byte) (operation *block.Operation, isPayeeView bool, err error) {
	operation, reader := new(block.Operation), codec.NewReader(path)
	operation.Decode(reader)
	var salt []byte
	if header.Format.IsSalted() {
		salt = make([]byte, len(block.Salt{}))
		reader.ReadFixed(salt)
	}
	position, count := reader.ReadBounded("position", block.MaxWeight), reader.ReadBounded("operation count", block.MaxWeight)
	siblings := make([]block.Hash, reader.ReadCount("sibling count", count))
	readHashes(reader, siblings)
	var leaf block.Hash
	isPayeeView = reader.Offset() < len(path)
	if isPayeeView {
		var payeePath block.PayeePath
		readHashes(reader, payeePath[:])
		leaf = payeePath.ComputeLeaf(operation, salt)
	} else {
		leaf = operation.HashLeaf(header.Format, salt)
	}
	if err := reader.Finish(); err != nil {
		return nil, false, fmt.Errorf("decode the operation's path: %w", err)
	}
	if actual := block.ComputeRootFromPath(leaf, position, count, siblings); actual != header.OperationsRoot || actual == (block.Hash{}) {
		return nil, false, fmt.Errorf("the operation's path leads to root %s, expected %s", actual, header.OperationsRoot)
	}
	if operation.HasFundedEscrow() {
		return nil, false, fmt.Errorf("the evidence shows only that operation %s from %d has moved its amount into escrow, and not its outcome", operation.ID, operation.From)
	}
	return operation, isPayeeView, nil
}

func readHashes(reader *codec.Reader, hashes []block.Hash) {
	for index := range hashes {
		reader.ReadFixed(hashes[index][:])
	}
}
