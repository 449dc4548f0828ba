package faults

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/test/harness"
)

// starveProcesses moves all processes to one core beside busy loops, where every shard must progress.
func starveProcesses(c *testCluster) {
	const busyLoopCount = 20
	var allCores, oneCore unix.CPUSet
	harness.RequireNoError(c.t, unix.SchedGetaffinity(0, &allCores))
	for core := 0; oneCore.Count() == 0; core++ {
		if allCores.IsSet(core) {
			oneCore.Set(core)
		}
	}
	for range busyLoopCount {
		loop := &harness.Process{ProcessRecord: launcher.ProcessRecord{Name: "a busy loop", Argv: []string{"sh", "-c", "while :; do :; done"}, LogFile: os.DevNull}}
		loop.Start(c.t)
		defer loop.Kill(c.t)
		c.setAffinity(loop, oneCore)
	}
	for _, process := range c.Processes {
		c.setAffinity(process, oneCore)
	}
	c.requireProgressDuringFault()
	for _, process := range c.Processes {
		c.setAffinity(process, allCores)
	}
}

// setAffinity passes over the threads of process until all have cores, since it may start threads meanwhile.
func (c *testCluster) setAffinity(process *harness.Process, cores unix.CPUSet) {
	c.waitUntil(func() error {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", process.PID))
		for _, thread := range threads {
			var previous unix.CPUSet
			if id, _ := strconv.Atoi(thread.Name()); unix.SchedGetaffinity(id, &previous) == nil && previous != cores {
				err = errors.Join(fmt.Errorf("thread %d of %s had other cores", id, process.Name), unix.SchedSetaffinity(id, &cores))
			}
		}
		return err
	})
}
