package block

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// computeReferenceLeaf hashes a redacted operation one node after another.
func computeReferenceLeaf(o *Operation, format Format, salt []byte) Hash {
	hashEncoding := func(hashed *Operation, salt []byte) Hash {
		return sha256.Sum256(slices.Concat([]byte{domainOperation}, salt, hashed.AppendEncoding(nil)))
	}
	deriveSecret := func(counter int) Hash {
		return sha256.Sum256(slices.Concat([]byte{domainPayeeSecret, byte(counter)}, salt))
	}
	hashPair := func(pair ...Hash) Hash {
		slices.SortFunc(pair, func(a, b Hash) int { return bytes.Compare(a[:], b[:]) })
		return extendHash(domainPayeeNode, pair[0], pair[1])
	}
	if !o.HasPayeeTree(format) {
		return hashEncoding(o, salt)
	}
	var level []Hash
	for index, leg := range o.Details.Legs {
		node := deriveSecret(index)
		if o.findLeg(leg.To) == index {
			node = hashEncoding(new(o.buildPayeeView(leg.To, &Details{Legs: o.appendPayeeLegs(nil, leg.To)})), node[:len(Salt{})])
		}
		level = append(level, node)
	}
	for depth := range payeeSubtreeDepth {
		var parents []Hash
		if len(level)%2 == 1 {
			level = append(level, deriveSecret(MaxLegs+depth))
		}
		for pair := range slices.Chunk(level, 2) {
			parents = append(parents, hashPair(pair...))
		}
		level = parents
	}
	return hashPair(level[0], hashEncoding(o, salt))
}

func newRandomOperation(random *rand.Rand) Operation {
	operation := Operation{From: AccountID(1 + random.Uint32()), Amount: random.Uint64N(1000), Reference: strings.Repeat("r", random.IntN(2)*random.IntN(MaxReferenceBytes))}
	if random.IntN(4) == 0 {
		return operation
	}
	operation.Kind, operation.Details = KindCapture, &Details{Resolved: Resolved{HoldSlot: random.Uint64N(5)}}
	operation.Details.Code = uint16(random.IntN(2))
	for range [...]int{0, 1, 2, MaxLegs, random.IntN(MaxLegs)}[random.IntN(5)] {
		operation.Details.Legs = append(operation.Details.Legs, Leg{To: AccountID(1 + random.IntN(40)), Amount: 1 + random.Uint64N(1000)})
	}
	return operation
}

func TestBatchedLeavesMatchTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, format := range []Format{Format1, Format2, Format3, Format5} {
		for _, count := range []int{1, 5, 8 * maxBatchedTrees} {
			body := &Body{Format: format, Salt: Salt{byte(count), 1}}
			for range count {
				body.Operations = append(body.Operations, newRandomOperation(random))
			}
			for position := range body.Operations {
				root, salt, path := ProveOperation(body, position)
				redacted := body.Operations[position].Redact(format)
				expected := computeReferenceLeaf(&redacted, format, salt)
				if ComputeRootFromPath(expected, position, count, path) != root || redacted.HashLeaf(format, salt) != expected {
					t.Fatalf("format %s: leaf %d of %d differs from the reference", format, position, count)
				}
				if !redacted.HasPayeeTree(format) {
					continue
				}
				legs := redacted.Details.Legs
				if view, viewSalt, payeePath := redacted.ProvePayee(salt, legs[random.IntN(len(legs))].To); payeePath.ComputeLeaf(&view, viewSalt) != expected {
					t.Fatalf("format %s: a payee's path of leaf %d of %d differs from the reference", format, position, count)
				}
			}
		}
	}
}
