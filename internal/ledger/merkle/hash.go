package merkle

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/prysmaticlabs/gohashtree"

	_ "github.com/pollard-pay/pollard/internal/ledger/merkle/kernel" // It selects the kernel of gohashtree.
)

const (
	hashBytes = sha256.Size
	pairBytes = 2 * hashBytes
	// vectorBytes is the input of gohashtree's widest kernel, which hashes 16 pairs at once.
	vectorBytes = 16 * pairBytes
	// minPaddedBytes is the shortest remainder that is hashed faster as a padded vector than pair by pair.
	minPaddedBytes = 4 * pairBytes
	// maxBatchBytes bounds one call into assembly, which the Go scheduler cannot preempt, to about 50 µs.
	maxBatchBytes = 64 * vectorBytes
)

var paddingPool = sync.Pool{New: func() any { return new([vectorBytes]byte) }}

// HashPairs writes the SHA-256 hash of each 64 bytes of input to output, which may start where input starts.
func HashPairs(output, input []byte) {
	for len(input) >= vectorBytes {
		size := min(len(input)/vectorBytes*vectorBytes, maxBatchBytes)
		hashVectors(output[:size/2], input[:size])
		output, input = output[size/2:], input[size:]
	}
	if len(input) >= minPaddedBytes {
		padded := paddingPool.Get().(*[vectorBytes]byte)
		copy(padded[:], input)
		hashVectors(padded[:], padded[:])
		copy(output, padded[:len(input)/2])
		paddingPool.Put(padded)
		return
	}
	for ; len(input) > 0; output, input = output[hashBytes:], input[pairBytes:] {
		*(*Hash)(output) = sha256.Sum256(input[:pairBytes])
	}
}

func hashVectors(output, input []byte) {
	if err := gohashtree.HashByteSlice(output, input); err != nil {
		panic(fmt.Sprintf("hash %d bytes into %d: %v", len(input), len(output), err))
	}
}
