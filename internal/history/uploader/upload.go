package uploader

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// uploadInterval is the time between manifests. It costs two writes a second, and a fifth of the recovery point.
	uploadInterval = time.Second
	retryInterval  = 500 * time.Millisecond
	// A node of rank n takes the upload over after uploadInterval and n times takeoverStep without a new manifest.
	takeoverStep = 700 * time.Millisecond
	// maxConflictDelay limits the extra wait of a node that keeps losing the race for the next manifest.
	maxConflictDelay = 30 * time.Second
	// damageAttempts is the number of consecutive reads that must find damage before blocks are written again.
	damageAttempts = 3
)

// upload writes the location while this node is the uploader, and decides when to become it.
type upload struct {
	*session
	// writer is nil unless this node is the uploader. It is used off the loop while isBusy is set.
	writer *location.Writer
	round  *round
	isBusy bool
	err    error

	nextStepTime time.Time
	// workTime is when the location began to need a manifest, or zero.
	workTime      time.Time
	conflictDelay time.Duration
	damageCount   int
	stepLimits    stepLimits
	// nextFetchHeight follows the blocks that are being written, and is otherwise 0. prefetch, if not nil, has the blocks from there.
	nextFetchHeight block.Height
	prefetch        *stepFetch
}

func (u *upload) getError() error {
	if u.err == nil && u.round != nil {
		return u.round.err
	}
	return u.err
}

// getRank returns 0 for the node that wrote last, and otherwise this node's position in the line of successors.
func (u *upload) getRank() int {
	previous := u.monitor.head.Uploader
	rank := u.findRank(func(node *wire.NodeConfig) bool { return node.GetName() != previous })
	switch {
	case previous == u.Name:
		return 0
	case rank < 0:
		return chain.MaxNodes
	case previous == "":
		return rank
	default:
		return rank + 1
	}
}

func (u *upload) tick() {
	head, now := u.monitor.head, u.Loop.Now()
	if u.round != nil && u.err == nil {
		u.round.tick()
	}
	if u.isBusy {
		u.maybePrefetch()
		return
	}
	if u.writer != nil && u.writer.Head().Number != head.Number {
		u.writer = nil
	}
	if u.writer == nil {
		u.prefetch = nil
	}
	if u.writer == nil && head.Uploader != u.Name {
		u.round = nil
	}
	if !u.needsManifest(head) {
		u.workTime, u.conflictDelay, u.err = time.Time{}, 0, nil
		return
	}
	if u.workTime.IsZero() {
		u.workTime = now
	}
	switch rank := u.getRank(); {
	case now.Before(u.nextStepTime) && u.prefetch == nil:
	case u.writer != nil:
		u.startStep()
	case rank == 0 || min(now.Sub(u.workTime), now.Sub(u.monitor.changeTime)) >= uploadInterval+time.Duration(rank)*takeoverStep+u.conflictDelay:
		u.openWriter()
	case u.monitor.getLag() < uploadInterval+takeoverStep:
		u.conflictDelay, u.err = 0, nil
	}
}

func (u *upload) needsManifest(head *location.Head) bool {
	view := u.Chain.View()
	return head.Height < view.Height || head.IsDamaged || head.Uploader == "" || head.Settings.ConfigVersion < view.Config.GetVersion() ||
		head.IsOwnedByOther(view.Generation()) || watchesSuccessor(view) && head.ContinuesSharedPrefix() ||
		u.needsRepair(&head.Manifest) || u.round != nil || u.isSnapshotDue(&head.Manifest)
}

func (u *upload) needsRepair(manifest *location.Manifest) bool {
	return u.getHistory().GetDamagedManifest() > manifest.RepairedManifest
}

// canRewind reports whether the cluster still has every block after the verified manifest.
func (s *session) canRewind() bool {
	config := s.Chain.View().Config
	return config.GetArchivedHeight() <= config.GetHistory().GetVerifiedHeight()
}

// writerOpener runs off the loop.
type writerOpener func() (*location.Writer, error)

