package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	// maxWitnessLeaves limits the leaves of one tree in a witness: a unit of weight accesses at most two.
	maxWitnessLeaves = 2 * block.MaxWeight
	// MaxWitnessBytes bounds each of a witness's multiproofs: a leaf has at most 18 siblings of its own
	// in the largest trees.
	MaxWitnessBytes = 16 << 20
	// buildWorkerCount limits the goroutines that hash a whole state while a request waits.
	buildWorkerCount = 8
)

// witness is the part of a state that one block accesses, with the hashes that link it to the root.
type witness struct {
	// chainID and parentHash are the inputs of a header that neither the state nor the body holds.
	chainID, parentHash block.Hash
	summary             summary
	// proofs has one element for each array of the state after the block.
	proofs []recordProof
}

// recordProof is a multiproof with the record of each of its indexes.
type recordProof struct {
	merkle.Multiproof
	records []byte
	// longRecords is the argument of attachLongRecords.
	longRecords []byte
}

func (w *witness) encode() []byte {
	size := 256
	for _, proof := range w.proofs {
		size += len(proof.Indexes)*binary.MaxVarintLen32 + len(proof.records) + len(proof.Siblings) + len(proof.longRecords)
	}
	buffer := append(make([]byte, 0, size), formatVersion)
	buffer = w.summary.appendEncoding(append(append(buffer, w.chainID[:]...), w.parentHash[:]...))
	for _, proof := range w.proofs[:fixedArrayCount] {
		buffer = proof.appendEncoding(buffer)
	}
	return w.appendLongRecords(buffer)
}

// appendEncoding leaves out longRecords.
func (p *recordProof) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(p.Indexes)))
	var previous uint32
	for _, index := range p.Indexes {
		buffer = binary.AppendUvarint(buffer, uint64(index-previous))
		previous = index
	}
	return codec.AppendString(codec.AppendString(buffer, p.records), p.Siblings)
}

// appendLongRecords ends the encoding in buffer with the summary's long record, the upper ranges, the long records of each
// array and the limit rules, if there are any of these.
func (w *witness) appendLongRecords(buffer []byte) []byte {
	long := w.summary.appendLongRecord(nil)
	if len(long) == 0 && len(w.proofs) == fixedArrayCount && !slices.ContainsFunc(w.proofs, func(proof recordProof) bool { return len(proof.longRecords) > 0 }) {
		return buffer
	}
	buffer[0] = longFormatVersion
	buffer = append(w.summary.appendUpperRanges(codec.AppendString(buffer, long)), byte(len(w.proofs)-fixedArrayCount))
	for _, proof := range w.proofs[fixedArrayCount:] {
		buffer = proof.appendEncoding(buffer)
	}
	for _, proof := range w.proofs {
		buffer = codec.AppendString(buffer, proof.longRecords)
	}
	if w.summary.hasRules {
		buffer = codec.AppendString(buffer, w.summary.rules.GetEncoding())
	}
	return buffer
}

func (w *witness) readLongRecords(reader *codec.Reader) {
	if err := w.summary.decodeLongRecord(reader.ReadBytes("summary bytes", maxLongRecordBytes)); err != nil {
		reader.Failf("%w", err)
	}
	w.summary.decodeUpperRanges(reader)
	for range reader.ReadBounded("upper array count", block.MaxAssetCount) {
		w.readRecordProof(reader, accountBytes)
	}
	if count := len(w.proofs) - fixedArrayCount; count < len(w.summary.upperRanges) {
		reader.Failf("%d upper ranges have %d arrays", len(w.summary.upperRanges), count)
	}
	for position := range w.proofs {
		w.proofs[position].longRecords = reader.ReadBytes("long record bytes", MaxWitnessBytes)
	}
	if w.summary.hasRules {
		w.summary.rules = block.ReadLimitRules(reader)
	}
}

