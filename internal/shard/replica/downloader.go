package replica

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// downloader requests a peer's file set, chunk by chunk.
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

// downloadOwner stores the files of a download, and decides what becomes of it.
type downloadOwner interface {
	// acceptFileSet is called with the first chunk. A refusal counts as the source's failure.
	acceptFileSet(tipNumber block.Number) bool
	// countStagedBytes and writeChunk run off the loop. They give the size of the files from fileIndex on that need no download,
	// and the number of such files that directly follow the chunk.
	countStagedBytes(fileIndex int) int64
	writeChunk(source string, chunk *wire.StoreChunk) (skippedCount int, _ error)
	// handleWrittenChunk must call the downloader's requestNextChunk, finishDownload or abortDownload.
	handleWrittenChunk(tipNumber block.Number, isLast bool)
	// handleAbortedDownload gets the local error that has ended the download, if any.
	handleAbortedDownload(writeErr error)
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
	// fileSetID is set by the first chunk.
	fileSetID uint64
	isWriting bool
	writeErr  error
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
	for _, member := range env.listPeers() {
		// An allowance is at most half of the shortest round trip.
		env.CopyWindow.SetRoundTrip(member.Name, 2*member.Allowance)
	}
	source, isAdmitted := env.CopyWindow.TryAdmitDownload(d.priority, candidates, d.failureCounts)
	if !isAdmitted {
		return "", false
	}
	d.current = &storeDownload{source: source, startTick: env.ticks, finishChunk: func(bool) {}, download: chunked.StartDownload(chunked.DownloadOptions[chunkCursor]{
		Loop: env.Loop, RetryInterval: chunkRetryInterval, Timeout: chunkTimeout, Timer: &d.timer,
		RequestChunk: func(id uint64, cursor chunkCursor, probeNumber uint64) {
			env.Network.Send(source, &wire.StoreChunkRequest{
				Shard: uint32(env.Shard), TransferId: id, FileIndex: cursor.fileIndex, Offset: cursor.offset, ProbeNumber: probeNumber,
				AcceptsStateOnly: acceptsStateOnly, IsResumable: d.priority == chunked.Background, ChunkScale: d.computeChunkScale(source),
			})
		},
		OnTimeout: func() {
			env.Logger.Warn("the copy of a peer's store timed out", "from", source)
			d.abortDownload(true)
		},
	})}
	return source, true
}

func (d *downloader) computeChunkScale(source string) uint32 {
	if chain.GetActiveVersion(d.env.view.Config) < version.V5 {
		return 0
	}
	// A node that has just started may not have measured the round trip when its download began.
	d.env.CopyWindow.SetRoundTrip(source, 2*d.env.Monitor.GetMember(source, d.env.Shard).Allowance)
	return uint32(d.env.CopyWindow.ComputeChunkScale(source))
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
	current.download.Cancel()
	d.owner.handleAbortedDownload(current.writeErr)
}

// finishDownload ends a download whose last chunk is written.
func (d *downloader) finishDownload() {
	current := d.current
	d.current = nil
	d.env.Metrics.storeCopies.Inc()
	d.env.CopyWindow.FinishDownload(d.priority, current.source, false)
	clear(d.failureCounts)
	d.timer.Reset()
}

func (d *downloader) requestNextChunk() {
	current, cursor := d.current, d.current.nextCursor
	d.env.CopyWindow.Start(d.env.Loop, d.priority, current.source, chunkRetryInterval, func(finish func(bool)) {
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
	if cursor == (chunkCursor{}) && d.owner.acceptFileSet(block.Number(chunk.GetTipNumber())) {
		current.fileSetID = chunk.GetFileSetId()
	}
	if current.fileSetID != chunk.GetFileSetId() {
		d.abortDownload(true)
		return
	}
	// The first or the last write of a file also syncs and verifies one. That is no queue, and leaves the link idle.
	if cursor.offset == 0 || isEndOfFile(chunk) {
		current.finishChunk(false)
	}
	current.nextCursor = chunkCursor{cursor.fileIndex, cursor.offset + int64(len(chunk.GetData()))}
	if isEndOfFile(chunk) {
		current.nextCursor = chunkCursor{fileIndex: cursor.fileIndex + 1}
	}
	d.startWrite(current, chunk)
}

func (d *downloader) startWrite(current *storeDownload, chunk *wire.StoreChunk) {
	env := d.env
	var skippedCount int
	var err, spaceErr error
	current.isWriting = true
	env.Loop.Go(func() {
		missingBytes := chunk.GetRemainingBytes() - d.owner.countStagedBytes(int(chunk.GetFileIndex()))
		spaceErr = store.CheckSpace(env.FS, env.FS.PathDir(env.Directory), max(missingBytes, 0))
		if spaceErr == nil {
			skippedCount, err = d.owner.writeChunk(current.source, chunk)
		}
	}, func() {
		if err != nil && !disk.IsResourceError(err) && !errors.Is(err, store.ErrCorrupt) {
			env.Loop.Fail(fmt.Errorf("write the copy of shard %d: %w", env.Shard, err))
			return
		}
		current.isWriting, current.writeErr = false, errors.Join(spaceErr, err)
		current.nextCursor.fileIndex += uint32(skippedCount)
		current.finishChunk(len(chunk.GetData()) >= env.Tuning.ChunkBytes)
		env.Metrics.copiedBytes.Add(float64(len(chunk.GetData())))
		switch {
		case env.isClosed:
		case current.writeErr != nil:
			env.Logger.Error("postponed the copy of a peer's store", "error", current.writeErr)
			d.retryTick = env.ticks + copyRetryTicks
			d.abortDownload(false)
		default:
			d.owner.handleWrittenChunk(block.Number(chunk.GetTipNumber()), current.nextCursor.fileIndex >= chunk.GetFileCount())
		}
	})
}

func isEndOfFile(chunk *wire.StoreChunk) bool {
	return chunk.GetOffset()+int64(len(chunk.GetData())) >= chunk.GetFileSize()
}
