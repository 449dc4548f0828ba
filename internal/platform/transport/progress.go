package transport

import (
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// progressTimeout is how long a read or an acknowledgement counts as progress. It exceeds two pingIntervals.
const progressTimeout = time.Second

// progressTracker records when a connection last carried bytes. It is safe for concurrent use.
type progressTracker struct{ lastTime atomic.Pointer[time.Time] }

func (p *progressTracker) recordProgress() { p.lastTime.Store(new(time.Now())) }

// Write records progress and discards data.
func (p *progressTracker) Write(data []byte) (int, error) {
	p.recordProgress()
	return len(data), nil
}

func (p *progressTracker) hasRecentProgress() bool {
	lastTime := p.lastTime.Load()
	return lastTime != nil && time.Since(*lastTime) < progressTimeout
}

// GetBulkProgress implements wire.Network.
func (t *Transport) GetBulkProgress(name string) wire.BulkProgress {
	target := t.getPeer(name)
	return wire.BulkProgress{IsSending: target.bulk.acknowledgements.hasRecentProgress(), IsReceiving: target.bulkReads.hasRecentProgress()}
}

// CountAcknowledgedBytes implements wire.Network.
func (t *Transport) CountAcknowledgedBytes(name string) uint64 {
	if reached := t.getPeer(name).control.reached.Load(); reached != nil {
		return readAcknowledgedBytes(reached.socket)
	}
	return 0
}
