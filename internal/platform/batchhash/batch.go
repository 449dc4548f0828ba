// Package batchhash computes the SHA-256 hashes of many short messages, 16 or 32 at a time on a processor with AVX-512.
// See journal/cost-of-a-transfer.md and journal/cost-inside-a-shard.md.
package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	laneCount = 16
	// A message of more than maxBlocks is hashed alone. The kernel has laneBytes as a constant.
	maxBlocks = 3
	laneBytes = maxBlocks * sha256.BlockSize
	// minPaddingBytes hold the byte 0x80 and the message's length.
	minPaddingBytes = 9
	// minKernelMessages take about as long one by one as a call of the kernel.
	minKernelMessages = 4
)

// Batch collects messages. The zero value is ready for use.
type Batch struct {
	// groups has the messages of each number of blocks, from 1.
	groups  [maxBlocks]group
	digests digestRows
}

type group struct {
	// The first count lanes hold padded messages.
	lanes   [laneCount][laneBytes]byte
	sizes   [laneCount]int
	outputs [laneCount]*[sha256.Size]byte
	count   int
}

// digestRows has the digest of a lane at [lane%8][lane/8].
type digestRows [laneCount / 2][2][sha256.Size]byte

// AddMessage writes the hash of message to output, at any time until the end of the next Flush. It copies message, which
// may overlap output.
func (b *Batch) AddMessage(output *[sha256.Size]byte, message []byte) {
	blockCount := (len(message) + minPaddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
	if !hasKernel || blockCount > maxBlocks {
		*output = sha256.Sum256(message)
		return
	}
	g := &b.groups[blockCount-1]
	lane := g.lanes[g.count][:blockCount*sha256.BlockSize]
	clear(lane[len(message):])
	lane[copy(lane, message)] = 0x80
	binary.BigEndian.PutUint64(lane[len(lane)-8:], 8*uint64(len(message)))
	g.sizes[g.count], g.outputs[g.count] = len(message), output
	g.count++
	if g.count == laneCount {
		b.hashGroup(blockCount)
	}
}

// Flush writes all outstanding outputs.
func (b *Batch) Flush() {
	for index := range b.groups {
		b.hashGroup(index + 1)
	}
}

func (b *Batch) hashGroup(blockCount int) {
	g := &b.groups[blockCount-1]
	if g.count < minKernelMessages {
		for lane, output := range g.outputs[:g.count] {
			*output = sha256.Sum256(g.lanes[lane][:g.sizes[lane]])
		}
	} else {
		hashLanes(&b.digests, &g.lanes, blockCount)
		for lane, output := range g.outputs[:g.count] {
			*output = b.digests[lane%len(b.digests)][lane/len(b.digests)]
		}
	}
	clear(g.outputs[:g.count])
	g.count = 0
}
