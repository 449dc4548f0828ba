package block

import (
	"github.com/pollard-pay/pollard/internal/platform/batchhash"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
)

// maxBatchedTrees fill the lanes of a batchhash.Batch at every level, and stay in the processor's cache.
const maxBatchedTrees = 32

var leafHashers freelist.List[leafHasher]

// leafHasher computes the leaves of many operations together. Each leaf is written by the end of the next flush. Until then
// its salt must not change, although the two may overlap.
type leafHasher struct {
	batch batchhash.Batch
	// The first treeCount trees wait for hashPayeeTrees. Between calls, one more is free.
	trees     [maxBatchedTrees]payeeTree
	treeCount int
	// buffer and viewDetails are scratch memory.
	buffer      []byte
	viewDetails Details
}

// addRedactedLeaf adds operation.Redact(format).HashLeaf(format, salt).
func (h *leafHasher) addRedactedLeaf(leaf *Hash, operation *Operation, format Format, salt []byte) {
	if operation.Details == nil {
		h.addEncoding(leaf, operation, salt)
		return
	}
	redacted := operation.redactInto(format, &h.trees[h.treeCount].details)
	if redacted.HasPayeeTree(format) {
		h.addPayeeTree(leaf, redacted, salt)
	} else {
		h.addEncoding(leaf, &redacted, salt)
	}
	if h.treeCount == maxBatchedTrees {
		h.hashPayeeTrees()
	}
}

// addPayeeTree returns a tree that is valid until the next one is added.
func (h *leafHasher) addPayeeTree(root *Hash, operation Operation, salt []byte) *payeeTree {
	tree := &h.trees[h.treeCount]
	tree.operation, tree.salt, tree.root, tree.position = operation, salt, root, 0
	h.treeCount++
	return tree
}

func (h *leafHasher) addEncoding(output *Hash, operation *Operation, salt []byte) {
	h.addMessage(output, operation.appendLeafPreimage(h.buffer[:0], salt))
}

// addMessage keeps the memory of message as the buffer.
func (h *leafHasher) addMessage(output *Hash, message []byte) {
	h.batch.AddMessage((*[len(Hash{})]byte)(output), message)
	if cap(message) > cap(h.buffer) {
		h.buffer = message
	}
}

func (h *leafHasher) flush() {
	h.hashPayeeTrees()
	h.batch.Flush()
}
