package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

var (
	errStateOnlyStoreClosed = errors.New("the state-only store has closed, or is to be replaced by a copy")
	errHistoryDiskLow       = errors.New("the disk is nearly full")
	errReplacementNotSynced = errors.New("a write to the complete store has failed")
)

const (
	// replayPauseFactor times the duration of a replayed block's commit precedes the next one, so the replay takes an eighth of a core.
	replayPauseFactor = 7
	// flushPollInterval is the interval at which the switch checks the last flush of the complete store.
	flushPollInterval = 5 * time.Millisecond
)

// historyCopier replaces a state-only store with a complete one, from a peer or else from the history location. The state-only store serves the shard until the last phase,
// and stays unchanged until the installation, so a crash at any point loses no block. See journal/state-first-copies.md.
type historyCopier struct {
	*downloader
	env      *environment
	storage  *storage
	repairer *repairer
	// Invariant: attempt is nil exactly if storage.isStagingReserved is false.
	attempt *historyCopy
}

type historyCopyPhase int

const (
	// downloadingHistory waits for a complete peer, and copies the files that are not yet staged: see history_download.go.
	downloadingHistory historyCopyPhase = iota
	// replayingBlocks commits there the blocks that the state-only store has gained since.
	replayingBlocks
	// switchingStores has closed the state-only store and holds storage.isChanging. It moves the last blocks.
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
	// files has the download, unless the history comes from the location. It last had a source at sourceTick.
	files      *store.HistoryInstaller
	sourceTick int
	// installer has the staging directory, and complete is set while that is open.
	installer *store.Installer
	complete  *store.Store
	// minRemainingCount is the lowest countRemainingBlocks so far.
	minRemainingCount int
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

// tick reports whether the copier occupies a staging directory. It may be called after the replica has closed.
func (h *historyCopier) tick() bool {
	if h.attempt == nil {
		h.maybeStartAttempt()
	} else {
		h.advance()
	}
	return h.attempt != nil
}

func (h *historyCopier) maybeStartAttempt() {
	env, storage := h.env, h.storage
	// The catch-up gets the links first.
	if env.isClosed || storage.getMissingHistoryNumber() == 0 || storage.applied.Store == nil || storage.isChanging ||
		h.repairer.isCopying() || h.repairer.prefersCopy() || env.ticks < h.retryTick || env.condition.DiskLow {
		return
	}
	h.attempt = &historyCopy{stateOnly: storage.store, storeID: storage.id, sourceTick: env.ticks, minRemainingCount: math.MaxInt}
	h.attempt.ctx, h.attempt.cancel = context.WithCancel(context.Background())
	storage.isStagingReserved = true
	h.findStagedFiles()
}

func (h *historyCopier) endAttempt() {
	h.attempt.cancel()
	h.attempt, h.storage.isStagingReserved = nil, false
}

// fail keeps the first error that is not nil.
func (c *historyCopy) fail(err error) { c.failure = cmp.Or(c.failure, err) }

func (h *historyCopier) describeProblem() string {
	attempt := h.attempt
	if attempt == nil || attempt.phase != downloadingHistory || h.current != nil || h.env.ticks-attempt.sourceTick < reportDelayTicks ||
		slices.ContainsFunc(h.env.listPeers(), func(member peers.Member) bool { return member.IsConnected && h.hasMissingHistory(member.Status) }) {
		return ""
	}
	return fmt.Sprintf("no reachable replica has the history up to block %d, so operations and reads that need it are refused", h.storage.getMissingHistoryNumber())
}

// runStep runs work off the loop and then, if that succeeds, done.
func (h *historyCopier) runStep(work func() error, done func()) {
	attempt := h.attempt
	var err error
	attempt.isWaiting = true
	h.env.Loop.Go(func() { err = work() }, func() {
		attempt.isWaiting = false
		attempt.fail(err)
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
		attempt.fail(errStateOnlyStoreClosed)
	}
	if attempt.phase == downloadingHistory && h.env.condition.DiskLow {
		attempt.fail(errHistoryDiskLow)
	}
	if attempt.failure != nil {
		attempt.cancel()
	}
	switch {
	case attempt.isWaiting:
	case attempt.failure != nil:
		h.discardAttempt()
	case h.current != nil:
	case attempt.phase == downloadingHistory:
		h.maybeStartDownload()
	case len(attempt.blocks) > 0:
		h.commitNextBlock()
	case attempt.complete.Tip().Header.Number < attempt.stateOnly.GetMissingHistoryNumber():
		h.readUploadedBlocks()
	case attempt.phase == replayingBlocks && attempt.countRemainingBlocks() <= maxBodiesPerRequest:
		h.closeStateOnlyStore()
	case attempt.countRemainingBlocks() > 0:
		h.readNextBlocks()
	case !attempt.complete.FlushTip():
		h.pauseAttempt(flushPollInterval)
	default:
		attempt.isWaiting = true
		attempt.complete.Close(h.installCompleteStore)
	}
}

func (c *historyCopy) countRemainingBlocks() int {
	return max(0, int(c.stateOnly.Tip().Header.Number)-int(c.complete.Tip().Header.Number))
}

// openCompleteStore runs prepare off the loop. The result of that, if any, is discarded after an error.
func (h *historyCopier) openCompleteStore(prepare func(context.Context) (*store.Installer, error)) {
	attempt, options := h.attempt, h.storage.buildOptions("")
	attempt.phase = replayingBlocks
	options.OnError = attempt.fail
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
			config := h.env.view.Config
			h.runStep(func() (err error) {
				if len(entries) == 0 {
					return cmp.Or(listErr, fmt.Errorf("the orderers have no entry of block %d", first))
				}
				if blocks, err = attempt.complete.WithContext(attempt.ctx).ReadUploadedBlocks(entries); err == nil {
					blocks, err = selectAllowedBlocks(config, h.env.Shard, blocks)
				}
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
	startTime := h.env.Loop.Now()
	attempt.fail(attempt.complete.CommitEncoded(&next.Entry, nil, next.Body))
	attempt.blocks, attempt.minRemainingCount = attempt.blocks[1:], min(attempt.minRemainingCount, attempt.countRemainingBlocks())
	// The replay runs at full speed once the replica is closed, and whenever the shard outruns it.
	if attempt.phase == switchingStores || attempt.countRemainingBlocks() > attempt.minRemainingCount {
		h.pauseAttempt(0)
	} else {
		h.pauseAttempt(replayPauseFactor * h.env.Loop.Now().Sub(startTime))
	}
}

func (h *historyCopier) pauseAttempt(duration time.Duration) {
	h.attempt.isWaiting = true
	h.env.Loop.AfterFunc(duration, h.resumeAttempt)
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

func (h *historyCopier) installCompleteStore() {
	attempt, complete := h.attempt, h.attempt.complete
	attempt.complete = nil
	if !complete.IsLogDurable() {
		attempt.fail(errReplacementNotSynced)
	}
	if attempt.failure != nil {
		h.resumeAttempt()
		return
	}
	h.env.Logger.Info("installing the store with the copied history", "number", complete.Tip().Header.Number)
	h.endAttempt()
	h.storage.install(attempt.installer, complete)
}

// discardAttempt releases one resource of a failed attempt with each call. It leaves the files to the next attempt if they are not at fault.
func (h *historyCopier) discardAttempt() {
	attempt := h.attempt
	h.abortDownload(false)
	switch complete, installer := attempt.complete, attempt.installer; {
	case h.current != nil || attempt.isWaiting: // A chunk is being written, or its file closed.
	case complete != nil:
		attempt.complete, attempt.isWaiting = nil, true
		complete.Close(h.resumeAttempt)
	case installer != nil && (attempt.files == nil || !errors.Is(attempt.failure, errStateOnlyStoreClosed) && !disk.IsResourceError(attempt.failure)):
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
