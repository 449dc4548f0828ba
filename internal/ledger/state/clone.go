package state

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
)

// cloneStepBytes are copied in about 50 µs. The runtime cannot preempt a copy, so a long one would also extend the garbage
// collector's pauses.
const cloneStepBytes = 256 << 10

// Cloner copies a state in short steps, between which the state may apply blocks. Finish then copies again what those have
// accessed. So the longest step follows the rate of payments, and not the number of accounts. See journal/cost-inside-a-shard.md.
type Cloner struct {
	source *State
	// arrays has an element for each array that source had at StartClone.
	arrays []*arrayClone
}

// arrayClone is the copy of one recordArray.
type arrayClone struct {
	records partialCopy
	slabs   []partialCopy
	// accessedRecords and writtenSlots list, with repetitions, all that may have changed since StartClone.
	accessedRecords []uint32
	writtenSlots    []longHandle
}

// partialCopy has the start of an array that never shrinks.
type partialCopy struct {
	data []byte
	// size is that of the array at StartClone. CopyStep stops there.
	size int
}

// Clone returns an independent copy.
func (s *State) Clone() *State {
	cloner := s.newCloner()
	for cloner.AllocateMemory(); cloner.CopyStep(); {
	}
	return cloner.assembleClone()
}

// StartClone changes the state as ApplyBody does, and so needs exclusive access. The caller must call Finish.
func (s *State) StartClone() *Cloner {
	cloner := s.newCloner()
	for position, array := range s.listArrays() {
		array.clones = append(array.clones, cloner.arrays[position])
	}
	return cloner
}

func (s *State) newCloner() *Cloner {
	cloner := &Cloner{source: s}
	for _, array := range s.listArrays() {
		clone := &arrayClone{records: partialCopy{size: len(array.getAllRecords())}}
		for _, source := range array.long.slabs {
			clone.slabs = append(clone.slabs, partialCopy{size: len(source.slots)})
		}
		cloner.arrays = append(cloner.arrays, clone)
	}
	return cloner
}

// AllocateMemory precedes CopyStep. It takes the page faults, which cost several times as much as the copy, and does not read the state.
func (c *Cloner) AllocateMemory() {
	for _, clone := range c.arrays {
		clone.records.allocateMemory()
		for class := range clone.slabs {
			clone.slabs[class].allocateMemory()
		}
	}
}

// CopyStep reads the state. It returns false once nothing is left for it to copy.
func (c *Cloner) CopyStep() bool {
	for position, source := range c.source.listArrays()[:len(c.arrays)] {
		clone := c.arrays[position]
		if clone.records.copyStep(source.records) {
			return true
		}
		for class := range clone.slabs {
			if clone.slabs[class].copyStep(source.long.slabs[class].slots) {
				return true
			}
		}
	}
	return false
}

// Finish follows the last CopyStep, and needs exclusive access. It returns a copy of the state as it is now.
func (c *Cloner) Finish() *State {
	for position, source := range c.source.listArrays()[:len(c.arrays)] {
		source.clones = slices.DeleteFunc(source.clones, func(other *arrayClone) bool { return other == c.arrays[position] })
	}
	return c.assembleClone()
}

func (c *Cloner) assembleClone() *State {
	state := assembleState(c.source.clone(), nil, nil, nil)
	for range c.source.upperArrays {
		state.addUpperArray()
	}
	arrays := state.listArrays()
	for position, source := range c.source.listArrays() {
		if position == len(c.arrays) {
			c.arrays = append(c.arrays, new(arrayClone))
		}
		c.arrays[position].completeArray(arrays[position], source)
	}
	return state
}

// completeArray gives array the records and long records of source, in the memory of c.
func (c *arrayClone) completeArray(array, source *recordArray) {
	array.records, array.long.count = c.records.appendRest(source.records), source.long.count
	for class, original := range source.long.slabs {
		if class == len(c.slabs) {
			c.slabs = append(c.slabs, partialCopy{})
		}
		array.long.slabs = append(array.long.slabs, slab{slots: c.slabs[class].appendRest(original.slots), freeSlot: original.freeSlot})
	}
	for batch := range slices.Chunk(c.accessedRecords, merkle.BatchSize) {
		prefetch.Elements(source.records, source.recordBytes, batch)
		prefetch.Elements(array.records, source.recordBytes, batch)
		for _, index := range batch {
			copyRecord(array.getRecordAt(int(index)), source.getRecordAt(int(index)))
		}
	}
	for _, handle := range c.writtenSlots {
		copy(array.long.getSlot(handle), source.long.getSlot(handle))
	}
}

// recordSlotWrite tells the clones in progress that the slot of handle changes.
func (a *recordArray) recordSlotWrite(handle longHandle) {
	for _, clone := range a.clones {
		clone.writtenSlots = append(clone.writtenSlots, handle)
	}
}

func (p *partialCopy) allocateMemory() { p.data = merkle.AllocateArray(p.size)[:0] }

// copyStep reports whether it has copied anything.
func (p *partialCopy) copyStep(source []byte) bool {
	step := source[len(p.data):min(len(p.data)+cloneStepBytes, p.size)]
	p.data = append(p.data, step...)
	return len(step) > 0
}

// appendRest returns the copy with the length of source.
func (p *partialCopy) appendRest(source []byte) []byte {
	data := merkle.GrowArray(p.data, len(source))
	copy(data[len(p.data):], source[len(p.data):])
	return data
}
