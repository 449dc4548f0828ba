package block

import (
	"crypto/sha256"
	"math/bits"

	"github.com/pollard-pay/pollard/internal/merkle"
)

// The operations of a block are the leaves of a binary SHA-256 tree, in which a node without a
// sibling is paired with the zero hash. The root also commits to the leaf count, which fixes the
// depth, so an inner node cannot pass for a leaf.

// ComputeOperationsRoot returns the value of Header.OperationsRoot.
func ComputeOperationsRoot(operations []Operation) Hash {
	root, _ := ProveOperation(operations, 0)
	return root
}

// ProveOperation returns the operations root and the sibling hashes from the leaf at position upwards.
func ProveOperation(operations []Operation, position int) (root Hash, path []Hash) {
	const size = len(Hash{})
	level := make([]byte, max(len(operations), 1)*size, (len(operations)+1)*size)
	for index := range operations {
		*(*Hash)(level[index*size:]) = operations[index].hashLeaf()
	}
	for ; len(level) > size; position /= 2 {
		level = append(level, make([]byte, len(level)%(2*size))...)
		path = append(path, Hash(level[(position^1)*size:]))
		merkle.HashPairs(level, level)
		level = level[:len(level)/2]
	}
	return extendHash(domainOperations, Hash{}, Hash(level), uint64(len(operations))), path
}

// ComputeRootFromPath returns the operations root that path implies for an operation at position
// among count operations. It returns the zero hash if path cannot belong to that position and count.
func ComputeRootFromPath(operation *Operation, position, count int, path []Hash) Hash {
	if position < 0 || position >= count || len(path) != bits.Len(uint(count-1)) {
		return Hash{}
	}
	node := operation.hashLeaf()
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

func (o *Operation) hashLeaf() Hash {
	var scratch [256]byte
	return sha256.Sum256(o.AppendEncoding(append(scratch[:0], domainOperation)))
}