// listWriterOpeners returns the ways to continue head, in order of preference. There is only one until damage has persisted.
func (u *upload) listWriterOpeners(head *location.Head) []writerOpener {
	config := u.Chain.View().Config
	openNewest := func() (*location.Writer, error) { return location.OpenWriter(u.ctx, head, head) }
	openFromSnapshot := func() (*location.Writer, error) { return location.OpenWriterFromSnapshot(u.ctx, head, config) }
	openVerified := func() (*location.Writer, error) {
		// A manifest from before a repair lists the objects that it has replaced.
		base, err := location.OpenManifest(u.ctx, head.Objects(), max(config.GetHistory().GetVerifiedManifest(), head.RelistedManifest))
		if err != nil {
			return nil, err
		}
		return location.OpenWriter(u.ctx, head, base)
	}
	createWriter := func() (*location.Writer, error) {
		// `pollard init` may have had no access to the location.
		if err := location.CheckConditionalWrites(u.ctx, head.Objects()); err != nil {
			return nil, err
		}
		return location.CreateWriter(u.ctx, head, u.Origin)
	}
	var openers []writerOpener
	switch {
	case head.IsEmpty():
		return []writerOpener{createWriter}
	case !u.canRewind():
		openers = []writerOpener{openFromSnapshot}
	case config.GetHistory().GetVerifiedManifest() == 0:
		openers = []writerOpener{createWriter}
	default:
		openers = []writerOpener{openVerified, openFromSnapshot}
	}
	if u.needsRepair(&head.Manifest) {
		// If no repair is possible, new blocks are still uploaded, and the next read-back reports the damage again.
		openers = append(openers, openNewest)
	} else {
		openers = slices.Insert(openers, 0, openNewest)
	}
	if u.damageCount < damageAttempts {
		return openers[:1]
	}
	return openers
}

// openFirstWriter returns the result of the first opener that finds no damage, or else the last error.
func openFirstWriter(openers []writerOpener) (writer *location.Writer, err error) {
	for _, open := range openers {
		if writer, err = open(); !errors.Is(err, location.ErrDamaged) {
			break
		}
	}
	return writer, err
}

// openWriter continues the newest manifest or, if that lists damaged objects, the verified blocks.
func (u *upload) openWriter() {
	head, history := u.monitor.head, u.getHistory()
	openers := u.listWriterOpeners(head)
	u.Logger.Info("starting to upload", "height", head.Height, "previous_uploader", head.Uploader,
		"repeats_unverified_blocks", u.needsRepair(&head.Manifest) || len(openers) > 1)
	var writer *location.Writer
	u.isBusy = true
	u.runBlocking(func() (err error) {
		if writer, err = openFirstWriter(openers); err != nil {
			return err
		}
		return writer.DropInvalidPendingSnapshot(u.ctx)
	}, func(err error) {
		u.isBusy = false
		if err != nil {
			u.handleFailure(err)
			return
		}
		u.writer, u.round, u.damageCount = writer, nil, 0
		writer.WritesStateInBackground = true
		writer.Next.RepairedManifest = max(head.RepairedManifest, history.GetDamagedManifest())
		u.startStep()
	})
}

func (u *upload) handleFailure(err error) {
	u.writer, u.prefetch, u.nextStepTime = nil, nil, u.Loop.Now().Add(retryInterval)
	u.stepLimits.weight = 0
	switch {
	case errors.Is(err, location.ErrConflict):
		u.conflictDelay = min(2*u.conflictDelay+takeoverStep, maxConflictDelay)
		u.monitor.nextPollTime, u.monitor.changeTime = u.Loop.Now(), u.Loop.Now()
		return
	case errors.Is(err, location.ErrDamaged):
		u.damageCount++
		u.monitor.shouldRelist = true
	}
	u.recordResult("upload", &u.err, err)
}

// startStep fetches the next blocks, unless that has begun, and then writes them and a manifest.
func (u *upload) startStep() {
	if u.needsRepair(&u.writer.Next) {
		u.writer = nil
		return
	}
	fetch := u.prefetch
	if fetch == nil {
		fetch = u.startFetch(u.writer.Next.Height + 1)
	}
	u.isBusy, u.prefetch = true, nil
	fetch.waitForBlocks(func() {
		if fetch.err != nil {
			u.isBusy, u.nextStepTime = false, u.Loop.Now().Add(retryInterval)
			u.recordResult("upload", &u.err, fetch.err)
			return
		}
		if fetch.hasMore {
			u.nextStepTime = u.Loop.Now()
		}
		u.writeStep(fetch)
		u.maybePrefetch()
	})
}

