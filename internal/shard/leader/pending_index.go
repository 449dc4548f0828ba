package leader

import (
	"hash/maphash"
	"iter"
	"runtime"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// minPendingCapacity is the initial size of a pendingIndex. It must be a power of two.
const minPendingCapacity = 64

// location is an operation's position in a block.
type location struct {
	number   block.Number
	position int32
}

// pendingIndex finds the operations that a leader has executed and not yet committed. They leave in the
// order of their arrival, so it is a ring with hash chains that run from newer to older entries, and
// removal only moves the ring's start. A Go map costs three cache misses for each operation and 8% of a
// node's CPU; see journal/leader-hot-path.md.
type pendingIndex struct {
	seed maphash.Seed
	// Entries have sequence numbers from 1. Those above removedCount, up to addedCount, are present.
	removedCount, addedCount uint64
	// ring and heads have the same length. heads has the newest sequence number of each hash bucket.
	ring  []pendingEntry
	heads []uint64
}

type pendingEntry struct {
	number   block.Number
	previous uint64
	position int32
	hash     uint32
}

func newPendingIndex() pendingIndex {
	return pendingIndex{seed: maphash.MakeSeed(), ring: make([]pendingEntry, minPendingCapacity), heads: make([]uint64, minPendingCapacity)}
}

func (x *pendingIndex) getMask() uint64 { return uint64(len(x.ring) - 1) }

func (x *pendingIndex) hashKey(key block.Key) uint32 { return uint32(maphash.Comparable(x.seed, key)) }

func (x *pendingIndex) add(key block.Key, at location) {
	if 2*(x.addedCount-x.removedCount) >= uint64(len(x.ring)) {
		previous, previousMask := x.ring, x.getMask()
		x.ring, x.heads = make([]pendingEntry, 2*len(previous)), make([]uint64, 2*len(previous))
		for sequence := x.removedCount + 1; sequence <= x.addedCount; sequence++ {
			x.linkEntry(sequence, previous[sequence&previousMask])
		}
	}
	x.addedCount++
	x.linkEntry(x.addedCount, pendingEntry{number: at.number, position: at.position, hash: x.hashKey(key)})
}

func (x *pendingIndex) linkEntry(sequence uint64, entry pendingEntry) {
	head := &x.heads[uint64(entry.hash)&x.getMask()]
	entry.previous, *head = *head, sequence
	x.ring[sequence&x.getMask()] = entry
}

func (x *pendingIndex) removeOldest(count int) { x.removedCount += uint64(count) }

// prefetchKeys loads the buckets of keys and their newest entries, so that the cache misses overlap.
func (x *pendingIndex) prefetchKeys(keys []block.Key) {
	var positions [sliceOperations]uint64
	for index := range keys {
		positions[index] = uint64(x.hashKey(keys[index])) & x.getMask()
	}
	var sum uint32
	for index := range keys {
		positions[index] = x.heads[positions[index]]
	}
	for _, sequence := range positions[:len(keys)] {
		if sequence > x.removedCount {
			sum += x.ring[sequence&x.getMask()].hash
		}
	}
	runtime.KeepAlive(sum)
}

// listCandidates yields the locations whose keys have the same hash as key.
func (x *pendingIndex) listCandidates(key block.Key) iter.Seq[location] {
	return func(yield func(location) bool) {
		hash := x.hashKey(key)
		for sequence := x.heads[uint64(hash)&x.getMask()]; sequence > x.removedCount; {
			entry := &x.ring[sequence&x.getMask()]
			if entry.hash == hash && !yield(location{entry.number, entry.position}) {
				return
			}
			sequence = entry.previous
		}
	}
}
