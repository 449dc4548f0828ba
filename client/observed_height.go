package client

import "sync"

// heightTracker has the greatest height of any receipt or read. A restore or a recovery can lose that height, and a reset then lowers it.
type heightTracker struct {
	mutex sync.Mutex
	// heightSinceReset is the greatest one since startReset.
	height, heightSinceReset uint64
	isResetting              bool
}

func (t *heightTracker) getHeight() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.height
}

func (t *heightTracker) observeHeight(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.height, t.heightSinceReset = max(t.height, height), max(t.heightSinceReset, height)
}

// startReset returns false if another reset is in progress. Otherwise the caller must call finishReset.
func (t *heightTracker) startReset() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isResetting {
		return false
	}
	t.heightSinceReset, t.isResetting = 0, true
	return true
}

// finishReset forgets the heights from before startReset if isConfirmed, which means that a confirmed read has been observed since.
func (t *heightTracker) finishReset(isConfirmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isConfirmed {
		t.height = t.heightSinceReset
	}
	t.isResetting = false
}