// maybePrefetch starts the fetch of the next step if that is due while this one is being written.
func (u *upload) maybePrefetch() {
	if u.prefetch == nil && u.nextFetchHeight != 0 && u.nextFetchHeight <= u.Chain.View().Height && !u.Loop.Now().Before(u.nextStepTime) {
		u.prefetch = u.startFetch(u.nextFetchHeight)
	}
}

func (u *upload) writeStep(fetch *stepFetch) {
	writer, writtenBytes, blocks, startTime := u.writer, u.writer.WrittenBytes, fetch.blocks, u.Loop.Now()
	u.nextFetchHeight = writer.Next.Height + block.Height(len(blocks)) + 1
	view := u.Chain.View()
	u.describeCluster(&writer.Next, view, writer.Next.Height+block.Height(len(blocks)))
	writer.Generation, writer.ClusterVersion = view.Generation(), chain.GetActiveVersion(view.Config)
	if u.round != nil && u.round.snapshot.GetPrevious() != writer.Next.Snapshot {
		u.round = nil // `set-history` has replaced the snapshot that the round continues.
	}
	finished := u.takeFinishedSnapshot(writer.Next.Height + block.Height(len(blocks)))
	startsRound := u.round == nil && finished == nil && !writer.IsBackfilling() && u.isSnapshotDue(&writer.Next)
	previous := u.getHistory().GetSnapshot()
	u.runBlocking(func() (err error) {
		if len(blocks) > 0 {
			err = writer.AppendBlocks(u.ctx, blocks)
		}
		if err == nil && startsRound {
			err = writer.WriteChainState(u.ctx)
		}
		if err == nil && finished != nil {
			writer.Next.PendingSnapshot, err = writer.Head().WriteSnapshot(u.ctx, finished)
		}
		// After a rewind, a manifest below the newest one would set the recovery point back.
		if err != nil || writer.Next.Height < writer.Head().Height {
			return err
		}
		return writer.Commit(u.ctx)
	}, func(err error) {
		u.isBusy, u.nextFetchHeight = false, 0
		if err != nil {
			u.handleFailure(err)
			return
		}
		u.recordResult("upload", &u.err, nil)
		u.stepLimits.recordStep(fetch.weight, max(fetch.duration, u.Loop.Now().Sub(startTime)))
		u.metrics.uploadedBytes.Add(float64(writer.WrittenBytes - writtenBytes))
		u.monitor.setHead(writer.Head())
		if startsRound {
			u.round = u.newRound(writer, previous)
		}
		if u.isWritable() {
			u.tick()
		}
	})
}

// describeCluster brings the fields of next that do not describe blocks up to date. height is the one that next will have.
func (u *upload) describeCluster(next *location.Manifest, view *chain.View, height block.Height) {
	config, generation := view.Config, view.Generation()
	// The ConfigVersion of another generation, or of a backup by command, is not comparable.
	isViewStale := next.Owner != nil && *next.Owner == generation && config.GetVersion() < next.Settings.ConfigVersion
	next.Owner, next.LastGeneration = &generation, max(next.LastGeneration, generation)
	next.Uploader, next.UploaderHost = u.Name, getHost(chain.FindNode(config, u.Name))
	if isViewStale {
		return
	}
	next.Endpoints, next.Settings, next.SealLocation = liveness.ListEndpoints(config), location.NewSettings(config), ""
	if height == view.Height {
		next.SealLocation = config.GetSeal().GetLocation()
	}
	if next.IsRepairPending(config.GetHistory()) {
		return // The chain is about to take the repair's snapshot.
	}
	// A pending snapshot continues next.Snapshot. If the chain has another one, it is verified by now, or never will be.
	if name := config.GetHistory().GetSnapshot().GetName(); name != next.Snapshot || name == next.PendingSnapshot {
		next.Snapshot, next.PendingSnapshot = name, ""
	}
}

// takeFinishedSnapshot ends the round if all its shards are uploaded and a manifest of height covers their blocks.
func (u *upload) takeFinishedSnapshot(height block.Height) *wire.HistorySnapshot {
	if u.round == nil || u.round.remainingCount > 0 || location.GetEndHeight(u.round.snapshot) > uint64(height) {
		return nil
	}
	snapshot := u.round.snapshot
	u.round = nil
	return snapshot
}

func getHost(node *wire.NodeConfig) string {
	host, _, _ := net.SplitHostPort(node.GetAddress())
	return host
}
