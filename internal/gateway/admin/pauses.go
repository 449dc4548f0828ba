package admin

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const (
	// ProgressInterval is the interval at which a node calls ChangeIndex.RecordProgress.
	ProgressInterval = 250 * time.Millisecond
	// minPauseDuration is the shortest gap between two such calls that counts as a pause of the process.
	minPauseDuration = time.Second
	// backlogDuration bounds the time that a resumed node takes to read the requests that have waited in its sockets.
	backlogDuration = 2 * time.Second
)

// pauseDetector finds the pauses of this process. The zero value detects none until progressTime is set.
type pauseDetector struct {
	progressTime time.Time
	// backlogEndTime is backlogDuration after the last pause. Until then, a request may date from configVersion, which the node
	// had when that pause began.
	backlogEndTime time.Time
	configVersion  uint64
	// previousEndTime is the backlogEndTime of the pause before that one. An earlier request may date from any version.
	previousEndTime time.Time
}

// detectPause must precede each change of configVersion.
func (d *pauseDetector) detectPause(now time.Time, configVersion uint64) {
	if d.progressTime.IsZero() {
		return
	}
	// Only the wall clock advances while a machine is suspended.
	if max(now.Sub(d.progressTime), now.Round(0).Sub(d.progressTime)) >= minPauseDuration {
		if d.progressTime.After(d.backlogEndTime) {
			d.configVersion, d.previousEndTime = configVersion, d.backlogEndTime
		}
		d.backlogEndTime = now.Add(backlogDuration)
	}
	d.progressTime = now
}

// RecordProgress shows that the process runs. Without these calls, the index detects no pause.
func (x *ChangeIndex) RecordProgress() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	now := time.Now()
	x.pauses.detectPause(now, x.version)
	x.pauses.progressTime = now
}

// findPause reports whether a pause may have delayed the call that began at startTime, and returns the version from before it.
func (x *ChangeIndex) findPause(startTime time.Time) (configVersion uint64, isFound bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.pauses.detectPause(time.Now(), x.version)
	if startTime.Before(x.pauses.previousEndTime) {
		return 0, true
	}
	return x.pauses.configVersion, startTime.Before(x.pauses.backlogEndTime)
}

// checkPause is checkConfigVersion for a change of the limit rules without rpc.ConfigVersionHeader, which began at startTime. Its caller may have given up
// during a pause of this node, and may since have changed target through another one.
func (s *Service) checkPause(ctx context.Context, target configTarget, startTime time.Time, currentVersion uint64, isChange bool) error {
	if info, isCall := connect.CallInfoForServerContext(ctx); !isCall || info.RequestHeader().Get(rpc.ConfigVersionHeader) != "" {
		return nil
	}
	pauseVersion, isPaused := s.Changes.findPause(startTime)
	if isPaused && s.Changes.hasConflict(target, pauseVersion, currentVersion, isChange) {
		return connect.Errorf(connect.CodeUnavailable,
			"this node was paused at version %d of the configuration, and the call's target may have changed up to version %d: repeat the call", pauseVersion, currentVersion)
	}
	return nil
}
