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
	merged.Log = append(known.GetLog(), update.GetLog()[overlap:]...)
	return merged, false
}
