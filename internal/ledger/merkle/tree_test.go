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

// sliceSource is a LeafSource over a slice that the test changes.
type sliceSource struct{ leaves *[]byte }

func (s sliceSource) LeafCount() int { return len(*s.leaves) / LeafBytes }

func (s sliceSource) ReadLeaves(output []byte, indexes []uint32) {
	clear(output)
	for position, index := range indexes {
		if int(index) < s.LeafCount() {
			copy(output[position*LeafBytes:], (*s.leaves)[index*LeafBytes:][:LeafBytes])
		}
	}
}

func computeProofRoot(proof Multiproof, leaves []byte, indexes []uint32) (Hash, error) {
	return proof.ComputeRoot(func(output []byte) { sliceSource{&leaves}.ReadLeaves(output, indexes) })
}

func TestUpdatesAndMultiproofsMatchTheReference(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, leafCount := range []int{0, 1, 2, 3, 7, 8, 31, 64, 2047, 4096, 8709} {
		leaves := make([]byte, leafCount*LeafBytes)
		_, _ = source.Read(leaves)
		tree := NewTree(sliceSource{&leaves}, 3)
		for range 20 {
			proof, oldRoot := Multiproof{LeafCount: tree.LeafCount()}, computeReferenceRoot(leaves, depth)
			if root := ComputeRoot(sliceSource{&leaves}); root != oldRoot {
				t.Fatalf("%d leaves: ComputeRoot is %x, expected %x", proof.LeafCount, root, oldRoot)
			}
			leaves = slices.Concat(leaves, make([]byte, random.IntN(4)*LeafBytes))
			changedShare := []float64{0, 0.02, 0.5, 1}[random.IntN(4)]
			for index := range len(leaves) / LeafBytes {
				if index >= proof.LeafCount || random.Float64() < changedShare {
					proof.Indexes = append(proof.Indexes, uint32(index))
				}
			}
			oldLeaves := slices.Clone(leaves)
			for _, index := range proof.Indexes {
				_, _ = source.Read(leaves[index*LeafBytes:][:LeafBytes])
			}
			proof.Siblings = tree.Update(sliceSource{&leaves}, proof.Indexes, nil)
			if root, err := computeProofRoot(proof, oldLeaves, proof.Indexes); err != nil || root != oldRoot {
				t.Fatalf("%d leaves: old root is %x (%v), expected %x", proof.LeafCount, root, err, oldRoot)
			}
			newRoot := computeReferenceRoot(leaves, depth)
			if root, err := computeProofRoot(proof, leaves, proof.Indexes); err != nil || root != newRoot || tree.Root() != newRoot {
				t.Fatalf("%d leaves: new roots are %x (%v) and %x, expected %x", proof.LeafCount, root, err, tree.Root(), newRoot)
			}
		}
	}
}

func TestAlteredMultiproofMissesTheRoot(t *testing.T) {
	leaves := make([]byte, 21*LeafBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(leaves)
	tree, indexes := NewTree(sliceSource{&leaves}, 1), []uint32{2, 3, 9}
	for name, alter := range map[string]func(*Multiproof){
		"sibling":         func(p *Multiproof) { p.Siblings[40]++ },
		"missing sibling": func(p *Multiproof) { p.Siblings = p.Siblings[hashBytes:] },
		"extra sibling":   func(p *Multiproof) { p.Siblings = append(p.Siblings, make([]byte, hashBytes)...) },
		"index":           func(p *Multiproof) { p.Indexes[2] = 8 },
		"aliased index":   func(p *Multiproof) { p.Indexes[2] += MaxLeafCount },
		"repeated index":  func(p *Multiproof) { p.Indexes[1] = 2 },
		"no indexes":      func(p *Multiproof) { p.Indexes = nil },
		"leaf count":      func(p *Multiproof) { p.LeafCount = 10 },
	} {
		proof := Multiproof{LeafCount: 21, Indexes: slices.Clone(indexes), Siblings: tree.Update(sliceSource{&leaves}, indexes, nil)}
		alter(&proof)
		if root, err := computeProofRoot(proof, leaves, indexes); err == nil && root == tree.Root() {
			t.Errorf("%s: the altered proof gives the tree's root", name)
		}
	}
}
