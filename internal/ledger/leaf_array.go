package ledger

import "github.com/pollard-pay/pollard/internal/merkle"

type leaf = [merkle.LeafBytes]byte

// leafArray is the transition function's only access to accounts and holds. It is either complete,
// or partial: a prover has only the leaves of a witness.
type leafArray struct {
	leaves []byte

	// positions maps a leaf's index to its position in leaves. It is nil in a complete array.
	positions map[uint32]uint32
	// hasMissedLeaf is set once a partial array was asked for a leaf that it lacks.
	hasMissedLeaf bool

	// While isRecording, accessed lists the leaves that getLeaf returned, and originals holds their
	// values at the first access, in the same order.
	isRecording bool
	accessed    indexSet
	originals   []byte
}

func (a *leafArray) clone() leafArray {
	return leafArray{leaves: append(merkle.AllocateArray(len(a.leaves))[:0], a.leaves...)}
}

func (a *leafArray) isPartial() bool { return a.positions != nil }

// getLeaf returns the leaf at index for reading or writing, until the next call. The index just past
// the end appends a zero leaf.
func (a *leafArray) getLeaf(index uint32) *leaf {
	if a.isPartial() {
		position, ok := a.positions[index]
		if !ok {
			a.hasMissedLeaf = true
			return new(leaf)
		}
		return (*leaf)(a.leaves[int(position)*merkle.LeafBytes:])
	}
	offset := int(index) * merkle.LeafBytes
	if offset == len(a.leaves) {
		a.leaves = append(a.leaves, make([]byte, merkle.LeafBytes)...)
	}
	result := (*leaf)(a.leaves[offset:])
	if a.isRecording && a.accessed.add(index) {
		a.originals = append(a.originals, result[:]...)
	}
	return result
}

// indexSet is a bit set that is cleared in time proportional to its members.
type indexSet struct {
	words   []uint64
	members []uint32 // in order of insertion
}

// add inserts index and reports whether it was absent.
func (s *indexSet) add(index uint32) bool {
	word, bit := int(index/64), uint64(1)<<(index%64)
	if word >= len(s.words) {
		s.words = append(s.words, make([]uint64, word+1-len(s.words))...)
	}
	if s.words[word]&bit != 0 {
		return false
	}
	s.words[word] |= bit
	s.members = append(s.members, index)
	return true
}

func (s *indexSet) clear() {
	for _, index := range s.members {
		s.words[index/64] = 0
	}
	s.members = s.members[:0]
}
