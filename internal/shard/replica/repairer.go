package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// repairer replaces a store that is damaged, empty or far behind with a copy of a peer's. The old store acknowledges no
// body meanwhile, and is replaced only when the copy is complete.
type repairer struct {
	env     *environment
	storage *storage

	current *storeCopy
	timer   detector.ProgressTimer
	// failureCounts has the copies that each source has failed since the last complete one.
	failureCounts map[string]int
	// archivedNumber is a block whose body a peer no longer has.
	archivedNumber block.Number
	// isFresh is set from the installation of a copy until the store has caught up.
	isFresh bool
	// copyTicks is the duration of the last copy, and locationTick the end of that or of the last read of the location.
	copyTicks, locationTick int
	// retryTick is the earliest start of a copy after one has lacked disk space, file descriptors or memory.
	retryTick int
}

// storeCopy is one attempt to copy a peer's files.
type storeCopy struct {
	source    string
	startTick int
	download  *chunked.Download[chunkCursor]
	// finishChunk returns the current chunk's room in the node's window.
	finishChunk func(isFull bool)
	// fileSetID and installer are set by the first chunk.
	fileSetID uint64
	installer *store.Installer
	isWriting bool
}

type chunkCursor struct {
	fileIndex uint32
	offset    int64
}

func (r *repairer) isCopying() bool { return r.current != nil }

