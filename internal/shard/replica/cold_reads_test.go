package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestColdReadTimesOutOnTheClockOfItsLoop(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	read := newColdRead(scheduler.NewProcess().NewLoop(""), time.Hour, nil)
	scheduler.RunFor(59 * time.Minute)
	if err := context.Cause(read.ctx); err != nil {
		t.Fatalf("the read ended before its timeout: %v", err)
	}
	scheduler.RunFor(2 * time.Minute)
	if err := context.Cause(read.ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the cause after the timeout is %v, expected %v", err, context.DeadlineExceeded)
	}
}
