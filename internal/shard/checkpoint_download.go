package shard

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// download copies a peer's checkpoint, one chunk at a time. The old store neither saves nor commits
// meanwhile, and is replaced only when the copy is complete.
type download struct {
	source     string
	transferID uint64
	// checkpointID and installer are set by the first chunk.
	checkpointID uint64
	installer    *store.Installer
	fileIndex    uint32
	offset       int64
	writing      bool
	// progressTick is the tick of the last chunk.
	progressTick int
}

// prefersCheckpoint reports whether replaying bodies is impossible, or slower than copying everything.
// The blocks that were ordered during a copy are replayed, since each further copy would end further behind.
func (r *Replica) prefersCheckpoint() bool {
	missing := r.countMissingBlocks()
	return r.catchUp.archivedNumber > r.tip.Header.Number ||
		!r.hasInstalledCheckpoint && missing > r.Tuning.CheckpointGap && block.Number(missing) > r.tip.Header.Number
}

// isCoveredByCheckpoint reports whether a checkpoint at tipNumber makes the whole store redundant. The
// store may hold a body that counts towards a majority, and that the checkpoint's source lacks.
func (r *Replica) isCoveredByCheckpoint(tipNumber block.Number) bool {
	if r.store == nil {
		return tipNumber >= r.damageNumber
	}
	status := r.getStatus()
	return tipNumber > r.tip.Header.Number && !slices.ContainsFunc(r.store.ListSavedBodies(), func(saved store.SavedBody) bool {
		isDropped := saved.Epoch < status.Epoch && saved.Number > status.Number
		return saved.Number > tipNumber && !isDropped
	})
}

// maybeStartDownload reports whether it has started a download.
func (r *Replica) maybeStartDownload() bool {
	if r.download != nil || r.catchUp.changingStore || r.store != nil && !r.prefersCheckpoint() {
		return false
	}
	source := r.choosePeer(func(heartbeat *wire.ReplicaHeartbeat) bool {
		return heartbeat.GetStoreId() != 0 && r.isCoveredByCheckpoint(block.Number(heartbeat.GetNumber()))
	})
	if source == nil {
		return false
	}
	r.Logger.Info("copying a checkpoint", "from", source.name, "missing_blocks", r.countMissingBlocks())
	r.download = &download{source: source.name, transferID: r.Loop.Random(), progressTick: r.ticks}
	r.requestChunk()
	return true
}

func (r *Replica) tickCheckpoints() {
	for _, member := range r.peers {
		if member.upload != nil && r.ticks-member.upload.requestTick > checkpointIdleTicks {
			member.releaseUpload()
		}
	}
	if r.store == nil {
		r.maybeStartDownload()
	}
	current := r.download
	if current == nil || current.writing {
		return
	}
	idleTicks := r.ticks - current.progressTick
	if idleTicks > checkpointIdleTicks {
		r.Logger.Warn("checkpoint transfer timed out", "from", current.source)
		r.abortDownload()
	} else if idleTicks > 0 && idleTicks%(2*resendTicks) == 0 {
		r.requestChunk()
	}
}

func (r *Replica) requestChunk() {
	current := r.download
	r.Network.Send(current.source, &wire.CheckpointRequest{
		Shard: uint32(r.Shard), TransferId: current.transferID, FileIndex: current.fileIndex, Offset: current.offset,
	})
}

// abortDownload must not be called while a chunk is being written.
func (r *Replica) abortDownload() {
	current := r.download
	r.download = nil
	if current != nil && current.installer != nil {
		r.catchUp.changingStore = true
		r.Loop.Go(current.installer.Abort, func() { r.catchUp.changingStore = false })
	}
}

func (r *Replica) handleCheckpointChunk(chunk *wire.CheckpointChunk) {
	current := r.download
	if current == nil || current.writing || chunk.GetTransferId() != current.transferID ||
		chunk.GetFileIndex() != current.fileIndex || chunk.GetOffset() != current.offset {
		return
	}
	if current.installer == nil && r.isCoveredByCheckpoint(block.Number(chunk.GetTipNumber())) {
		current.checkpointID = chunk.GetCheckpointId()
	}
	if current.checkpointID != chunk.GetCheckpointId() {
		r.abortDownload()
		return
	}
	current.writing = true
	var err error
	r.Loop.Go(func() {
		if current.installer == nil {
			if current.installer, err = store.NewInstaller(r.FS, r.Directory); err != nil {
				return
			}
		}
		err = current.installer.Append(chunk.GetFileName(), chunk.GetData())
	}, func() {
		if err != nil {
			r.Loop.Fail(fmt.Errorf("write checkpoint of shard %d: %w", r.Shard, err))
			return
		}
		current.writing, current.progressTick = false, r.ticks
		if current.offset += int64(len(chunk.GetData())); current.offset >= chunk.GetFileSize() {
			current.fileIndex, current.offset = current.fileIndex+1, 0
		}
		switch {
		case r.closed:
		case current.fileIndex < chunk.GetFileCount():
			r.requestChunk()
		case r.catchUp.changingStore:
			// The old store turned out to be damaged and is still closing. The transfer times out and restarts.
		default:
			r.Logger.Info("installing a checkpoint", "number", chunk.GetTipNumber())
			r.Metrics.checkpointInstalls.Inc()
			r.download, r.hasInstalledCheckpoint = nil, true
			r.closeStore(func() { r.openStore(current.installer.Finish) })
		}
	})
}
