package block

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/batchhash"
)

// The operations of a block are the leaves of a binary SHA-256 tree, in which a node without a
// sibling is paired with the zero hash. The root also commits to the leaf count, which fixes the
// depth, so an inner node cannot pass for a leaf. Each leaf has a salt of its own, so a path
// confirms no guess of another operation.

// ComputeOperationsRoot returns the value of Header.OperationsRoot.
func ComputeOperationsRoot(body *Body) Hash {
	root, _, _ := ProveOperation(body, 0)
	return root
}

// ProveOperation returns the operations root, the salt of the leaf at position, and the sibling hashes
// from that leaf upwards. The salt is empty if body has none.
func ProveOperation(body *Body, position int) (root Hash, salt []byte, path []Hash) {
	const size = len(Hash{})
	operations := body.Operations
	level := make([]byte, max(len(operations), 1)*size, (len(operations)+1)*size)
	saltBytes := body.deriveOperationSalts(level)
	salt = slices.Clone(level[position*size:][:saltBytes])
	hasher := leafHashers.Get()
	for index := range operations {
		leaf := level[index*size:]
		hasher.addRedactedLeaf((*Hash)(leaf), &operations[index], body.Format, leaf[:saltBytes])
	}
	hasher.flush()
	leafHashers.Put(hasher)
	for ; len(level) > size; position /= 2 {
		level = append(level, make([]byte, len(level)%(2*size))...)
		path = append(path, Hash(level[(position^1)*size:]))
		batchhash.HashPairs(level, level)
		level = level[:len(level)/2]
	}
	return extendHash(domainOperations, Hash{}, Hash(level), uint64(len(operations))), salt, path
}

// ComputeRootFromPath returns the operations root that path implies for a leaf at position
// among count operations. It returns the zero hash if path cannot belong to that position and count.
func ComputeRootFromPath(leaf Hash, position, count int, path []Hash) Hash {
	if position < 0 || position >= count || len(path) != bits.Len(uint(count-1)) {
		return Hash{}
	}
	node := leaf
	for _, sibling := range path {
		left, right := node, sibling
		if position%2 == 1 {
			left, right = sibling, node
		}
		node = sha256.Sum256(append(left[:], right[:]...))
		position /= 2
	}
	return extendHash(domainOperations, Hash{}, node, uint64(count))
}

// Redact returns the operation as its leaf commits to it. From Format3 on, that is without the fields that
// describe other operations, which only Header.BodyHash covers.
func (o *Operation) Redact(format Format) Operation { return o.redactInto(format, new(Details)) }

// redactInto is Redact with the memory for the result's details.
func (o *Operation) redactInto(format Format, details *Details) Operation {
	redacted := *o
	if format >= Format3 && o.Details != nil {
		*details = *o.Details
		details.redact()
		redacted.Details = details
	}
	return redacted
}

func (d *Details) redact() {
	d.Extension = d.getRequestFields()
	d.Resolved.HoldSlot, d.Resolved.PaidAmount, d.Resolved.RefundedAmount = 0, 0, 0
	d.setFields(d.selectFields(audiencePayer))
}

// HashLeaf returns the leaf of a result of Redact.
func (o *Operation) HashLeaf(format Format, salt []byte) Hash {
	if !o.HasPayeeTree(format) {
		return sha256.Sum256(o.appendLeafPreimage(nil, salt))
	}
	hasher, root := leafHashers.Get(), new(Hash)
	defer leafHashers.Put(hasher)
	hasher.addPayeeTree(root, *o, salt)
	hasher.flush()
	return *root
}

func (o *Operation) appendLeafPreimage(buffer, salt []byte) []byte {
	return o.AppendEncoding(append(append(buffer, domainOperation), salt...))
}
