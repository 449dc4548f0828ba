package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

// UnrestoredFile, in the new cluster's directory, lists the surviving operations that the restore has left out.
const UnrestoredFile = "unrestored.json"

const survivorsAdvice = "Stop the nodes and orderers whose disks survive, and pass each data directory with --from-data-dir"

// HeightRule says where a restore ends, and which loss the operator accepts.
type HeightRule int

const (
	// ExactHeight ends at Options.Height, whatever follows it.
	ExactHeight HeightRule = iota
	// NewestHeight takes every block, and fails if one that is known to be final cannot be restored.
	NewestHeight
	// DiscardAboveHeight is NewestHeight up to Options.Height, and lists what follows in UnrestoredFile.
	DiscardAboveHeight
)

// chooseHeight sets Height to the height to replay to.
func (r *restorer) chooseHeight(history *survivors.History) error {
	limit := r.heightLimit
	r.Height = min(limit, history.CompleteHeight)
	switch {
	case limit <= history.CompleteHeight:
		return nil
	case r.HeightRule == ExactHeight && r.Head != nil && r.tail.Height == history.CompleteHeight:
		return fmt.Errorf("height %d is above the backup's height of %d", limit, r.tail.Height)
	case r.HeightRule == ExactHeight:
		return fmt.Errorf("height %d is above the sources' height of %d: %w", limit, r.Height, history.DescribeGap())
	default:
		return r.checkNoFinalBlockIsLeft(history)
	}
}

// checkNoFinalBlockIsLeft requires that Height is history.CompleteHeight. A read-only copy replaces nothing, so it loses nothing.
func (r *restorer) checkNoFinalBlockIsLeft(history *survivors.History) error {
	if history.Final.Height == r.Height || r.IsReadOnly {
		return nil
	}
	return r.explainGap(history.DescribeGap(), history)
}

// explainGap adds the operator's choices to err if that is a gap.
func (r *restorer) explainGap(err error, history *survivors.History) error {
	gap, isGap := errors.AsType[*survivors.GapError](err)
	if !isGap {
		return err
	}
	if r.coldDamage != nil && gap.Height <= r.coldDamage.snapshotHeight {
		return r.coldDamage.newRefusal(gap, r.Head)
	}
	remedy := survivorsAdvice
	if config := r.Directories.Config; r.Head == nil && gap.Height <= block.Height(config.GetArchivedHeight()) {
		remedy = fmt.Sprintf("The nodes may have deleted the blocks up to height %d: add --from %s", config.GetArchivedHeight(), config.GetArchiveLocation())
	}
	if first := history.Unconfirmed.Height; first > 0 {
		remedy += fmt.Sprintf(". Without three orderers, the blocks from height %d on may also have been dropped", first)
	}
	return fmt.Errorf("%w, but blocks are final up to at least height %d, according to %s. %s. If that block is lost for good, "+
		"--discard-above %d accepts the loss of it and of all later ones, and lists their surviving operations in %s",
		gap, history.Final.Height, history.Final.SourceName, remedy, gap.Height-1, UnrestoredFile)
}

// accountForLaterBlocks follows the replay. It refuses a loss that the operator has not accepted, and writes UnrestoredFile
// if there is anything to list.
func (r *restorer) accountForLaterBlocks(ctx context.Context, history *survivors.History, clusterDirectory string) error {
	if r.HeightRule != ExactHeight {
		if err := history.RaiseFinalHeightByCredits(ctx, &r.state.View); err != nil {
			return err
		}
	}
	if r.Height < r.heightLimit {
		if err := r.checkNoFinalBlockIsLeft(history); err != nil {
			return err
		}
	}
	accepted := loss{final: history.Final}
	if !r.IsReadOnly {
		found, err := r.gatherEvidence(ctx, history)
		if err != nil {
			return err
		}
		accepted, err = decideRestore(found, consent{replaced: r.claim.replaced, heightLimit: r.heightLimit, waivesLocationCheck: r.WaiveLocationCheck})
		if err != nil {
			return err
		}
	}
	if first := history.Unconfirmed.Height; first > 0 && first <= r.Height {
		r.Warn(fmt.Sprintf("The blocks of heights %d to %d are restored from the uncommitted end of the raft log in %s. "+
			"The old cluster may have reported their operations as dropped", first, r.Height, history.Unconfirmed.SourceName))
	}
	if r.HeightRule == ExactHeight {
		return nil
	}
	return r.reportLoss(ctx, history, accepted, clusterDirectory)
}

func (r *restorer) reportLoss(ctx context.Context, history *survivors.History, accepted loss, clusterDirectory string) error {
	history.Final = accepted.final
	var uncheckedNames []string
	for _, unchecked := range accepted.unchecked {
		uncheckedNames = append(uncheckedNames, unchecked.name)
		r.Warn(fmt.Sprintf("%s may know of final blocks above height %d, which are not restored (%v)", unchecked.name, r.Height, unchecked.cause))
	}
	path := filepath.Join(clusterDirectory, UnrestoredFile)
	var counts survivors.Unrestored
	err := disk.WriteFile(vfs.Default, path, func(output io.Writer) (err error) {
		counts, err = history.WriteUnrestored(ctx, output, &r.state.View, uncheckedNames)
		return err
	})
	if err != nil {
		return err
	}
	if history.Final.Height > r.Height {
		r.Warn(fmt.Sprintf("The final blocks from height %d to at least %d are not restored. %s lists %d of their operations, and %d blocks that no source has",
			r.Height+1, history.Final.Height, UnrestoredFile, counts.OrderedOperationCount, counts.MissingBlockCount))
	}
	if counts.UndecidedOperationCount > 0 {
		r.Warn(fmt.Sprintf("%d operations are not restored, because no source shows whether their blocks were ordered. %s lists them with STATUS_UNKNOWN. "+
			"The data directories of three orderers would decide that", counts.UndecidedOperationCount, UnrestoredFile))
	}
	if counts == (survivors.Unrestored{}) && len(uncheckedNames) == 0 && r.HeightRule != DiscardAboveHeight {
		return os.Remove(path)
	}
	return os.Chmod(path, 0o600)
}
