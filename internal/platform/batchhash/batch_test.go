package batchhash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

// checkBatch compares the hashes of random messages of the given sizes with those of crypto/sha256.
func checkBatch(t *testing.T, batch *Batch, random *rand.ChaCha8, sizes []int) {
	t.Helper()
	actual, expected := make([][sha256.Size]byte, len(sizes)), make([][sha256.Size]byte, len(sizes))
	var buffer [2 * laneBytes]byte
	for index, size := range sizes {
		_, _ = random.Read(buffer[:])
		expected[index] = sha256.Sum256(buffer[:size])
		batch.AddMessage(&actual[index], buffer[:size])
	}
	batch.Flush()
	for index, size := range sizes {
		if actual[index] != expected[index] {
			t.Fatalf("message %d of %d, with %d bytes, has the hash %x, expected %x", index, len(sizes), size, actual[index], expected[index])
		}
	}
}

func TestEverySizeInEveryLaneMatchesTheStandardLibrary(t *testing.T) {
	batch, random := new(Batch), rand.NewChaCha8([32]byte{1})
	for size := laneBytes + 1; size >= 0; size-- {
		var sizes []int
		for range 2*laneCount + 1 {
			sizes = append(sizes, size)
			checkBatch(t, batch, random, sizes)
		}
	}
}

func TestMixedSizesMatchTheStandardLibrary(t *testing.T) {
	batch, source := new(Batch), rand.NewChaCha8([32]byte{2})
	random := rand.New(source)
	for range 1000 {
		sizes := make([]int, random.IntN(10*laneCount))
		for index := range sizes {
			sizes[index] = random.IntN(laneBytes + sha256.BlockSize)
		}
		checkBatch(t, batch, source, sizes)
	}
}

func BenchmarkMessage(b *testing.B) {
	for _, size := range []int{48, 65} {
		message, batch, output := make([]byte, size), new(Batch), new([sha256.Size]byte)
		b.Run(fmt.Sprintf("batch/%d", size), func(b *testing.B) {
			for b.Loop() {
				batch.AddMessage(output, message)
			}
		})
		b.Run(fmt.Sprintf("alone/%d", size), func(b *testing.B) {
			for b.Loop() {
				*output = sha256.Sum256(message)
			}
		})
	}
}
