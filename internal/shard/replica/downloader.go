package replica

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// downloader writes a peer's file set to the store's staging directory.
type downloader struct {
	env      *environment
	owner    downloadOwner
	priority chunked.Priority

	current *storeDownload
	timer   detector.ProgressTimer
	// failureCounts has the downloads that each source has failed since the last complete one.
	failureCounts map[string]int
	// retryTick is the earliest start of a download after one has lacked disk space, file descriptors or memory.
	retryTick int
}

// downloadOwner decides what becomes of a download.
type downloadOwner interface {
	// acceptFileSet is called with the first chunk. A refusal counts as the source's failure.
	acceptFileSet(tipNumber block.Number) bool
	// handleWrittenChunk must call the downloader's requestNextChunk, finishDownload or abortDownload.
	handleWrittenChunk(tipNumber block.Number, isLast bool)
	// discardFiles must abort installer.
	discardFiles(installer *store.Installer)
}

// storeDownload is one attempt to copy a peer's files.
type storeDownload struct {
	source    string
	startTick int
	download  *chunked.Download[chunkCursor]
	// nextCursor follows the last written chunk.
	nextCursor chunkCursor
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

func newDownloader(env *environment, owner downloadOwner, priority chunked.Priority) *downloader {
	return &downloader{env: env, owner: owner, priority: priority, failureCounts: make(map[string]int)}
}

// tryStartDownload returns the source that it has chosen among candidates, or false if the node has enough downloads.
func (d *downloader) tryStartDownload(candidates []string, acceptsStateOnly bool) (source string, isStarted bool) {
	env := d.env
	source, isAdmitted := env.CopyWindow.TryAdmitDownload(d.priority, candidates, d.failureCounts)
	if !isAdmitted {
		return "", false
	}
	d.current = &storeDownload{source: source, startTick: env.ticks, finishChunk: func(bool) {}, download: chunked.StartDownload(chunked.DownloadOptions[chunkCursor]{
		Loop: env.Loop, RetryInterval: chunkRetryInterval, Timeout: chunkTimeout, Timer: &d.timer,
		RequestChunk: func(id uint64, cursor chunkCursor, probeNumber uint64) {
			env.Network.Send(source, &wire.StoreChunkRequest{
				Shard: uint32(env.Shard), TransferId: id, FileIndex: cursor.fileIndex, Offset: cursor.offset, ProbeNumber: probeNumber,
				AcceptsStateOnly: acceptsStateOnly,
			})
		},
		OnTimeout: func() {
			env.Logger.Warn("the copy of a peer's store timed out", "from", source)
			d.abortDownload(true)
		},
	})}
	return source, true
}

// abortDownload ends the download, if any, unless a chunk is being written.
func (d *downloader) abortDownload(hasSourceFailed bool) {
	current := d.current
	if current == nil || current.isWriting {
		return
	}
	d.current = nil
	if hasSourceFailed {
		d.failureCounts[current.source]++
	}
	d.env.CopyWindow.FinishDownload(d.priority, current.source, hasSourceFailed)
	if current.download.Cancel(); current.installer != nil {
		d.owner.discardFiles(current.installer)
	}
}

// finishDownload returns the files of a download whose last chunk is written.
func (d *downloader) finishDownload() *store.Installer {
	current := d.current
	d.current = nil
	d.env.Metrics.storeCopies.Inc()
	d.env.CopyWindow.FinishDownload(d.priority, current.source, false)
	clear(d.failureCounts)
	d.timer.Reset()
	return current.installer
}

func (d *downloader) requestNextChunk() {
	current, cursor := d.current, d.current.nextCursor
	d.env.CopyWindow.Start(d.env.Loop, current.source, chunkRetryInterval, func(finish func(bool)) {
		current.finishChunk = finish
		current.download.RequestNext(cursor)
	})
}

// handleChunk ignores the chunks of other downloads.
func (d *downloader) handleChunk(chunk *wire.StoreChunk) {
	current, cursor := d.current, chunkCursor{chunk.GetFileIndex(), chunk.GetOffset()}
	if current != nil && chunk.GetProbeNumber() != 0 {
		current.download.HandleProbeReply(chunk.GetTransferId(), chunk.GetProbeNumber())
		return
	}
	if current == nil || !current.download.AcceptChunk(chunk.GetTransferId(), cursor) {
		return
	}
	if current.installer == nil && d.owner.acceptFileSet(block.Number(chunk.GetTipNumber())) {
		current.fileSetID = chunk.GetFileSetId()
	}
	if current.fileSetID != chunk.GetFileSetId() {
		d.abortDownload(true)
		return
	}
	// The first write of a file also syncs and verifies the previous one. That is no queue, and leaves the link idle.
	if cursor.offset == 0 {
		current.finishChunk(false)
	}
	current.nextCursor = chunkCursor{cursor.fileIndex, cursor.offset + int64(len(chunk.GetData()))}
	if current.nextCursor.offset >= chunk.GetFileSize() {
		current.nextCursor = chunkCursor{fileIndex: cursor.fileIndex + 1}
	}
	d.writeChunk(current, chunk)
}

func (d *downloader) writeChunk(current *storeDownload, chunk *wire.StoreChunk) {
	env := d.env
	var err, spaceErr error
	current.isWriting = true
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
		switch {
		case env.isClosed:
		case spaceErr != nil || err != nil:
			env.Logger.Error("postponed the copy of a peer's store", "error", errors.Join(spaceErr, err))
			d.retryTick = env.ticks + copyRetryTicks
			d.abortDownload(false)
		default:
			d.owner.handleWrittenChunk(block.Number(chunk.GetTipNumber()), current.nextCursor.fileIndex >= chunk.GetFileCount())
		}
	})
}
