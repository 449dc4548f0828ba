package uploader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	// Without a new snapshot, blocks are read back once per retention, within these bounds. Each read-back changes the
	// configuration, and the upper bound limits what damage makes the uploader repeat.
	minVerificationInterval = 2 * time.Second
	maxVerificationInterval = 10 * time.Minute
	// The candidate of rank n starts once a read-back has been due for 2^n - 1 times verifierStep.
	verifierStep    = 10 * time.Second
	maxVerifierRank = 10
	// maxVerificationRetryDelay limits the wait after consecutive failures.
	maxVerificationRetryDelay = 30 * time.Second
)

// verifier reads back what the uploader has written, and records the result on the chain. Only another host can tell
// that a directory is shared, and not a local disk of the same path.
type verifier struct {
	*session
	isBusy bool
	err    error
	// baseNumber is the chain's verified manifest as of baseTime, and readBack what is known to be intact since.
	baseNumber uint64
	baseTime   time.Time
	readBack   *location.ReadBack
	// dueTime is when a read-back became due, or zero.
	dueTime, retryTime        time.Time
	failureCount, damageCount int
}

func (v *verifier) getDelay() time.Duration {
	if v.dueTime.IsZero() {
		return 0
	}
	return v.Loop.Now().Sub(v.dueTime)
}

func (v *verifier) tick() {
	head, history, now := v.monitor.head, v.getHistory(), v.Loop.Now()
	if v.isBusy {
		return
	}
	if v.baseTime.IsZero() || v.baseNumber != history.GetVerifiedManifest() {
		*v = verifier{session: v.session, baseNumber: history.GetVerifiedManifest(), baseTime: now}
	}
	if v.dueTime.IsZero() && v.isDue(head, history) {
		v.dueTime = now
	}
	// The uploader's next manifest may be one that repairs, and this node's view may be behind the location.
	isReady := !head.IsDamaged && head.Uploader != "" && head.RepairedManifest >= history.GetDamagedManifest() && head.Height <= v.Chain.View().Height
	if v.dueTime.IsZero() || !isReady || now.Before(v.retryTime) {
		return
	}
	if rank := v.getRank(head); rank >= 0 && v.getDelay() >= verifierStep*(1<<min(rank, maxVerifierRank)-1) {
		v.startReadBack(head, history)
	}
}

func (v *verifier) isDue(head *location.Head, history *wire.HistoryConfig) bool {
	interval := min(max(v.getRetention(), minVerificationInterval), maxVerificationInterval)
	if head.SealLocation != "" {
		interval = 0 // A restore is about to read these blocks, and only this cluster can write a damaged one again.
	}
	hasNewSnapshot := head.PendingSnapshot != "" && head.PendingSnapshot != history.GetSnapshot().GetName()
	hasOldBlocks := uint64(head.Height) > history.GetVerifiedHeight() && v.Loop.Now().Sub(v.baseTime) >= interval
	return head.Number > v.baseNumber && (v.baseNumber == 0 || hasNewSnapshot || hasOldBlocks || head.RelistedManifest > v.baseNumber)
}

// getRank returns this node's position among those that may verify head, or -1. A cluster on one machine has only
// another process to offer, and one of a single node not even that.
func (v *verifier) getRank(head *location.Head) int {
	for _, isCandidate := range []func(*wire.NodeConfig) bool{
		func(node *wire.NodeConfig) bool { return getHost(node) != head.UploaderHost },
		func(node *wire.NodeConfig) bool { return node.GetName() != head.Uploader },
	} {
		if slices.ContainsFunc(v.Chain.View().Config.GetNodes(), isCandidate) {
			return v.findRank(func(node *wire.NodeConfig) bool { return node.GetName() != head.Uploader && isCandidate(node) })
		}
	}
	return 0
}

func (v *verifier) startReadBack(head *location.Head, history *wire.HistoryConfig) {
	v.isBusy = true
	snapshot, verified := history.GetSnapshot(), head
	v.runBlocking(func() error {
		// If the repair's manifest stays damaged, all that it has changed is read back, and its snapshot is dropped.
		repaired, replacement, err := head.OpenRepaired(v.ctx, history)
		if err != nil && (!errors.Is(err, location.ErrDamaged) || v.damageCount < damageAttempts-1) {
			return err
		} else if err == nil && repaired != nil {
			verified, snapshot = repaired, replacement
			return nil
		}
		if err = v.readBlocks(head); err == nil && head.PendingSnapshot != "" && head.PendingSnapshot != snapshot.GetName() {
			snapshot, err = v.readSnapshot(head, snapshot)
		}
		return err
	}, func(err error) { v.finishReadBack(head, verified, snapshot, err) })
}

// readBlocks runs off the loop.
func (v *verifier) readBlocks(head *location.Head) (err error) {
	if v.readBack == nil {
		var base *location.Head
		if v.baseNumber != 0 {
			// Without the base, all is read again.
			if base, err = location.OpenManifest(v.ctx, head.Objects(), v.baseNumber); err != nil && v.damageCount < damageAttempts-1 {
				return err
			}
		}
		v.readBack = location.NewReadBack(base)
	}
	// Cold reads will start from this manifest, and the monitor's copy may be this node's own.
	if _, err := location.OpenManifest(v.ctx, head.Objects(), head.Number); err != nil {
		return err
	}
	return v.readBack.CheckHead(v.ctx, head)
}

// readSnapshot runs off the loop. It returns the pending snapshot of head, which must continue previous.
func (v *verifier) readSnapshot(head *location.Head, previous *wire.HistorySnapshot) (*wire.HistorySnapshot, error) {
	snapshot, err := head.ReadSnapshot(v.ctx, head.PendingSnapshot)
	if err != nil {
		return nil, err
	}
	if snapshot.GetPrevious() != previous.GetName() {
		return nil, fmt.Errorf("%w: snapshot %s continues %q, expected %q", location.ErrDamaged, snapshot.GetName(), snapshot.GetPrevious(), previous.GetName())
	}
	err = v.readBack.CheckObject(v.ctx, head, snapshot.GetChainState())
	reader := head.NewReader()
	for shard := 0; err == nil && shard < len(snapshot.GetShards()); shard++ {
		if next, base := snapshot.GetShards()[shard], location.GetShardSnapshot(previous, shard); next.GetName() != base.GetName() {
			err = v.readBack.CheckOnce(next.GetName(), func() error { return v.Shards.VerifySnapshot(v.ctx, reader, next, base) })
		}
	}
	return snapshot, err
}

// finishReadBack records verified, which is head or the manifest of its last repair.
func (v *verifier) finishReadBack(head, verified *location.Head, snapshot *wire.HistorySnapshot, err error) {
	v.recordResult("read-back", &v.err, err)
	if err != nil {
		v.failureCount++
	}
	if errors.Is(err, location.ErrDamaged) || errors.Is(err, store.ErrInvalidSnapshot) {
		v.damageCount++
	}
	v.changeConfig(func(config *wire.Config) bool {
		switch history := config.History; {
		case history.GetVerifiedManifest() != v.baseNumber || history.GetDamagedManifest() > head.RepairedManifest || chain.IsReplaced(config):
			return false
		case err == nil:
			verified.RecordVerified(config, snapshot)
			return true
		case v.damageCount >= damageAttempts && v.canRewind():
			history.DamagedManifest, v.damageCount = head.Number, 0
			return true
		default:
			return false
		}
	}, func() {
		v.isBusy, v.retryTime = false, v.Loop.Now().Add(min(retryInterval<<min(v.failureCount, 10)/2, maxVerificationRetryDelay))
	})
}
