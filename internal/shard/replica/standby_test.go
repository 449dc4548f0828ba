package replica

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// manualLoop keeps the completion of the last job, and does not run its work.
type manualLoop struct {
	eventloop.Loop
	finishJob func()
}

func (l *manualLoop) Go(_, done func()) { l.finishJob = done }

func TestStandbyIsWarmOnlyOnceItHasReplayedItsBacklog(t *testing.T) {
	loop := new(manualLoop)
	s := &standby{env: &environment{Options: Options{Loop: loop}}, current: new(replay)}
	s.runJob(nil)
	for _, job := range []struct {
		committedCount int
		isWarm         bool
	}{{20, false}, {maxWarmLag + 1, false}, {maxWarmLag, true}, {20, true}} {
		for range job.committedCount {
			s.queueBlock(queuedBlock{header: &block.Header{Number: s.current.lastNumber + 1}})
		}
		loop.finishJob()
		if s.isWarm() != job.isWarm {
			t.Errorf("after a job beside %d commits, isWarm is %t, expected %t", job.committedCount, s.isWarm(), job.isWarm)
		}
	}
}
