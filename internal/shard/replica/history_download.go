package replica

import (
	"context"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// This file has the phase downloadingHistory of a historyCopier. Only the source of the staged files can continue their download.

const (
	// maxSourceFailures is the number of downloads that this source may fail in a row before another one starts over.
	maxSourceFailures = 3
	// While it is away, the copier waits for as long as the staged files took at assumedBytesPerTick, 50 MB/s, up to maxSourceWaitTicks.
	assumedBytesPerTick = 5_000_000
	maxSourceWaitTicks  = int(10 * time.Minute / election.TickInterval)
)

// findStagedFiles is the first step of an attempt.
func (h *historyCopier) findStagedFiles() {
	attempt := h.attempt
	h.runStep(func() (err error) {
		attempt.files, err = store.OpenHistoryInstaller(h.env.FS, h.env.Directory)
		if attempt.files != nil {
			attempt.installer = attempt.files.GetInstaller()
		}
		return err
	}, func() {})
}

// hasMissingHistory takes a peer's status.
func (h *historyCopier) hasMissingHistory(status *wire.ReplicaStatus) bool {
	return status.GetMissingHistoryNumber() == 0 && block.Number(status.GetNumber()) >= h.storage.getMissingHistoryNumber()
}

// maybeStartDownload requires that no download or step is running.
func (h *historyCopier) maybeStartDownload() {
	env, attempt := h.env, h.attempt
	if attempt.files.IsComplete() {
		h.openCompleteStore(func(context.Context) (*store.Installer, error) { return attempt.files.GetInstaller(), nil })
		return
	}
	switch candidates := h.listSources(); {
	case len(candidates) > 0 && env.isNodeCatchingUp():
		attempt.sourceTick = env.ticks
	case len(candidates) > 0:
		attempt.sourceTick = env.ticks
		source, isStarted := h.tryStartDownload(candidates, false)
		if isStarted {
			env.Logger.Info("copying a peer's history in the background", "from", source, "missing_number", h.storage.getMissingHistoryNumber())
		}
	case env.ticks-attempt.sourceTick > waitTicks && env.ticks >= h.retryTick && env.view.Config.GetHistory() != nil && !mayAnyPeerSatisfy(env, h.hasMissingHistory):
		h.startFromLocation()
	}
}

// listSources returns only the source of the staged files, if that works, and none while it is worth waiting for.
func (h *historyCopier) listSources() []string {
	files, candidates := h.attempt.files, h.env.listSources(h.hasMissingHistory)
	previous := files.GetSource()
	mayReturn := func(member peers.Member) bool {
		return member.Name == previous && maySatisfy(h.env, &member, h.hasMissingHistory)
	}
	switch {
	case h.failureCounts[previous] >= maxSourceFailures:
	case slices.Contains(candidates, previous):
		return []string{previous}
	case slices.ContainsFunc(h.env.listPeers(), mayReturn) &&
		h.env.ticks-h.attempt.sourceTick < min(waitTicks+int(files.CountStagedBytes(0)/assumedBytesPerTick), maxSourceWaitTicks):
		return nil
	}
	return candidates
}

// startFromLocation takes the location's snapshot, as a snapshotInstaller does, or else the genesis.
func (h *historyCopier) startFromLocation() {
	env, options := h.env, h.storage.buildOptions(h.env.Directory)
	prepare := func(context.Context) (*store.Installer, error) { return store.NewInstaller(env.FS, env.Directory) }
	if shards := env.view.Config.GetHistory().GetSnapshot().GetShards(); shards != nil && shards[env.Shard].GetNumber() > 0 {
		isExpired := expireUpToSnapshot(env)
		if !isExpired {
			h.retryTick = env.ticks + copyRetryTicks
			return
		}
		prepare = func(ctx context.Context) (*store.Installer, error) {
			return store.StageSnapshot(ctx, options, shards[env.Shard])
		}
	}
	env.Logger.Warn("no replica has the shard's history; reading it from the history location", "missing_number", h.storage.getMissingHistoryNumber())
	h.attempt.files = nil
	h.openCompleteStore(prepare)
}

func (h *historyCopier) acceptFileSet(tipNumber block.Number) bool {
	return tipNumber >= h.attempt.stateOnly.GetMissingHistoryNumber()
}

func (h *historyCopier) countStagedBytes(fileIndex int) int64 {
	return h.attempt.files.CountStagedBytes(fileIndex)
}

func (h *historyCopier) writeChunk(source string, chunk *wire.StoreChunk) (skippedCount int, _ error) {
	files, fileIndex := h.attempt.files, int(chunk.GetFileIndex())
	if err := files.Append(chunk.GetData()); err != nil || !isEndOfFile(chunk) {
		return 0, err
	}
	if err := files.EndFile(source, fileIndex); err != nil {
		return 0, err
	}
	return files.FindMissingFile(fileIndex+1) - fileIndex - 1, nil
}

func (h *historyCopier) handleWrittenChunk(_ block.Number, isLast bool) {
	if cursor := h.current.nextCursor; cursor.fileIndex > 2 && cursor.offset == 0 {
		// The first two files, the manifest and the active segment, come with every download and prove no progress.
		delete(h.failureCounts, h.current.source)
		h.timer.Reset()
	}
	switch {
	case h.attempt.failure != nil:
		h.advance()
	case isLast:
		h.finishDownload()
		h.maybeStartDownload()
	default:
		h.requestNextChunk()
	}
}

func (h *historyCopier) handleAbortedDownload(writeErr error) {
	attempt := h.attempt
	attempt.fail(writeErr)
	attempt.sourceTick = h.env.ticks
	h.runStep(attempt.files.DiscardFile, func() {})
}
