package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const (
	// A step removes up to removalStepCount manifests, which is 16 times what the upload writes in removalInterval.
	removalInterval  = time.Minute
	removalStepCount = 1000
	// forbiddenRemovalInterval follows a step that the credentials have forbidden.
	forbiddenRemovalInterval = 24 * time.Hour
)

// manifestRemoval bounds the number of manifests. It runs on the uploader. Nothing depends on it, so its failure is only logged.
type manifestRemoval struct {
	*session
	isBusy       bool
	nextStepTime time.Time
	err          error
}

func (r *manifestRemoval) tick() {
	head, verifiedNumber := r.monitor.head, r.getHistory().GetVerifiedManifest()
	if r.isBusy || head.Uploader != r.Name || head.Number < verifiedNumber || r.Loop.Now().Before(r.nextStepTime) {
		return
	}
	r.isBusy = true
	r.runBlocking(func() error {
		return location.RemoveOldManifests(r.ctx, head.Objects(), verifiedNumber, removalStepCount)
	}, func(err error) {
		r.isBusy, r.nextStepTime = false, r.Loop.Now().Add(removalInterval)
		if objectstore.IsWriteProtected(err) {
			r.Logger.Info("the history location forbids deletions, so its old manifests stay", "error", err)
			r.nextStepTime = r.Loop.Now().Add(forbiddenRemovalInterval)
			return
		}
		r.recordResult("manifest removal", &r.err, err)
	})
}
