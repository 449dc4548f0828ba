package backup

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/history/location"
)

// maxRepairPasses limits the repairs of one Update. A cluster writes one snapshot at a time, so a second pass normally suffices.
const maxRepairPasses = 3

// UpdateSteps selects what Update does besides Write.
type UpdateSteps struct{ ShouldRepair, ShouldVerify bool }

// Update runs Repair, Write and VerifyAll. repaired covers all repairs, and is nil without one.
//
// A snapshot that the cluster was writing during the damage appears only after the repair, which is then repeated.
func Update(ctx context.Context, options Options, steps UpdateSteps) (result *Result, repaired *RepairResult, err error) {
	for passCount := 1; ; passCount++ {
		if steps.ShouldRepair {
			pass, err := Repair(ctx, options)
			if err != nil {
				return nil, repaired, err
			}
			if repaired != nil {
				pass.IsChanged, pass.NewLostRanges = pass.IsChanged || repaired.IsChanged, slices.Concat(repaired.NewLostRanges, pass.NewLostRanges)
			}
			repaired = pass
		}
		if result, err = Write(ctx, options); err != nil || !steps.ShouldVerify {
			return result, repaired, err
		}
		err = VerifyAll(ctx, result.Head, options.Progress)
		if repaired == nil || !isDamage(err) || !hasOtherSnapshot(result.Head, repaired.Head) || passCount == maxRepairPasses {
			return result, repaired, err
		}
	}
}

// hasOtherSnapshot reports whether head lists a snapshot that earlier does not.
func hasOtherSnapshot(head, earlier *location.Head) bool {
	known := []string{"", earlier.Snapshot, earlier.PendingSnapshot}
	return !slices.Contains(known, head.Snapshot) || !slices.Contains(known, head.PendingSnapshot)
}

// VerifyAll reads back the blocks and the snapshots of head.
func VerifyAll(ctx context.Context, head *location.Head, progress ProgressFunc) error {
	if err := Verify(ctx, head, 1, head.Height, progress); err != nil {
		return err
	}
	return VerifySnapshots(ctx, head, progress)
}