// shouldReplayDuringCopy reports whether the old store catches up beside its copy, because the shard has no majority without
// it. Whichever ends first is kept: on a link with a long round trip, bodies arrive far faster than chunks.
func (r *repairer) shouldReplayDuringCopy() bool {
	return r.archivedNumber <= r.storage.tip.Header.Number &&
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

// isCoveredBy reports whether a copy that ends at tipNumber makes the whole store redundant. The store may hold a body
// that counts towards a majority, and that the copy's source lacks.
func (r *repairer) isCoveredBy(tipNumber block.Number) bool {
	if !r.storage.isInService() {
		return tipNumber >= r.storage.damageNumber
	}
	return tipNumber > r.storage.tip.Header.Number && !r.hasBodyAbove(tipNumber)
}

// hasBodyAbove reports whether the store has saved a body above number that is ordered or still may be.
func (r *repairer) hasBodyAbove(number block.Number) bool {
	return slices.ContainsFunc(r.storage.store.ListSavedBodies(), func(saved store.SavedBody) bool {
		return saved.Number > number && !r.env.getStatus().IsExcluded(saved.Epoch, saved.Number)
	})
}

// listCopySources returns the connected peers whose store could replace this one.
func (r *repairer) listCopySources() []string {
	return r.env.listSources(func(status *wire.ReplicaStatus) bool {
		return status.GetStoreId() != 0 && r.isCoveredBy(block.Number(status.GetNumber()))
	})
}

// maybeStart reports whether it has started a copy, or waits for the node's other copies.
func (r *repairer) maybeStart() bool {
	if r.isCopying() || r.storage.isChanging || r.storage.isRebuilding || r.env.ticks < r.retryTick ||
		disk.IsResourceError(r.storage.damage) || r.storage.store != nil && !r.prefersCopy() {
		return false
	}
	candidates := r.listCopySources()
	if len(candidates) == 0 {
		return false
	}
	source, isAdmitted := r.env.CopyWindow.TryAdmitDownload(candidates, r.failureCounts)
	if !isAdmitted {
		return true
	}
	r.env.Logger.Info("copying a peer's store", "from", source, "missing_blocks", r.storage.countMissingBlocks())
	r.current = &storeCopy{source: source, startTick: r.env.ticks, finishChunk: func(bool) {}, download: chunked.StartDownload(chunked.DownloadOptions[chunkCursor]{
		Loop: r.env.Loop, RetryInterval: chunkRetryInterval, Timeout: chunkTimeout, Timer: &r.timer,
		RequestChunk: func(id uint64, cursor chunkCursor, probeNumber uint64) {
			r.env.Network.Send(source, &wire.StoreChunkRequest{
				Shard: uint32(r.env.Shard), TransferId: id, FileIndex: cursor.fileIndex, Offset: cursor.offset, ProbeNumber: probeNumber,
			})
		},
		OnTimeout: func() {
			r.env.Logger.Warn("the copy of a peer's store timed out", "from", source)
			r.abort(true)
		},
	})}
	return true
}

// abort ends the copy, if any, unless a chunk is being written.
func (r *repairer) abort(hasSourceFailed bool) {
	current := r.current
	if current == nil || current.isWriting {
		return
	}
	r.current = nil
	if hasSourceFailed {
		r.failureCounts[current.source]++
	}
	r.env.CopyWindow.FinishDownload(current.source, hasSourceFailed)
	if current.download.Cancel(); current.installer != nil {
		r.storage.isChanging = true
		r.env.Loop.Go(current.installer.Abort, func() { r.storage.isChanging = false })
	}
}

func (r *repairer) handleChunk(chunk *wire.StoreChunk) {
	env, current, cursor := r.env, r.current, chunkCursor{chunk.GetFileIndex(), chunk.GetOffset()}
	if current != nil && chunk.GetProbeNumber() != 0 {
		current.download.HandleProbeReply(chunk.GetTransferId(), chunk.GetProbeNumber())
		return
	}
	if current == nil || !current.download.AcceptChunk(chunk.GetTransferId(), cursor) {
		return
	}
	if current.installer == nil && r.isCoveredBy(block.Number(chunk.GetTipNumber())) {
		current.fileSetID = chunk.GetFileSetId()
	}
	if current.fileSetID != chunk.GetFileSetId() {
		r.abort(true)
		return
	}
	// The first write of a file also syncs and verifies the previous one. That is no queue, and leaves the link idle.
	if current.isWriting = true; cursor.offset == 0 {
		current.finishChunk(false)
	}
	var err, spaceErr error
	env.Loop.Go(func() {
		if spaceErr = store.CheckSpace(env.FS, env.FS.PathDir(env.Directory), chunk.GetRemainingBytes()); spaceErr != nil {
			return
		}
		if current.installer == nil {
			if current.installer, err = store.NewInstaller(env.FS, env.Directory); err != nil {
				return
			}
		}
		err = current.installer.Append(chunk.GetFileName(), chunk.GetData())
	}, func() {
		if err != nil && !disk.IsResourceError(err) && !errors.Is(err, store.ErrCorrupt) {
			env.Loop.Fail(fmt.Errorf("write the copy of shard %d: %w", env.Shard, err))
			return
		}
		current.isWriting = false
		current.finishChunk(len(chunk.GetData()) == env.Tuning.ChunkBytes)
		if cursor.offset += int64(len(chunk.GetData())); cursor.offset >= chunk.GetFileSize() {
			cursor = chunkCursor{fileIndex: cursor.fileIndex + 1}
		}
		switch {
		case env.isClosed:
		case spaceErr != nil || err != nil:
			env.Logger.Error("postponed the copy of a peer's store", "error", errors.Join(spaceErr, err))
			r.retryTick = env.ticks + copyRetryTicks
			r.abort(false)
		case r.storage.store != nil && !r.isCoveredBy(block.Number(chunk.GetTipNumber())):
			env.Logger.Info("the replay has overtaken the copy of a peer's store", "number", r.storage.tip.Header.Number)
			r.isFresh, r.copyTicks, r.locationTick = true, env.ticks-current.startTick, env.ticks
			r.abort(false)
		case cursor.fileIndex < chunk.GetFileCount() || r.storage.isChanging:
			// If the old store turned out to be damaged and is still closing, this request times out and the copy restarts.
			env.CopyWindow.Start(env.Loop, current.source, chunkRetryInterval, func(finish func(bool)) {
				current.finishChunk = finish
				current.download.RequestNext(cursor)
			})
		default:
			env.Logger.Info("installing a peer's store", "number", chunk.GetTipNumber())
			env.Metrics.storeCopies.Inc()
			env.CopyWindow.FinishDownload(current.source, false)
			clear(r.failureCounts)
			r.timer.Reset()
			r.current, r.isFresh, r.copyTicks, r.locationTick = nil, true, env.ticks-current.startTick, env.ticks
			r.storage.close(func() { r.storage.install(current.installer) })
		}
	})
}
