package replica

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// firstHeartbeatTicks after its start, a replica has the status of each live peer. Until then a missing status shows no failure.
const firstHeartbeatTicks = 4

// repairer replaces a store that is damaged, empty or far behind with a copy of a peer's. The old store acknowledges no
// body meanwhile, and is replaced only when the copy is complete. A new store may get a state-only copy, which a historyCopier completes.
type repairer struct {
	*downloader
	env     *environment
	storage *storage

	// installer has the files of the current download, from its first write on.
	installer *store.Installer
	// archivedNumber is a block whose body a peer no longer has.
	archivedNumber block.Number
	// isFresh is set from the installation of a copy until the store has caught up.
	isFresh bool
	// copyTicks is the duration of the last copy, and locationTick the end of that or of the last read of the location.
	copyTicks, locationTick int
	// isStoreNew means that the store was empty when it opened, and has since neither acknowledged a body nor caught up.
	isStoreNew bool
}

func newRepairer(env *environment, storage *storage) *repairer {
	r := &repairer{env: env, storage: storage}
	r.downloader = newDownloader(env, r, chunked.Foreground)
	return r
}

func (r *repairer) isCopying() bool { return r.current != nil }

// shouldReplayDuringCopy reports whether the old store catches up beside its copy, because the shard has no majority without
// it. Whichever ends first is kept: on a link with a long round trip, bodies arrive far faster than chunks.
func (r *repairer) shouldReplayDuringCopy() bool {
	return r.archivedNumber <= r.storage.tip.Header.Number && r.env.ticks >= firstHeartbeatTicks &&
		!r.env.hasMajority(func(member *peers.Member) bool { return member.IsConnected && member.Status.GetEligible() })
}

// suspendsCommits reports whether a copy keeps the old store from saving and committing.
func (r *repairer) suspendsCommits() bool { return r.isCopying() && !r.shouldReplayDuringCopy() }

// prefersCopy reports whether replaying bodies is impossible, or slower than copying everything. The blocks that were
// ordered during a copy are replayed, since each further copy would end as far behind.
func (r *repairer) prefersCopy() bool {
	if r.isFresh && r.env.view.Config.GetHistory().GetSnapshot() != nil {
		return false
	}
	missing, tipNumber := r.storage.countMissingBlocks(), r.storage.tip.Header.Number
	return r.archivedNumber > tipNumber || !r.isFresh && missing > r.env.Tuning.RepairGap && block.Number(missing) > tipNumber
}

// recordLocationResult allows another copy once the location has failed for as long as a copy takes.
func (r *repairer) recordLocationResult(err error) {
	if err == nil {
		r.locationTick = r.env.ticks
	} else if r.isFresh && r.env.ticks-r.locationTick > r.copyTicks {
		r.env.Logger.Warn("gave up on reading expired blocks from the history location", "error", err)
		r.isFresh = false
	}
}

// isCoveredBy reports whether a copy that ends at tipNumber has every block that the store has committed, and is worth its
// installation. That keeps the store's later bodies: see store.Installer.Finish.
func (r *repairer) isCoveredBy(tipNumber block.Number) bool {
	if !r.storage.isInService() {
		return tipNumber >= r.storage.damageNumber
	}
	return tipNumber > r.storage.tip.Header.Number
}

// listCopySources returns the connected peers whose complete store could replace this one.
func (r *repairer) listCopySources() []string { return r.listSources(false) }

func (r *repairer) listSources(acceptsStateOnly bool) []string {
	return r.env.listSources(func(status *wire.ReplicaStatus) bool {
		return status.GetStoreId() != 0 && (acceptsStateOnly || status.GetMissingHistoryNumber() == 0) && r.isCoveredBy(block.Number(status.GetNumber()))
	})
}

// maybeStart reports whether it has started a copy, or waits for the node's other copies.
func (r *repairer) maybeStart() bool {
	if r.isCopying() || r.storage.isChanging || r.storage.isRebuilding || r.storage.isStagingReserved || r.env.ticks < r.retryTick ||
		disk.IsResourceError(r.storage.damage) || r.storage.store != nil && !r.prefersCopy() {
		return false
	}
	// A state-only store that replaced older blocks would take away a copy of the history.
	acceptsStateOnly := r.isStoreNew && r.storage.isInService() && chain.GetActiveVersion(r.env.view.Config) >= version.V5
	candidates := r.listSources(acceptsStateOnly)
	if len(candidates) == 0 {
		return false
	}
	source, isStarted := r.tryStartDownload(candidates, acceptsStateOnly)
	if isStarted {
		r.env.Logger.Info("copying a peer's store", "from", source, "missing_blocks", r.storage.countMissingBlocks())
	}
	return true
}

func (r *repairer) acceptFileSet(tipNumber block.Number) bool {
	isCovered := r.isCoveredBy(tipNumber)
	// If the store has passed the source's snapshot, the next attempt needs the source's log too.
	r.isStoreNew = r.isStoreNew && isCovered
	return isCovered
}

func (r *repairer) countStagedBytes(int) int64 { return 0 }

func (r *repairer) writeChunk(_ string, chunk *wire.StoreChunk) (skippedCount int, err error) {
	if r.installer == nil {
		if r.installer, err = store.NewInstaller(r.env.FS, r.env.Directory); err != nil {
			return 0, err
		}
	}
	return 0, r.installer.Append(chunk.GetFileName(), chunk.GetData())
}

func (r *repairer) handleWrittenChunk(tipNumber block.Number, isLast bool) {
	switch {
	case r.storage.store != nil && !r.isCoveredBy(tipNumber):
		r.env.Logger.Info("the replay has overtaken the copy of a peer's store", "number", r.storage.tip.Header.Number)
		r.markFresh()
		r.abortDownload(false)
	case !isLast || r.storage.isChanging:
		// If the old store turned out to be damaged and is still closing, this request times out and the copy restarts.
		r.requestNextChunk()
	default:
		r.env.Logger.Info("installing a peer's store", "number", tipNumber)
		r.markFresh()
		r.finishDownload()
		installer := r.installer
		r.installer = nil
		r.storage.close(func() { r.storage.install(installer, nil) })
	}
}

func (r *repairer) markFresh() {
	r.isFresh, r.copyTicks, r.locationTick = true, r.env.ticks-r.current.startTick, r.env.ticks
}

func (r *repairer) handleAbortedDownload(error) {
	if installer := r.installer; installer != nil {
		r.installer, r.storage.isChanging = nil, true
		r.env.Loop.Go(installer.Abort, func() { r.storage.isChanging = false })
	}
}
