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

// PayeePath has the sibling hashes from a payee's view to its operation's leaf: log2(MaxLegs), and the whole operation's.
type PayeePath [7]Hash

// HasPayeeTree reports whether ProvePayee applies to the operation in a block of format.
func (o *Operation) HasPayeeTree(format Format) bool {
	return format >= Format3 && len(o.GetDetails().Legs) > 0
}

// ProvePayee returns the operation as payee may see it, that view's salt, and its path. salt is the operation's,
// and one of its legs must pay payee.
func (o *Operation) ProvePayee(salt []byte, payee AccountID) (view Operation, viewSalt []byte, path PayeePath) {
	position := o.findLeg(payee)
	_, path = o.buildPayeeTree(salt, position)
	secret := deriveSecret(salt, position)
	return o.buildPayeeView(payee, &Details{Legs: o.appendPayeeLegs(nil, payee)}), secret[:len(Salt{})], path
}

// ComputeLeaf returns the operation's leaf that the results of ProvePayee imply.
func (p *PayeePath) ComputeLeaf(view *Operation, viewSalt []byte) Hash {
	node := view.hashEncoding(viewSalt)
	for _, sibling := range p {
		node = hashSortedPair(node, sibling)
	}
	return node
}

// buildPayeeTree returns the root, and the path of the leg at position.
func (o *Operation) buildPayeeTree(salt []byte, position int) (root Hash, path PayeePath) {
	level, legs := make([]Hash, 0, MaxLegs), make([]Leg, 0, MaxLegs)
	for index, leg := range o.Details.Legs {
		node := deriveSecret(salt, index)
		// The view at a payee's first leg has all of its legs.
		if o.findLeg(leg.To) == index {
			view := o.buildPayeeView(leg.To, &Details{Legs: o.appendPayeeLegs(legs, leg.To)})
			node = view.hashEncoding(node[:len(Salt{})])
		}
		level = append(level, node)
	}
	const subtreeDepth = len(path) - 1
	for depth := range subtreeDepth {
		if len(level)%2 == 1 {
			level = append(level, deriveSecret(salt, MaxLegs+depth))
		}
		path[depth] = level[position>>depth^1]
		for index := range len(level) / 2 {
			level[index] = hashSortedPair(level[2*index], level[2*index+1])
		}
		level = level[:len(level)/2]
	}
	path[subtreeDepth] = o.hashEncoding(salt)
	return hashSortedPair(level[0], path[subtreeDepth]), path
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

func deriveSecret(salt []byte, counter int) Hash {
	var scratch [2 + len(Salt{})]byte
	return sha256.Sum256(append(append(scratch[:0], domainPayeeSecret, byte(counter)), salt...))
}

// hashSortedPair has a domain of its own, or a caller could craft a transfer whose leaf is also a node of a payee tree.
func hashSortedPair(first, second Hash) Hash {
	if bytes.Compare(first[:], second[:]) > 0 {
		first, second = second, first
	}
	return extendHash(domainPayeeNode, first, second)
}
