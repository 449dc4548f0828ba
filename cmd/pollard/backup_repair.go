package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

// printRepair takes a result that may be nil.
func printRepair(command *cobra.Command, result *backup.RepairResult) {
	if result != nil && result.IsChanged {
		fmt.Fprintf(command.ErrOrStderr(), "%s lists the repaired objects\n", location.FormatManifestName(result.Number))
	}
}

// checkWithoutCluster returns the location's newest head.
func checkWithoutCluster(command *cobra.Command, target string, timeout time.Duration, shouldRepair, shouldVerify bool) (*location.Head, error) {
	head, err := openBackup(command, target, timeout)
	if err != nil {
		return nil, err
	}
	options := backup.Options{Objects: head.Objects(), Progress: newBlockProgress(command)}
	var repaired *backup.RepairResult
	if shouldRepair {
		if err := checkBucket(command, options.Objects); err != nil {
			return nil, err
		}
		if repaired, err = backup.Repair(command.Context(), options); err != nil {
			return nil, err
		}
		printRepair(command, repaired)
		head = repaired.Head
	}
	if shouldVerify {
		err = backup.VerifyAll(command.Context(), head, options.Progress)
	}
	return head, errors.Join(cmp.Or(err, head.CheckRestorable(command.Context())), describeNewLoss(repaired))
}

// describeNewLoss returns an error if result, which may be nil, has recorded a loss. Only the first repair that finds one fails.
func describeNewLoss(result *backup.RepairResult) error {
	if result == nil || len(result.NewLostRanges) == 0 {
		return nil
	}
	lost := location.Manifest{LostRanges: result.NewLostRanges}
	return fmt.Errorf("the repair is complete, but the blocks of %s are lost. If a copy of the location has their objects in blocks/, "+
		"put those back and repeat the command", formatLostRanges(lost.ListLostRanges()))
}

// formatLostRanges takes the API's ranges or the chain's.
func formatLostRanges[Range interface {
	GetFirstHeight() uint64
	GetLastHeight() uint64
}](ranges []Range) string {
	var parts []string
	for _, lost := range ranges {
		parts = append(parts, fmt.Sprintf("%d to %d", lost.GetFirstHeight(), lost.GetLastHeight()))
	}
	return "heights " + strings.Join(parts, ", ")
}
