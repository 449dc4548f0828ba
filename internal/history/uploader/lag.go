package uploader

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

// lagReporter finds the age of the oldest block that the location lacks. The monitor's lag, which schedules the tasks,
// covers only the time that the session has observed, so a restart would hide an outage.
type lagReporter struct {
	*session
	startTime block.Timestamp
	// oldestTime is the timestamp of the block at oldestHeight. Both are 0 while the monitor's lag applies.
	oldestHeight block.Height
	oldestTime   block.Timestamp
	isBusy       bool
	nextReadTime time.Time
}

// findOldestHeight returns the height of the oldest block that the location lacks, or 0 if the monitor's lag applies.
func (l *lagReporter) findOldestHeight() block.Height {
	var uploadedHeight block.Height
	switch head := l.monitor.head; {
	case head != nil && head.GetLastTime() < l.startTime:
		uploadedHeight = head.Height
	case head == nil && (l.monitor.getError() != nil || l.getAge(l.startTime) >= pollInterval):
		// The chain records only what was read back, so this overstates the lag by the delay of the last read-back.
		uploadedHeight = block.Height(l.getHistory().GetVerifiedHeight())
	default:
		return 0
	}
	if uploadedHeight >= l.Chain.View().Height {
		return 0
	}
	return uploadedHeight + 1
}

func (l *lagReporter) tick() {
	height := l.findOldestHeight()
	if height == 0 {
		l.oldestHeight, l.oldestTime = 0, 0
	}
	if height == l.oldestHeight || l.isBusy || l.Loop.Now().Before(l.nextReadTime) {
		return
	}
	l.isBusy = true
	l.Chain.ListEntries(height, 1, false, func(records []client.ChainRecord, _ error) {
		l.post(func() {
			l.isBusy, l.nextReadTime = false, l.Loop.Now().Add(uploadInterval)
			if len(records) > 0 {
				l.oldestHeight, l.oldestTime = height, records[0].Entry.Timestamp
			}
		})
	})
}

func (l *lagReporter) getLag() time.Duration {
	if l.oldestHeight == 0 {
		return l.monitor.getLag()
	}
	return l.getAge(l.oldestTime)
}
