package callserver

import "time"

// queueMeter bounds the time for which input has waited in its socket: that was empty at some earlier instant.
type queueMeter struct {
	// passDuration is that of the last pass over the ready sockets. Input that arrives while the loop is idle does not wait.
	passDuration time.Duration
	// emptyTime is when the sockets of the current pass were last known to be empty, unless a read has left a backlog.
	emptyTime time.Time
	// wasTruncated is set if the last poll may have left out ready sockets.
	wasTruncated bool
	delay        time.Duration
}

func (m *queueMeter) startPass(now time.Time, eventCount int) {
	if !m.wasTruncated {
		m.emptyTime = now.Add(-m.passDuration)
	}
	m.wasTruncated = eventCount >= maxEvents
}

// observeRead takes the connection's backlogStart, which is zero unless its previous read has filled the buffer.
func (m *queueMeter) observeRead(now time.Time, backlogStart *time.Time, hasFilledBuffer bool) {
	if backlogStart.IsZero() {
		*backlogStart = m.emptyTime
	}
	m.delay = now.Sub(*backlogStart)
	if !hasFilledBuffer {
		*backlogStart = time.Time{}
	}
}

// GetQueueDelay returns an upper bound of how long the input that the loop has read last had waited for it. While a connection's
// backlog lasts, that is the backlog's age. Only the loop's goroutine may call it.
func (l *Loop) GetQueueDelay() time.Duration { return l.queueMeter.delay }
