package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/merkle"
)

const (
	// maxWitnessLeaves limits the leaves of one tree in a witness: a unit of weight accesses at most two.
	maxWitnessLeaves = 2 * block.MaxWeight
	// MaxWitnessBytes bounds a witness: a full block of captures accesses 3 * block.MaxWeight leaves,
	// each with at most 17 siblings of its own in the largest trees.
	MaxWitnessBytes = 16 << 20
)

// witness is the part of a state that one block accesses, with the hashes that link it to the root.
type witness struct {
	// chainID and parentHash are the inputs of a header that neither the state nor the body holds.
	chainID, parentHash block.Hash
	summary             summary
	accounts, holds     merkle.Multiproof
}

func (w *witness) encode() []byte {
	proofs := [...]*merkle.Multiproof{&w.accounts, &w.holds}
	size := 256
	for _, proof := range proofs {
		size += len(proof.Indexes)*binary.MaxVarintLen32 + len(proof.Leaves) + len(proof.Siblings)
	}
	buffer := append(make([]byte, 0, size), formatVersion)
	buffer = w.summary.appendEncoding(append(append(buffer, w.chainID[:]...), w.parentHash[:]...))
	for _, proof := range proofs {
		buffer = binary.AppendUvarint(buffer, uint64(len(proof.Indexes)))
		var previous uint32
		for _, index := range proof.Indexes {
			buffer = binary.AppendUvarint(buffer, uint64(index-previous))
			previous = index
		}
		buffer = codec.AppendString(codec.AppendString(buffer, proof.Leaves), proof.Siblings)
	}
	return buffer
}

// decodeWitness returns a witness that owns its leaves. Its siblings alias encoded.
func decodeWitness(encoded []byte) (*witness, error) {
	w := new(witness)
	reader := codec.NewReader(encoded)
	reader.ReadVersion(formatVersion)
	reader.ReadFixed(w.chainID[:])
	reader.ReadFixed(w.parentHash[:])
	w.summary.decode(reader)
	w.accounts = readMultiproof(reader, w.summary.countAccountLeaves())
	w.holds = readMultiproof(reader, int(w.summary.holdSlotCount))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode witness: %w", err)
	}
	return w, nil
}

func readMultiproof(reader *codec.Reader, leafCount int) merkle.Multiproof {
	indexes := make([]uint32, reader.ReadCount("leaf count", maxWitnessLeaves))
	var previous uint32
	for position := range indexes {
		previous += uint32(reader.ReadBounded("leaf index difference", merkle.MaxLeafCount))
		indexes[position] = previous
	}
	return merkle.Multiproof{
		LeafCount: leafCount,
		Indexes:   indexes,
		Leaves:    slices.Clone(reader.ReadBytes("leaf bytes", MaxWitnessBytes)),
		Siblings:  reader.ReadBytes("sibling bytes", MaxWitnessBytes),
	}
}

// openState checks the witness against root and returns a partial state that shares its leaves.
func (w *witness) openState(root block.Hash) (*State, error) {
	actual, err := w.computeRoot(&w.summary)
	if err != nil {
		return nil, err
	}
	if actual != root {
		return nil, fmt.Errorf("witness has state root %s, expected %s", actual, root)
	}
	return &State{summary: w.summary, accounts: newPartialArray(&w.accounts), holds: newPartialArray(&w.holds)}, nil
}

// computeRoot returns the root of the state that has current and the present values of the leaves.
func (w *witness) computeRoot(current *summary) (block.Hash, error) {
	accountsRoot, err := w.accounts.ComputeRoot()
	if err != nil {
		return block.Hash{}, fmt.Errorf("witness of accounts: %w", err)
	}
	holdsRoot, err := w.holds.ComputeRoot()
	if err != nil {
		return block.Hash{}, fmt.Errorf("witness of holds: %w", err)
	}
	return current.combineRoots(accountsRoot, holdsRoot), nil
}

func newPartialArray(proof *merkle.Multiproof) leafArray {
	positions := make(map[uint32]uint32, len(proof.Indexes))
	for position, index := range proof.Indexes {
		positions[index] = uint32(position)
	}
	return leafArray{leaves: proof.Leaves, positions: positions}
}

// recordedTree is the tree over a complete leafArray that records its accesses.
type recordedTree struct {
	array *leafArray
	tree  *merkle.Tree
	// sortKeys and proof are buffers that commitChanges reuses.
	sortKeys []uint64
	proof    merkle.Multiproof
}

func newRecordedTree(array *leafArray) recordedTree {
	array.isRecording = true
	return recordedTree{array: array, tree: merkle.NewTree(array.leaves)}
}

// commitChanges updates the tree, and returns the multiproof of the previous values of the leaves
// accessed since the last call. The result is valid until the next call.
func (t *recordedTree) commitChanges() merkle.Multiproof {
	array, proof := t.array, &t.proof
	t.sortKeys = t.sortKeys[:0]
	for position, index := range array.accessed.members {
		t.sortKeys = append(t.sortKeys, uint64(index)<<32|uint64(position))
	}
	slices.Sort(t.sortKeys)
	proof.LeafCount, proof.Indexes, proof.Leaves = t.tree.LeafCount(), proof.Indexes[:0], proof.Leaves[:0]
	for _, key := range t.sortKeys {
		proof.Indexes = append(proof.Indexes, uint32(key>>32))
		proof.Leaves = append(proof.Leaves, array.originals[int(uint32(key))*merkle.LeafBytes:][:merkle.LeafBytes]...)
	}
	proof.Siblings = t.tree.Update(array.leaves, proof.Indexes, proof.Siblings[:0])
	array.accessed.clear()
	array.originals = array.originals[:0]
	return *proof
}
