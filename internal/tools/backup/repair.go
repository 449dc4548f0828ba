package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// RepairResult describes one run of Repair.
type RepairResult struct {
	*location.Head
	// IsChanged means that the run has written a manifest. It writes none if each damaged object could get its old name again.
	IsChanged bool
	// NewLostRanges are those of LostRanges that the location had not recorded before.
	NewLostRanges []location.LostRange
}

// Repair is the one procedure for a damaged location. It checks every chunk, takes missing blocks from the cluster or else
// records them as lost, writes all that derives from blocks and is damaged, and commits one manifest. A cluster that uploads to
// the location switches to that manifest by one change of its configuration, for which Repair waits. options.Cluster may be nil.
func Repair(ctx context.Context, options Options) (_ *RepairResult, err error) {
	r := &run{Options: options}
	var source location.RepairSource
	if r.Cluster == nil {
		r.head, err = location.Open(ctx, r.Objects)
	} else if err = r.inspect(ctx); err == nil {
		source, err = r.newRepairSource(ctx)
	}
	if err != nil {
		return nil, err
	}
	result := &RepairResult{Head: r.head}
	if r.head.IsEmpty() {
		return result, nil
	}
	repair, err := r.head.StartRepair(ctx, source, func(height block.Height) { r.Progress("Checked", height, max(height, r.head.Height)) })
	if err != nil {
		return nil, err
	}
	if result.Head, err = r.commitRepair(ctx, repair); err != nil {
		return nil, err
	}
	result.IsChanged = result.RelistedManifest > r.head.Number
	result.NewLostRanges = listOtherRanges(result.LostRanges, r.head.LostRanges)
	if result.IsChanged && r.isHistoryLocation() {
		err = r.waitForSwitch(ctx, result.Head)
	}
	return result, err
}

// listOtherRanges returns the elements of ranges that are within no element of known.
func listOtherRanges(ranges, known []location.LostRange) []location.LostRange {
	return slices.DeleteFunc(slices.Clone(ranges), func(lost location.LostRange) bool {
		return slices.ContainsFunc(known, func(outer location.LostRange) bool { return outer.First <= lost.First && lost.Last <= outer.Last })
	})
}

func (r *run) newRepairSource(ctx context.Context) (source location.RepairSource, _ error) {
	origin, err := r.newOriginSource(ctx)
	if err != nil {
		return source, err
	}
	source.Origin = &origin
	source.ReadBlocks = func(first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
		return iterateBlocks(ctx, r.Cluster, first, last)
	}
	// The nodes read expired blocks from their history location, which helps only another location.
	if r.isHistoryLocation() || r.settings.GetHistory() == nil {
		source.Lacks = []location.LostRange{{First: 1, Last: block.Height(r.settings.GetArchivedHeight())}}
	} else {
		source.Lacks = r.listLostRanges()
	}
	if r.settings.GetClusterVersion() >= version.V5 {
		source.ReadChainState = func() (*chain.State, error) {
			data, err := callMethod(ctx, r.Cluster, services.fetchChainState, new(pollardv1.ReadChainStateRequest))
			if err != nil {
				return nil, err
			}
			return chain.DecodeState(data)
		}
	}
	return source, nil
}

// listLostRanges returns the heights that the cluster's history location has lost.
func (r *run) listLostRanges() (ranges []location.LostRange) {
	for _, lost := range r.settings.GetLostRanges() {
		ranges = append(ranges, location.LostRange{First: block.Height(lost.GetFirstHeight()), Last: block.Height(lost.GetLastHeight())})
	}
	return ranges
}

// commitRepair replaces the damaged snapshots, and commits. Each snapshot that the cluster adds meanwhile costs one short pass more.
func (r *run) commitRepair(ctx context.Context, repair *location.Repair) (*location.Head, error) {
	// Blocks that have come back make the lost spans of intact snapshots obsolete.
	hasFoundBlocks := len(listOtherRanges(r.head.LostRanges, repair.LostRanges)) > 0
	replacer, err := newSnapshotReplacer(ctx, repair, hasFoundBlocks, r.Progress)
	if err != nil {
		return nil, err
	}
	if height := block.Height(r.settings.GetArchivedHeight()); r.settings.GetHistory() != nil && !r.isHistoryLocation() && height <= repair.Height {
		replacer.minHeight = height
	}
	for range maxConflicts {
		replacement, err := replacer.replaceSnapshots(ctx)
		if err != nil {
			return nil, err
		}
		if replacement != nil && r.isHistoryLocation() && r.settings.GetVerifiedManifest() == 0 {
			return nil, fmt.Errorf("%w. Its replacement has other names, to which only nodes of this release can switch: upgrade them first", replacer.damage)
		}
		if head, err := repair.Commit(ctx, replacement); !errors.Is(err, location.ErrNewSnapshot) {
			return head, err
		}
	}
	return nil, fmt.Errorf("%w after each of %d passes: repeat the command with a longer --local-retention", location.ErrNewSnapshot, maxConflicts)
}

// waitForSwitch waits until the nodes read old blocks through repaired, or through a later manifest.
func (r *run) waitForSwitch(ctx context.Context, repaired *location.Head) error {
	// The nodes of an earlier release report no manifest, and get no other snapshot. Nor does a cluster before its first read-back.
	if r.settings.GetVerifiedManifest() == 0 {
		return nil
	}
	newest := repaired
	var settings *pollardv1.GetBackupSettingsResponse
	err := r.waitForHeight(ctx, "switch to the repaired "+r.Objects.String(), repaired.Height, func() (_ block.Height, isValid bool, err error) {
		if settings.GetVerifiedManifest() < repaired.Number {
			settings, err = callMethod(ctx, r.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
			return repaired.Height, false, err
		}
		if newest, err = newest.Refresh(ctx); err != nil {
			return 0, false, err
		}
		return repaired.Height, newest.Settings.ConfigVersion >= settings.GetConfigVersion(), nil
	})
	isReplaced := func(name string) bool {
		return name != "" && name != repaired.Snapshot && name != repaired.PendingSnapshot
	}
	if name := newest.Snapshot; err == nil && isReplaced(name) && (name == r.head.Snapshot || name == r.head.PendingSnapshot) {
		return fmt.Errorf("the cluster has kept %s instead of the repaired snapshot: see 'pollard status', and repeat the command", name)
	}
	return err
}
