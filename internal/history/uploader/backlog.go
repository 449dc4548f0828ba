package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// backlogLag is twice the worst lag of an upload that changes its node. It bounds what a restore from a writable
	// location can lose without knowing.
	backlogLag = 5 * time.Second
	// backlogRankDelay lets each node find the note of the one before it.
	backlogRankDelay = 200 * time.Millisecond
)

// backlogRecorder tells the location of final blocks that the upload has not delivered in time, as when it has stopped at a
// block whose replicas are lost while the other shards continue.
type backlogRecorder struct {
	*session
	// notedHeight is the greatest height that the location is known to have a note of.
	notedHeight  block.Height
	isBusy       bool
	nextStepTime time.Time
}

func (b *backlogRecorder) tick() {
	head, view, lag := b.monitor.head, b.Chain.View(), b.monitor.getLag()
	if lag < backlogLag || b.isBusy || b.notedHeight > head.Height || b.Loop.Now().Before(b.nextStepTime) ||
		head.IsEmpty() || chain.GetActiveVersion(view.Config) < version.V5 {
		return
	}
	if rank := b.findRank(func(*wire.NodeConfig) bool { return true }); lag < backlogLag+time.Duration(rank)*backlogRankDelay {
		return
	}
	b.isBusy = true
	var notedHeight block.Height
	b.runBlocking(func() (err error) {
		notedHeight, err = head.RecordBacklog(b.ctx, view.Generation(), view.Height)
		return err
	}, func(error) { // The upload reports the failures of the location.
		b.notedHeight, b.isBusy, b.nextStepTime = notedHeight, false, b.Loop.Now().Add(uploadInterval)
	})
}
