package prover

import (
	"bytes"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestMergedLogIsAllocatedOnce(t *testing.T) {
	const updateCount, updateBytes = 100, 1920
	var merged *wire.ProofProgress
	var expected []byte
	allocatedBytes := 0
	for index := range updateCount {
		update := &wire.ProofProgress{
			Fraction: float64(index+1) / updateCount, LogOffset: uint64(len(expected)), Log: bytes.Repeat([]byte{byte(index)}, updateBytes),
		}
		previousCapacity := cap(merged.GetLog())
		merged, _ = MergeProgress(merged, update)
		expected = append(expected, update.GetLog()...)
		if cap(merged.GetLog()) != previousCapacity {
			allocatedBytes += cap(merged.GetLog())
		}
	}
	if !bytes.Equal(merged.GetLog(), expected) {
		t.Error("the merged log differs from the sum of the updates")
	}
	if allocatedBytes > len(expected)*5/4 {
		t.Errorf("%d bytes were allocated for a log of %d, expected at most a quarter more", allocatedBytes, len(expected))
	}
}

func TestTinyFractionAllocatesABoundedLog(t *testing.T) {
	merged, _ := MergeProgress(nil, &wire.ProofProgress{Fraction: 1e-300, Log: []byte{1}})
	if capacity := cap(merged.GetLog()); capacity > 1+maxSpareLogBytes {
		t.Errorf("the log has a capacity of %d bytes, expected at most %d", capacity, 1+maxSpareLogBytes)
	}
}
