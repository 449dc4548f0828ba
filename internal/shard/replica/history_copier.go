package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

var (
	errStateOnlyStoreClosed = errors.New("the state-only store has closed, or is to be replaced by a copy")
	errDownloadAborted      = errors.New("the download has ended early")
	errReplacementNotSynced = errors.New("a write to the complete store has failed")
)

// historyCopier replaces a state-only store with a complete one, from a peer or else from the history location. The state-only store serves the shard until the last phase,
// and stays unchanged until the installation, so a crash at any point costs only the copy. See journal/state-first-copies.md.
type historyCopier struct {
	*downloader
	env      *environment
	storage  *storage
	repairer *repairer
	// Invariant: attempt is nil exactly if storage.isStagingReserved is false.
	attempt *historyCopy
	// noSourceTicks counts, between attempts, while no peer could supply the history.
	noSourceTicks int
}

type historyCopyPhase int

const (
	// downloadingHistory writes a complete peer's files to the staging directory. An attempt from the location skips it.
	downloadingHistory historyCopyPhase = iota
	// replayingBlocks commits there the blocks that the state-only store has gained since.
	replayingBlocks
	// switchingStores has closed the state-only store and holds storage.isChanging. It moves the last blocks and the saved bodies.
	switchingStores
)

// historyCopy is one attempt.
type historyCopy struct {
	phase historyCopyPhase
	// stateOnly is the store that storeID has opened.
	stateOnly *store.Store
	storeID   uint64
	// ctx ends the reads of the location once failure is set.
	ctx    context.Context
	cancel context.CancelFunc
	// installer is set when the download has ended, and complete while its directory is open.
	installer *store.Installer
	complete  *store.Store
	// blocks follow the tip of complete, which is saving their bodies.
	blocks []store.ExportedBlock
	// isWaiting is set during a step whose callback calls advance.
	isWaiting bool
	// failure, once set, makes advance discard the attempt.
	failure error
}

func newHistoryCopier(env *environment, storage *storage, repairer *repairer) *historyCopier {
	h := &historyCopier{env: env, storage: storage, repairer: repairer}
	h.downloader = newDownloader(env, h, chunked.Background)
	return h
}

// tick reports whether the copier occupies the staging directory. It may be called after the replica has closed.
func (h *historyCopier) tick() bool {
	if h.attempt == nil {
		h.maybeStart()
	} else {
		h.advance()
	}
	return h.attempt != nil
}

// hasMissingHistory takes a peer's status.
func (h *historyCopier) hasMissingHistory(status *wire.ReplicaStatus) bool {
	return status.GetMissingHistoryNumber() == 0 && block.Number(status.GetNumber()) >= h.storage.getMissingHistoryNumber()
}

func (h *historyCopier) maybeStart() {
	storage := h.storage
	// The catch-up gets the links first.
	if h.env.isClosed || storage.getMissingHistoryNumber() == 0 || storage.applied.Store == nil || storage.isChanging ||
		h.repairer.isCopying() || h.repairer.prefersCopy() {
		h.noSourceTicks = 0
		return
	}
	candidates := h.env.listSources(h.hasMissingHistory)
	h.noSourceTicks++
	if len(candidates) > 0 {
		h.noSourceTicks = 0
	}
	switch {
	case h.env.ticks < h.retryTick:
	case len(candidates) > 0:
		source, isStarted := h.tryStartDownload(candidates, false)
		if isStarted {
			h.env.Logger.Info("copying a peer's history in the background", "from", source, "missing_number", storage.getMissingHistoryNumber())
			h.startAttempt()
		}
	case h.noSourceTicks > waitTicks && h.env.view.Config.GetHistory() != nil && !mayAnyPeerSatisfy(h.env, h.hasMissingHistory):
		h.startFromLocation()
	}
}

func (h *historyCopier) startAttempt() {
	h.attempt, h.storage.isStagingReserved = &historyCopy{stateOnly: h.storage.store, storeID: h.storage.id}, true
	h.attempt.ctx, h.attempt.cancel = context.WithCancel(context.Background())
}

func (h *historyCopier) endAttempt() {
	h.attempt.cancel()
	h.attempt, h.storage.isStagingReserved = nil, false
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
	h.startAttempt()
	h.openCompleteStore(prepare)
}