// decodeWitness returns a witness that owns its records. Its siblings alias encoded.
func decodeWitness(encoded []byte) (*witness, error) {
	w := new(witness)
	reader := codec.NewReader(encoded)
	hasLongRecords := readFormatVersion(reader)
	reader.ReadFixed(w.chainID[:])
	reader.ReadFixed(w.parentHash[:])
	w.summary.decode(reader)
	for _, recordBytes := range [fixedArrayCount]int{accountBytes, holdBytes, extensionBytes} {
		w.readRecordProof(reader, recordBytes)
	}
	if hasLongRecords {
		w.readLongRecords(reader)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode witness: %w", err)
	}
	return w, nil
}

// readRecordProof appends the proof of the next array.
func (w *witness) readRecordProof(reader *codec.Reader, recordBytes int) {
	indexes := make([]uint32, reader.ReadCount("leaf count", maxWitnessLeaves))
	var previous uint32
	for position := range indexes {
		previous += uint32(reader.ReadBounded("leaf index difference", merkle.MaxLeafCount))
		indexes[position] = previous
	}
	records := slices.Clone(reader.ReadBytes("record bytes", MaxWitnessBytes))
	if len(records) != len(indexes)*recordBytes {
		reader.Failf("%d indexes have %d record bytes, expected %d", len(indexes), len(records), len(indexes)*recordBytes)
	}
	siblings := reader.ReadBytes("sibling bytes", MaxWitnessBytes)
	proof := merkle.Multiproof{LeafCount: int(w.summary.countRecords(len(w.proofs))), Indexes: indexes, Siblings: siblings}
	w.proofs = append(w.proofs, recordProof{Multiproof: proof, records: records})
}

// openState checks the witness against root and returns a partial state that shares its records.
func (w *witness) openState(root block.Hash) (*State, error) {
	state := assembleState(w.summary.clone(), w.proofs[0].records, w.proofs[1].records, w.proofs[2].records)
	for _, proof := range w.proofs[fixedArrayCount:] {
		state.addUpperArray().records = proof.records
	}
	for position, array := range state.listArrays() {
		array.positions = w.proofs[position].mapPositions()
		if err := array.attachLongRecords(w.proofs[position].longRecords); err != nil {
			return nil, fmt.Errorf("witness of array %d: %w", position, err)
		}
	}
	actual, err := w.computeRoot(state)
	if err != nil {
		return nil, err
	}
	if actual != root {
		return nil, fmt.Errorf("witness has state root %s, expected %s", actual, root)
	}
	return state, nil
}

// computeRoot returns the present root of state, which is the result of openState.
func (w *witness) computeRoot(state *State) (_ block.Hash, err error) {
	roots := make([]merkle.Hash, len(w.proofs))
	for position, array := range state.listArrays() {
		if roots[position], err = w.proofs[position].computeArrayRoot(array, state.countRecords(position)); err != nil {
			return block.Hash{}, fmt.Errorf("witness of array %d: %w", position, err)
		}
		// No root covers the array of a range that the block has yet to add.
		if position >= fixedArrayCount+len(state.upperRanges) && roots[position] != emptyArrayRoot {
			return block.Hash{}, fmt.Errorf("witness of array %d has root %x, expected that of an empty array", position, roots[position])
		}
	}
	return state.combineRoots(roots), nil
}

var emptyArrayRoot = merkle.ComputeRoot(&recordArray{leafFormat: leafFormat{recordBytes: accountBytes}})

func (p *recordProof) computeArrayRoot(array *recordArray, leafCount uint64) (merkle.Hash, error) {
	return p.ComputeRoot(func(output []byte) { array.buildPartialLeaves(output, p.Indexes, int(leafCount)) })
}

func (p *recordProof) mapPositions() map[uint32]uint32 {
	positions := make(map[uint32]uint32, len(p.Indexes))
	for position, index := range p.Indexes {
		positions[index] = uint32(position)
	}
	return positions
}
