package merkle

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

// computeReferenceRoot is the definition of the root, with crypto/sha256 alone.
func computeReferenceRoot(leaves []byte, level int) Hash {
	switch {
	case len(leaves) == 0:
		return emptyHashes[level]
	case level == 0:
		return sha256.Sum256(leaves)
	}
	middle := min(LeafBytes<<(level-1), len(leaves))
	left, right := computeReferenceRoot(leaves[:middle], level-1), computeReferenceRoot(leaves[middle:], level-1)
	return sha256.Sum256(append(left[:], right[:]...))
}

func gatherLeaves(leaves []byte, indexes []uint32) (gathered []byte) {
	for _, index := range indexes {
		gathered = append(gathered, leaves[index*LeafBytes:][:LeafBytes]...)
	}
	return gathered
}

func TestUpdatesAndMultiproofsMatchTheReference(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, leafCount := range []int{0, 1, 2, 3, 7, 8, 31, 64, 2047, 2500} {
		leaves := make([]byte, leafCount*LeafBytes)
		_, _ = source.Read(leaves)
		tree := NewTree(leaves)
		for range 20 {
			proof, oldRoot := Multiproof{LeafCount: tree.LeafCount()}, computeReferenceRoot(leaves, depth)
			leaves = slices.Concat(leaves, make([]byte, random.IntN(4)*LeafBytes))
			changedShare := []float64{0, 0.02, 0.5, 1}[random.IntN(4)]
			for index := range len(leaves) / LeafBytes {
				if index >= proof.LeafCount || random.Float64() < changedShare {
					proof.Indexes = append(proof.Indexes, uint32(index))
				}
			}
			proof.Leaves = gatherLeaves(leaves, proof.Indexes)
			for _, index := range proof.Indexes {
				_, _ = source.Read(leaves[index*LeafBytes:][:LeafBytes])
			}
			proof.Siblings = tree.Update(leaves, proof.Indexes, nil)
			if root, err := proof.ComputeRoot(); err != nil || root != oldRoot {
				t.Fatalf("%d leaves: old root is %x (%v), expected %x", proof.LeafCount, root, err, oldRoot)
			}
			proof.Leaves = gatherLeaves(leaves, proof.Indexes)
			newRoot := computeReferenceRoot(leaves, depth)
			if root, err := proof.ComputeRoot(); err != nil || root != newRoot || tree.Root() != newRoot {
				t.Fatalf("%d leaves: new roots are %x (%v) and %x, expected %x", proof.LeafCount, root, err, tree.Root(), newRoot)
			}
		}
	}
}

func TestAlteredMultiproofMissesTheRoot(t *testing.T) {
	leaves := make([]byte, 21*LeafBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(leaves)
	tree, indexes := NewTree(leaves), []uint32{2, 3, 9}
	for name, alter := range map[string]func(*Multiproof){
		"leaf":            func(p *Multiproof) { p.Leaves[70]++ },
		"sibling":         func(p *Multiproof) { p.Siblings[40]++ },
		"missing sibling": func(p *Multiproof) { p.Siblings = p.Siblings[hashBytes:] },
		"extra sibling":   func(p *Multiproof) { p.Siblings = append(p.Siblings, make([]byte, hashBytes)...) },
		"index":           func(p *Multiproof) { p.Indexes[2] = 8 },
		"aliased index":   func(p *Multiproof) { p.Indexes[2] += MaxLeafCount },
		"repeated index":  func(p *Multiproof) { p.Indexes[1] = 2 },
		"missing leaf":    func(p *Multiproof) { p.Leaves = p.Leaves[LeafBytes:] },
		"leaf count":      func(p *Multiproof) { p.LeafCount = 10 },
	} {
		proof := Multiproof{LeafCount: 21, Indexes: slices.Clone(indexes), Leaves: gatherLeaves(leaves, indexes), Siblings: tree.Update(leaves, indexes, nil)}
		alter(&proof)
		if root, err := proof.ComputeRoot(); err == nil && root == tree.Root() {
			t.Errorf("%s: the altered proof gives the tree's root", name)
		}
	}
}
