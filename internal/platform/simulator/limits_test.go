package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

func TestLoopFailsOnDiskAccessAndOnTooMuchWork(t *testing.T) {
	for expected, task := range map[string]func(eventloop.Loop, func()){
		"has accessed":    func(_ eventloop.Loop, readDisk func()) { readDisk() },
		"above the limit": func(loop eventloop.Loop, _ func()) { loop.RecordWork(eventloop.MaxTaskWork + 1) },
		"<nil>": func(loop eventloop.Loop, readDisk func()) {
			loop.RecordWork(eventloop.MaxTaskWork)
			loop.Go(readDisk, nil)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if cause := fmt.Sprint(recover()); !strings.Contains(cause, expected) {
					t.Errorf("the panic is %q, expected %q", cause, expected)
				}
			}()
			scheduler := NewScheduler(1)
			process := scheduler.NewProcess()
			process.ForbidsDiskOnLoop = true
			fs, loop := scheduler.NewDisk().Mount(process), process.NewLoop("test")
			loop.Post(func() { task(loop, func() { _, _ = fs.Stat("file") }) })
			scheduler.RunFor(time.Second)
		})
	}
}

func TestWorkDelaysTheNextTask(t *testing.T) {
	scheduler := NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("test")
	var startTime time.Duration
	loop.Post(func() { loop.RecordWork(10_000) })
	loop.Post(func() { startTime = scheduler.Now() })
	scheduler.RunFor(time.Second)
	if startTime < 10_000*workUnitTime {
		t.Errorf("the second task started at %v, expected it to wait for the first one's work", startTime)
	}
}
