package restore

import (
	"context"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The new cluster reads all blocks below its snapshot from the location, although the old one still has those that had not expired.
// Their read-back may be days old, so a restore reads them once more, as an expiry would.

// coldDamage describes the first damaged chunk below the newest snapshot.
type coldDamage struct {
	// The chunks are intact up to intactHeight. snapshotHeight is the last height that the newest snapshot covers.
	intactHeight, snapshotHeight block.Height
	// isIndexLost means that the chunks' loss is recorded, and that the snapshot lacks their IDs.
	isIndexLost bool
}

const lostIndexConsequence = "refuses for good each random ID and unique reference that the lost blocks may have had, which can be all of them, " +
	"and needs the location to check the others. A UUIDv7 works if it is dated after all of theirs"

// describeLostIDTime continues lostIndexConsequence. limit is a result of store.FindLostIDTime.
func describeLostIDTime(limit block.Timestamp, now time.Time) string {
	limitTime := time.UnixMicro(int64(limit)).UTC()
	if !limitTime.After(now) {
		return ", as new ones are"
	}
	return fmt.Sprintf(". They may be dated up to %s, so it may refuse every new UUIDv7 until then: look for a disk of that shard", limitTime.Format(time.RFC3339))
}

// checkColdBlocks reports whether the location has the blocks that snapshot covers and that had not expired under config. If not,
// the restore must start below them, and take them from the data directories. A read-only copy replaces no other copy.
func (r *restorer) checkColdBlocks(ctx context.Context, snapshot *wire.HistorySnapshot, config *wire.Config) (isIntact bool, _ error) {
	last := block.Height(location.GetEndHeight(snapshot))
	if r.IsReadOnly {
		return true, nil
	}
	if r.coldDamage != nil {
		return last <= r.coldDamage.intactHeight, nil
	}
	first := block.Height(config.GetHistory().GetColdHeight()) + 1
	intactHeight, err := r.Head.CheckChunks(ctx, first, last, func(height block.Height) { r.Progress("Checked", height, last) })
	if !location.IsUnreadable(err) {
		return err == nil, err
	}
	r.coldDamage = &coldDamage{intactHeight: intactHeight, snapshotHeight: last}
	if r.Directories.IsEmpty() {
		return false, r.coldDamage.newRefusal(err, r.Head)
	}
	r.Warn(fmt.Sprintf("Starting from an earlier snapshot, or else from the genesis: %v", err))
	return false, nil
}

// newRefusal does not wrap cause, which the caller would take for a damaged snapshot.
func (d *coldDamage) newRefusal(cause error, head *location.Head) error {
	if d.isIndexLost {
		return fmt.Errorf("%s. The snapshot at height %d lacks objects of lost blocks. If the old cluster still runs, even sealed, it replaces them. %s. "+
			"Otherwise --discard-lost-history starts from that snapshot if it has the balances. An affected shard then %s",
			cause.Error(), d.snapshotHeight, survivorsAdvice, lostIndexConsequence)
	}
	return fmt.Errorf("%s. The snapshot has the balances up to height %d, but the history of those blocks would be lost. "+
		"If the old cluster still runs, even sealed, repair the location with 'pollard backup --to %s --repair'. %s. "+
		"If no disk has them, that command with --without-cluster accepts and lists the loss. Then repeat the restore",
		cause.Error(), d.snapshotHeight, head.Objects(), survivorsAdvice)
}
