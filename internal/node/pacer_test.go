package node

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestPacerDelaysOnlyRequestsWithinItsInterval(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("")
	startTime := loop.Now()
	var releaseTimes []time.Duration
	p := &pacer{loop: loop, interval: 10 * time.Second, release: func() { releaseTimes = append(releaseTimes, loop.Now().Sub(startTime).Round(time.Second)/time.Second) }}
	for _, pause := range []time.Duration{1, 2, 9, 23, 20} {
		p.requestRelease(loop.Now())
		scheduler.RunFor(pause * time.Second)
	}
	if expected := []time.Duration{0, 10, 20, 35}; !slices.Equal(releaseTimes, expected) {
		t.Errorf("released after %d s, expected %d s", releaseTimes, expected)
	}
}
