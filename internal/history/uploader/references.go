package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
)

const referencesRetryInterval = 2 * time.Second

// referenceUpload adds this node's table of imported references to a location that a node without one has started.
type referenceUpload struct {
	*session
	// checkedOrigin has the table, or this node has none.
	checkedOrigin string
	isBusy        bool
	retryTime     time.Time
	err           error
}

func (r *referenceUpload) tick() {
	head := r.monitor.head
	if r.Origin.ReadReferences == nil || r.Origin.Genesis.GetUniformBalance() != 0 || head.Origin == r.checkedOrigin {
		r.err = nil
		return
	}
	if r.isBusy || head.Owner == nil || head.IsDamaged || r.Loop.Now().Before(r.retryTime) {
		return
	}
	r.isBusy = true
	var result *location.Head
	r.runBlocking(func() (err error) {
		result, err = head.AddReferences(r.ctx, r.Origin.ReadReferences)
		return err
	}, func(err error) {
		r.isBusy, r.retryTime = false, r.Loop.Now().Add(referencesRetryInterval)
		r.recordResult("references", &r.err, err)
		if err == nil && result == head {
			r.checkedOrigin = head.Origin
		}
	})
}
