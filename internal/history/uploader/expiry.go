package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// The cold height rises in steps of the retention divided by expirySteps, within these bounds.
	expirySteps       = 8
	minExpiryInterval = time.Second
	maxExpiryInterval = 10 * time.Minute
	// maxExpiryLag is the upload lag from which the location counts as failing.
	maxExpiryLag = 5 * time.Second
)

// expiry raises the cold height. It runs on the uploader, and only while the location works: during an outage, old
// history on local disks is worth more than the space.
type expiry struct {
	*session
	isBusy   bool
	lastTime time.Time
	// err is why the location has not shown that it holds the blocks that are due to expire.
	err error
}

func (e *expiry) tick() {
	history, head := e.getHistory(), e.monitor.head
	interval := min(max(e.getRetention()/expirySteps, minExpiryInterval), maxExpiryInterval)
	if history.GetRequestedHeight() > history.GetColdHeight() {
		interval = minExpiryInterval
	}
	if head.Uploader != e.Name || history.GetColdHeight() >= history.GetSnapshot().GetHeight() || location.IsIncomplete(history.GetSnapshot()) {
		e.err = nil
		return
	}
	isHealthy := e.monitor.getError() == nil && e.upload.err == nil && e.monitor.getLag() < maxExpiryLag && !e.upload.needsRepair(&head.Manifest)
	if e.isBusy || !isHealthy || e.Loop.Now().Sub(e.lastTime) < interval {
		return
	}
	e.isBusy, e.lastTime = true, e.Loop.Now()
	e.findExpiredHeight(history, func(expired block.Height, err error) {
		e.post(func() {
			height := min(max(uint64(expired), history.GetRequestedHeight()), history.GetSnapshot().GetHeight())
			e.isBusy = err == nil && height > history.GetColdHeight()
			if e.isBusy {
				e.expireHeight(head.Objects(), history, block.Height(height))
			} else if err == nil {
				e.err = nil
			}
		})
	})
}

// findExpiredHeight returns the newest height that is older than the retention, or 0 if that is cold already. A search among
// the cold heights would read the location, which may have lost them.
func (e *expiry) findExpiredHeight(history *wire.HistoryConfig, done func(block.Height, error)) {
	limit := block.NewTimestamp(e.Chain.LedgerTime().Time().Add(-e.getRetention()))
	if uint64(limit) < history.GetColdTimestamp() {
		done(0, nil)
		return
	}
	e.Chain.FindHeight(limit, done)
}

// expireHeight proposes height as the cold height if the location holds what the cluster would then delete.
func (e *expiry) expireHeight(objects objectstore.Store, history *wire.HistoryConfig, height block.Height) {
	e.readEntry(height, func(entry *block.Entry, parentHash block.Hash, err error) {
		e.isBusy = err == nil
		if !e.isBusy {
			return
		}
		archivedHeight := block.Height(e.Chain.View().Config.GetArchivedHeight())
		e.runBlocking(func() error {
			return location.CheckExpirable(e.ctx, objects, history, archivedHeight, height, e.Shards.ListSnapshotObjects)
		}, func(err error) {
			e.recordResult("expiry", &e.err, err)
			e.lastTime = e.Loop.Now() // A check that outlasts the interval must not keep the link busy.
			e.isBusy = err == nil
			if e.isBusy {
				e.proposeColdHeight(history, entry, parentHash)
			}
		})
	})
}

// proposeColdHeight proposes the height of entry. basis is the configuration from which that was derived.
func (e *expiry) proposeColdHeight(basis *wire.HistoryConfig, entry *block.Entry, parentHash block.Hash) {
	e.changeConfig(func(config *wire.Config) bool {
		history := config.History
		if chain.IsReplaced(config) || history.GetRetentionMicros() != basis.GetRetentionMicros() || uint64(entry.Height) <= history.GetColdHeight() {
			return false
		}
		history.ColdHeight, history.ColdParentHash, history.ColdTimestamp = uint64(entry.Height), parentHash[:], uint64(entry.Timestamp)
		config.ArchiveLocation, config.ArchivedHeight = e.location, max(config.GetArchivedHeight(), history.GetColdHeight())
		return true
	}, func() { e.isBusy = false })
}
