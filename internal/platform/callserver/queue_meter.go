package callserver

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
)

// targetQueueDelay is the wait in a socket that a loop with spare time often undercuts, also on a host that stalls.
const targetQueueDelay = 10 * time.Millisecond

// queueMeter bounds the time for which input has waited in its socket: that was empty at some earlier instant.
type queueMeter struct {
	// passDuration is that of the last pass over the ready sockets. Input that arrives while the loop is idle does not wait.
	passDuration time.Duration
	// emptyTime is when the sockets of the current pass were last known to be empty, unless a read has left a backlog.
	emptyTime time.Time
	// wasTruncated is set if the last poll may have left out ready sockets.
	wasTruncated bool
	delay        time.Duration
	// isPeerCanceling belongs to the same read as delay.
	isPeerCanceling bool
	// hasLateRead is set if any read of the current pass was above targetQueueDelay.
	hasLateRead bool
	detector    congestion.QueueDetector
}

// cancellationCounter compares the streams that an HTTP/2 peer cancels with those that it opens.
type cancellationCounter struct {
	// canceledCount covers the input since the peer's greatest stream ID was startStreamID.
	canceledCount, startStreamID uint32
}

// restartCount reports whether the peer has canceled over half as many streams as it has opened since the last call.
func (c *cancellationCounter) restartCount(lastStreamID uint32) bool {
	openedCount, canceledCount := (lastStreamID-c.startStreamID+1)/2, c.canceledCount
	*c = cancellationCounter{startStreamID: lastStreamID}
	return 2*canceledCount > openedCount
}

func (m *queueMeter) startPass(now time.Time, eventCount int) {
	if !m.wasTruncated {
		m.emptyTime = now.Add(-m.passDuration)
	}
	m.wasTruncated = eventCount >= maxEvents
}

func (m *queueMeter) finishPass(startTime, now time.Time) {
	if !m.hasLateRead {
		m.detector.ObserveQueue(now, false)
	}
	m.passDuration, m.hasLateRead = now.Sub(startTime), false
}

// observeRead takes the connection's backlogStart, which is zero unless its previous read has filled the buffer.
func (m *queueMeter) observeRead(now time.Time, backlogStart *time.Time, hasFilledBuffer bool) {
	if backlogStart.IsZero() {
		*backlogStart = m.emptyTime
	}
	m.delay, m.isPeerCanceling = now.Sub(*backlogStart), false
	if !hasFilledBuffer {
		*backlogStart = time.Time{}
	}
	if m.delay > targetQueueDelay {
		m.hasLateRead = true
		m.detector.ObserveQueue(now, true)
	}
}

// GetQueueDelay returns an upper bound of how long the input that the loop has read last had waited for it. While a connection's
// backlog lasts, that is the backlog's age. Only the loop's goroutine may call it.
func (l *Loop) GetQueueDelay() time.Duration { return l.queueMeter.delay }

// IsQueueStanding reports whether the input of the loop's sockets is a standing queue: see congestion.QueueDetector. Only the loop's
// goroutine may call it.
func (l *Loop) IsQueueStanding() bool { return l.queueMeter.detector.IsStanding() }

// IsPeerCanceling reports whether the previous read of the connection that the loop has read last canceled most calls, as a peer
// does whose calls time out. Only the loop's goroutine may call it.
func (l *Loop) IsPeerCanceling() bool { return l.queueMeter.isPeerCanceling }
