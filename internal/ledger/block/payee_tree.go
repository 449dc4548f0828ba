package block

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// From Format3 on, the leaf of an operation with legs is the root of a payee tree. One child of the root is
// the hash of the whole operation. The other is a subtree with each payee's view of it, under a salt of
// its own. A path reveals neither the number of payees nor a position: the depth is fixed, an absent
// subtree has a pseudorandom hash, and each pair is sorted before it is hashed.

// payeeSubtreeDepth is log2(MaxLegs).
const payeeSubtreeDepth = 6

// PayeePath has the sibling hashes from a payee's view to its operation's leaf. The last is the whole operation's.
type PayeePath [payeeSubtreeDepth + 1]Hash

// HasPayeeTree reports whether ProvePayee applies to the operation in a block of format.
func (o *Operation) HasPayeeTree(format Format) bool {
	return format >= Format3 && len(o.GetDetails().Legs) > 0
}

// ProvePayee returns the operation as payee may see it, that view's salt, and its path. salt is the operation's,
// and one of its legs must pay payee.
func (o *Operation) ProvePayee(salt []byte, payee AccountID) (view Operation, viewSalt []byte, path PayeePath) {
	hasher := leafHashers.Get()
	defer leafHashers.Put(hasher)
	tree := hasher.addPayeeTree(new(Hash), *o, salt)
	tree.position = o.findLeg(payee)
	hasher.flush()
	secret := sha256.Sum256(appendSecretPreimage(nil, salt, tree.position))
	return o.buildPayeeView(payee, &Details{Legs: o.appendPayeeLegs(nil, payee)}), secret[:len(Salt{})], tree.path
}

// ComputeLeaf returns the operation's leaf that the results of ProvePayee imply.
func (p *PayeePath) ComputeLeaf(view *Operation, viewSalt []byte) Hash {
	node := Hash(sha256.Sum256(view.appendLeafPreimage(nil, viewSalt)))
	for index := range p {
		node = sha256.Sum256(appendSortedPair(nil, &node, &p[index]))
	}
	return node
}

// payeeTree is the tree of one operation while a leafHasher computes it.
type payeeTree struct {
	operation Operation
	// details is the memory for those of a redacted operation.
	details Details
	salt    []byte
	root    *Hash
	// path is that of the leg at position.
	position int
	path     PayeePath
	// The first nodeCount nodes are the current level. padding has the last node of each level with an odd count.
	nodes     [MaxLegs]Hash
	nodeCount int
	padding   [payeeSubtreeDepth]Hash
}

// hashPayeeTrees computes the same level of all trees together, since each needs the hashes of the one below.
func (h *leafHasher) hashPayeeTrees() {
	trees := h.trees[:h.treeCount]
	for index := range trees {
		h.addSecrets(&trees[index])
	}
	h.batch.Flush()
	for index := range trees {
		h.addViews(&trees[index])
	}
	h.batch.Flush()
	for depth := range payeeSubtreeDepth {
		for index := range trees {
			h.addLevel(&trees[index], depth)
		}
		h.batch.Flush()
	}
	for index := range trees {
		tree := &trees[index]
		h.addMessage(tree.root, appendSortedPair(h.buffer[:0], &tree.nodes[0], &tree.path[payeeSubtreeDepth]))
	}
	h.treeCount = 0
}

// addSecrets also adds the hash of the whole operation.
func (h *leafHasher) addSecrets(tree *payeeTree) {
	tree.nodeCount = len(tree.operation.Details.Legs)
	for index := range tree.nodeCount {
		h.addMessage(&tree.nodes[index], appendSecretPreimage(h.buffer[:0], tree.salt, index))
	}
	for depth, count := 0, tree.nodeCount; depth < payeeSubtreeDepth; depth, count = depth+1, (count+1)/2 {
		if count%2 == 1 {
			h.addMessage(&tree.padding[depth], appendSecretPreimage(h.buffer[:0], tree.salt, MaxLegs+depth))
		}
	}
	h.addEncoding(&tree.path[payeeSubtreeDepth], &tree.operation, tree.salt)
}

// addViews replaces the secret at each payee's first leg with the hash of its view, which has all of its legs.
func (h *leafHasher) addViews(tree *payeeTree) {
	o := &tree.operation
	for index, leg := range o.Details.Legs {
		if o.findLeg(leg.To) == index {
			h.viewDetails = Details{Legs: o.appendPayeeLegs(h.viewDetails.Legs[:0], leg.To)}
			view := o.buildPayeeView(leg.To, &h.viewDetails)
			h.addEncoding(&tree.nodes[index], &view, tree.nodes[index][:len(Salt{})])
		}
	}
}

// addLevel replaces the nodes at depth with their parents.
func (h *leafHasher) addLevel(tree *payeeTree, depth int) {
	if tree.nodeCount%2 == 1 {
		tree.nodes[tree.nodeCount] = tree.padding[depth]
	}
	tree.path[depth], tree.nodeCount = tree.nodes[tree.position>>depth^1], (tree.nodeCount+1)/2
	for index := range tree.nodeCount {
		h.addMessage(&tree.nodes[index], appendSortedPair(h.buffer[:0], &tree.nodes[2*index], &tree.nodes[2*index+1]))
	}
}

// buildPayeeView returns the fields that payee's statement shows, and the result. It completes details, which
// has payee's legs.
func (o *Operation) buildPayeeView(payee AccountID, details *Details) Operation {
	details.Target = o.Details.Target
	details.setFields(o.Details.selectFields(audiencePayee))
	view := Operation{ID: o.ID, From: o.From, To: payee, Reference: o.GetReference(), Kind: o.Kind, Result: o.Result, Details: details}
	for _, leg := range details.Legs {
		view.Amount += leg.Amount
	}
	return view
}

func (o *Operation) findLeg(payee AccountID) int {
	return slices.IndexFunc(o.Details.Legs, func(leg Leg) bool { return leg.To == payee })
}

func (o *Operation) appendPayeeLegs(legs []Leg, payee AccountID) []Leg {
	for _, leg := range o.Details.Legs {
		if leg.To == payee {
			legs = append(legs, leg)
		}
	}
	return legs
}

func appendSecretPreimage(buffer, salt []byte, counter int) []byte {
	return append(append(buffer, domainPayeeSecret, byte(counter)), salt...)
}

// appendSortedPair has a domain of its own, or a caller could craft a transfer whose leaf is also a node of a payee tree.
func appendSortedPair(buffer []byte, first, second *Hash) []byte {
	if bytes.Compare(first[:], second[:]) > 0 {
		first, second = second, first
	}
	return append(append(append(buffer, domainPayeeNode), first[:]...), second[:]...)
}
