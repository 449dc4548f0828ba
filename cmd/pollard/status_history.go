package main

import (
	"fmt"
	"io"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// printHistoryStatus says where the history is, and when the first disk will be full.
func printHistoryStatus(output io.Writer, status *pollardv1.GetStatusResponse) {
	if status.GetReadOnly() {
		fmt.Fprintln(output, "a read-only copy, which accepts no operations")
		return
	}
	if status.GetGeneration() > 0 {
		fmt.Fprintf(output, "generation %d, after a restore or a forced recovery\n", status.GetGeneration())
	}
	switch history := status.GetHistory(); {
	case history != nil:
		fmt.Fprintf(output, "history in %s: uploaded to height %d (lag %s), read back to %d, snapshot at %d; the disks keep %s, from height %d\n",
			history.GetLocation(), history.GetUploadedHeight(), history.GetUploadLag().AsDuration().Round(100*time.Millisecond), history.GetVerifiedHeight(),
			history.GetSnapshotHeight(), formatDuration(history.GetLocalRetention().AsDuration()), status.GetArchivedHeight()+1)
		if lost := history.GetLostRanges(); len(lost) > 0 {
			fmt.Fprintf(output, "the blocks of %s are lost\n", formatLostRanges(lost))
		}
	case status.GetArchivedHeight() > 0:
		fmt.Fprintf(output, "no continuous backup; the blocks up to height %d are unavailable until 'pollard cluster set-history --location %s'\n",
			status.GetArchivedHeight(), status.GetArchiveLocation())
	default:
		fmt.Fprintln(output, "no backup: nothing is uploaded, and history stays on the disks (see 'pollard cluster set-history')")
	}
	var first *pollardv1.NodeStatus
	for _, node := range status.GetNodes() {
		if node.GetDiskFullIn() != nil && (first == nil || node.GetDiskFullIn().AsDuration() < first.GetDiskFullIn().AsDuration()) {
			first = node
		}
	}
	if first == nil {
		fmt.Fprintln(output, "no node's disk is filling at the recent rate")
		return
	}
	fmt.Fprintf(output, "the disk of %s has %.1f GB free, and will be full in %s at the recent rate\n",
		first.GetName(), float64(first.GetFreeDiskBytes())/1e9, formatForecast(first.GetDiskFullIn().AsDuration()))
}

func formatForecast(duration time.Duration) string {
	if duration >= 2*syntax.Day {
		return fmt.Sprintf("%d days", duration/syntax.Day)
	}
	return fmt.Sprintf("%.1f hours", duration.Hours())
}

// describeHealthyCluster returns the last line of a status without problems. An archive that the nodes cannot read is not among
// those: it may be lost for good, and the exit code must still say whether a process can be restarted.
func describeHealthyCluster(status *pollardv1.GetStatusResponse) string {
	if height := status.GetArchivedHeight(); height > status.GetHistory().GetVerifiedHeight() && !status.GetReadOnly() {
		return fmt.Sprintf("every process works, but the archived blocks up to height %d are unavailable", height)
	}
	return "no problems"
}