func (h *historyCopier) describeProblem() string {
	if h.noSourceTicks < reportDelayTicks || h.storage.getMissingHistoryNumber() == 0 {
		return ""
	}
	return fmt.Sprintf("no reachable replica has the history up to block %d, so operations and reads that need it are refused", h.storage.getMissingHistoryNumber())
}

func (h *historyCopier) acceptFileSet(tipNumber block.Number) bool {
	return tipNumber >= h.attempt.stateOnly.GetMissingHistoryNumber()
}

func (h *historyCopier) handleWrittenChunk(_ block.Number, isLast bool) {
	switch {
	case h.attempt.failure != nil:
		h.advance()
	case isLast:
		installer := h.finishDownload()
		h.openCompleteStore(func(context.Context) (*store.Installer, error) { return installer, installer.Verify() })
	default:
		h.requestNextChunk()
	}
}

func (h *historyCopier) discardFiles(installer *store.Installer) { h.attempt.installer = installer }

// runStep runs work off the loop and then, if that succeeds, done.
func (h *historyCopier) runStep(work func() error, done func()) {
	attempt := h.attempt
	var err error
	attempt.isWaiting = true
	h.env.Loop.Go(func() { err = work() }, func() {
		attempt.isWaiting, attempt.failure = false, cmp.Or(attempt.failure, err)
		if err == nil {
			done()
		}
		h.advance()
	})
}

// advance takes the next step of the attempt, if any. Further calls do no harm.
func (h *historyCopier) advance() {
	attempt := h.attempt
	if attempt == nil {
		return
	}
	if attempt.phase != switchingStores && (h.env.isClosed || h.storage.id != attempt.storeID || h.repairer.prefersCopy()) {
		attempt.failure = cmp.Or(attempt.failure, errStateOnlyStoreClosed)
	}
	if attempt.phase == downloadingHistory && h.current == nil {
		attempt.failure = cmp.Or(attempt.failure, errDownloadAborted)
	}
	if attempt.failure != nil {
		attempt.cancel()
	}
	switch {
	case attempt.isWaiting:
	case attempt.failure != nil:
		h.discardAttempt()
	case attempt.phase == downloadingHistory:
	case len(attempt.blocks) > 0:
		h.commitNextBlock()
	case attempt.complete.Tip().Header.Number < attempt.stateOnly.GetMissingHistoryNumber():
		h.readUploadedBlocks()
	case attempt.phase == replayingBlocks && attempt.countRemainingBlocks() <= maxBodiesPerRequest:
		h.closeStateOnlyStore()
	case attempt.countRemainingBlocks() > 0:
		h.readNextBlocks()
	default:
		h.moveSavedBodies()
	}
}

func (c *historyCopy) countRemainingBlocks() int {
	return max(0, int(c.stateOnly.Tip().Header.Number)-int(c.complete.Tip().Header.Number))
}

// openCompleteStore runs prepare off the loop. The result of that, if any, is discarded after an error.
func (h *historyCopier) openCompleteStore(prepare func(context.Context) (*store.Installer, error)) {
	attempt, options := h.attempt, h.storage.buildOptions("")
	attempt.phase = replayingBlocks
	options.OnError = func(err error) { attempt.failure = cmp.Or(attempt.failure, err) }
	var opened *store.Store
	h.runStep(func() (err error) {
		if attempt.installer, err = prepare(attempt.ctx); err != nil {
			return err
		}
		options.Directory = attempt.installer.GetDirectory()
		opened, err = store.Open(options)
		return err
	}, func() { attempt.complete = opened })
}

func (h *historyCopier) readNextBlocks() {
	attempt := h.attempt
	first, blocks := attempt.complete.Tip().Header.Number+1, make([]store.ExportedBlock, min(attempt.countRemainingBlocks(), maxBodiesPerRequest))
	h.runStep(func() (err error) {
		for index := 0; index < len(blocks) && err == nil; index++ {
			blocks[index].Entry, blocks[index].Body, err = attempt.stateOnly.ReadBlock(first + block.Number(index))
		}
		if errors.Is(err, store.ErrCorrupt) {
			h.env.post(func() { h.storage.handleError(attempt.storeID, err) })
		}
		return err
	}, func() { h.saveBlocks(blocks) })
}

