package store

import (
	"time"

	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A merge at full speed takes a core and writes hundreds of megabytes a second, in front of the block log's fsyncs. On
// average it needs a tenth of that. See journal/pacing.md.
const (
	// A paced job works for pacerWorkTime and then sleeps pacerSleepFactor times as long, so it takes a quarter of its core.
	// Time in which it waited for the disk or for a core counts as work, so it slows down further when those are busy.
	pacerWorkTime     = 2 * time.Millisecond
	pacerSleepFactor  = 3
	maxPacerSleepTime = 100 * time.Millisecond
	// pacerCheckPages take about 100 µs.
	pacerCheckPages = 16
)

// newPacer returns the pace of one background job, which runs at full speed while isBehind returns true.
func (s *Store) newPacer(isBehind func() bool) index.Pace {
	loop, ctx := s.options.Loop, s.jobs.ctx
	pageCount, workStart := 0, loop.Now()
	return func() error {
		pageCount++
		if pageCount%pacerCheckPages != 1 {
			return nil
		}
		if workTime := loop.Now().Sub(workStart); workTime >= pacerWorkTime {
			if !isBehind() {
				time.Sleep(min(pacerSleepFactor*workTime, maxPacerSleepTime))
			}
			workStart = loop.Now()
		}
		return ctx.Err()
	}
}
