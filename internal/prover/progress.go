package prover

import (
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// SliceProgress returns the update that brings a copy with logOffset bytes of the log up to complete, whose own offset is 0.
func SliceProgress(complete *wire.ProofProgress, logOffset int) *wire.ProofProgress {
	logOffset = min(logOffset, len(complete.GetLog()))
	return &wire.ProofProgress{
		JobId: complete.GetJobId(), Fraction: complete.GetFraction(), ElapsedMicros: complete.GetElapsedMicros(),
		LogOffset: uint64(logOffset), Log: complete.GetLog()[logOffset:], Head: complete.GetHead(),
	}
}

// MergeProgress returns the further of known and update, with the whole log. known is nil or an earlier result, whose log
// may be extended in place, beyond its length. hasGap means that update is further but cannot be used, because its log starts too late.
func MergeProgress(known, update *wire.ProofProgress) (merged *wire.ProofProgress, hasGap bool) {
	if update.GetFraction() <= known.GetFraction() {
		return known, false
	}
	knownLength := uint64(len(known.GetLog()))
	if update.GetLogOffset() > knownLength {
		return known, true
	}
	overlap := min(knownLength-update.GetLogOffset(), uint64(len(update.GetLog())))
	merged = SliceProgress(update, 0)
	merged.Log = append(growLog(known.GetLog(), update), update.GetLog()[overlap:]...)
	return merged, false
}

// maxSpareLogBytes bounds the capacity that a wrong fraction can cause. The log of a 3 s proof has about 190 kB.
const maxSpareLogBytes = 512 << 10

// growLog makes room for update. The log is proportional to the fraction, so one allocation can hold all of it, where append's would total five times its size.
func growLog(log []byte, update *wire.ProofProgress) []byte {
	length := int(update.GetLogOffset()) + len(update.GetLog())
	if length <= cap(log) {
		return log
	}
	const margin = 1.125 // The log grows in whole segments.
	capacity := length
	if fraction := update.GetFraction(); 0 < fraction && fraction < 1 {
		capacity = int(min(float64(length)*margin/fraction, float64(length+maxSpareLogBytes)))
	}
	return append(make([]byte, 0, capacity), log...)
}
