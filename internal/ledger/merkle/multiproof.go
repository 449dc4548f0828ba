package merkle

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/platform/batchhash"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
)

// Multiproof holds the hashes that link some leaves of a tree to its root. The siblings cover only
// other leaves, so the same proof with changed leaves yields the root of the updated tree.
type Multiproof struct {
	// LeafCount is the length of the array before the update.
	LeafCount int
	// Indexes ascend strictly. Those from LeafCount on are leaves that the update appends.
	Indexes []uint32
	// Siblings is what Tree.Update appended for Indexes.
	Siblings []byte
}

var reducers freelist.List[reducer]

// ComputeRoot returns the root that the proof implies, or an error if the proof is malformed.
// readLeaves fills output with LeafBytes bytes per index.
func (p *Multiproof) ComputeRoot(readLeaves func(output []byte)) (Hash, error) {
	if err := p.validate(); err != nil {
		return Hash{}, err
	}
	if len(p.Indexes) == 0 {
		return Hash(p.Siblings), nil
	}
	r := reducers.Get()
	defer reducers.Put(r)
	r.reset(p.Indexes)
	leaves := r.pairs[:len(p.Indexes)*LeafBytes]
	readLeaves(leaves)
	batchhash.HashPairs(r.hashes, leaves)
	siblings, nodeCount := p.Siblings, p.LeafCount
	for level := range depth {
		size := len(r.pairNodes(level, nodeCount)) * hashBytes
		if size > len(siblings) {
			return Hash{}, fmt.Errorf("multiproof has %d sibling bytes for level %d, expected %d", len(siblings), level, size)
		}
		r.hashLevel(siblings)
		siblings, nodeCount = siblings[size:], (nodeCount+1)/2
	}
	if len(siblings) != 0 {
		return Hash{}, fmt.Errorf("multiproof has %d unused sibling bytes", len(siblings))
	}
	return Hash(r.hashes), nil
}

func (p *Multiproof) validate() error {
	if len(p.Indexes) == 0 && len(p.Siblings) != hashBytes {
		return fmt.Errorf("multiproof without indexes has %d sibling bytes, expected %d", len(p.Siblings), hashBytes)
	}
	if len(p.Indexes) == 0 && p.LeafCount == 0 && Hash(p.Siblings) != emptyHashes[depth] {
		return fmt.Errorf("multiproof of an empty array has root %x, expected %x", p.Siblings, emptyHashes[depth])
	}
	for position, index := range p.Indexes {
		if index >= MaxLeafCount || position > 0 && index <= p.Indexes[position-1] {
			return fmt.Errorf("multiproof index %d at position %d is out of order or range", index, position)
		}
	}
	return nil
}