// readUploadedBlocks closes the gap between the location's snapshot and the state-only store.
func (h *historyCopier) readUploadedBlocks() {
	attempt := h.attempt
	first := attempt.complete.Tip().Header.Number + 1
	count := min(int(attempt.stateOnly.GetMissingHistoryNumber()-first)+1, maxBodiesPerRequest)
	attempt.isWaiting = true
	h.env.Chain.ListShardEntries(h.env.Shard, first, count, func(entries []block.Entry, listErr error) {
		h.env.Loop.Post(func() {
			var blocks []store.ExportedBlock
			h.runStep(func() (err error) {
				if len(entries) == 0 {
					return cmp.Or(listErr, fmt.Errorf("the orderers have no entry of block %d", first))
				}
				blocks, err = attempt.complete.WithContext(attempt.ctx).ReadUploadedBlocks(entries)
				return err
			}, func() { h.saveBlocks(blocks) })
		})
	})
}

func (h *historyCopier) saveBlocks(blocks []store.ExportedBlock) {
	h.attempt.blocks = blocks
	for index := range blocks {
		h.attempt.complete.SaveBody(blocks[index].Entry.Header.BodyHash, blocks[index].Body, h.advance)
	}
}

// commitNextBlock takes a task for each block, between which payments get their turns.
func (h *historyCopier) commitNextBlock() {
	attempt := h.attempt
	next := &attempt.blocks[0]
	if !attempt.complete.HasBody(next.Entry.Header.BodyHash) || attempt.complete.IsFlushBehind() {
		return
	}
	h.env.Loop.RecordWork(next.Entry.Header.Weight)
	attempt.failure, attempt.blocks = attempt.complete.CommitEncoded(&next.Entry, nil, next.Body), attempt.blocks[1:]
	attempt.isWaiting = true
	h.env.Loop.Post(h.resumeAttempt)
}

func (h *historyCopier) resumeAttempt() {
	h.attempt.isWaiting = false
	h.advance()
}

func (h *historyCopier) closeStateOnlyStore() {
	h.attempt.phase, h.attempt.isWaiting = switchingStores, true
	h.storage.close(func() {
		h.storage.isChanging = true
		h.resumeAttempt()
	})
}

// moveSavedBodies keeps the bodies that may count towards a majority, and then installs the complete store.
func (h *historyCopier) moveSavedBodies() {
	attempt := h.attempt
	saved := attempt.stateOnly.ListSavedBodies()
	bodies := make([][]byte, len(saved))
	h.runStep(func() (err error) {
		for index := 0; index < len(saved) && err == nil; index++ {
			bodies[index], err = attempt.stateOnly.ReadBody(saved[index].Number, saved[index].Hash)
		}
		return err
	}, func() {
		if attempt.failure != nil {
			return
		}
		for index, body := range bodies {
			attempt.complete.SaveBody(saved[index].Hash, body, func() {})
		}
		attempt.isWaiting = true
		attempt.complete.Close(h.installCompleteStore)
	})
}

func (h *historyCopier) installCompleteStore() {
	attempt, complete := h.attempt, h.attempt.complete
	attempt.complete = nil
	if !complete.IsLogDurable() {
		attempt.failure = cmp.Or(attempt.failure, errReplacementNotSynced)
	}
	if attempt.failure != nil {
		h.resumeAttempt()
		return
	}
	h.env.Logger.Info("installing the store with the copied history", "number", complete.Tip().Header.Number)
	h.endAttempt()
	h.storage.install(attempt.installer)
}

// discardAttempt releases one resource of a failed attempt with each call.
func (h *historyCopier) discardAttempt() {
	attempt := h.attempt
	h.abortDownload(false)
	switch complete, installer := attempt.complete, attempt.installer; {
	case h.current != nil: // A chunk is being written.
	case complete != nil:
		attempt.complete, attempt.isWaiting = nil, true
		complete.Close(h.resumeAttempt)
	case installer != nil:
		attempt.installer, attempt.isWaiting = nil, true
		h.env.Loop.Go(installer.Abort, h.resumeAttempt)
	default:
		h.env.Logger.Warn("abandoned the copy of the history", "error", attempt.failure)
		h.endAttempt()
		h.retryTick = h.env.ticks + copyRetryTicks
		if attempt.phase == switchingStores {
			h.storage.open(func() error { return nil })
		}
	}
}
