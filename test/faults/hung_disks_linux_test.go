package faults

import (
	"fmt"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/harness"
)

// maxHangDetectionTime is checked only with -idle-machine.
const maxHangDetectionTime = 10 * time.Second

func init() {
	scenarios = append(scenarios, scenario{name: "HungDiskSyncs", injectFaults: hangSyncs}, scenario{name: "HungDiskReads", injectFaults: hangReads})
}

func hangSyncs(c *testCluster) { hangDisks(c, "sync", unix.SYS_FSYNC, unix.SYS_FDATASYNC) }

func hangReads(c *testCluster) { hangDisks(c, "read", unix.SYS_PREAD64) }

// hangDisks suspends systemCalls in one node and one orderer. `pollard status` must name both, and permit a restart only
// once the cluster pays without the restarted processes.
func hangDisks(c *testCluster, operation string, systemCalls ...uint32) {
	names := []string{"node-2", "orderer-2"}
	for _, name := range names {
		c.attachSystemCallDelay(name, systemCalls...)
	}
	c.waitForStatusSuccess()
	for _, disk := range c.slowDisks {
		disk.setDelay(stalledDiskDelay)
	}
	startTime := time.Now()
	for _, name := range names {
		c.waitUntil(func() error { return c.checkHangIsReported(name, operation) })
	}
	detectionTime := time.Since(startTime)
	harness.LogStep(c.t, "status names the disks after", detectionTime.Round(time.Millisecond))
	if *isMachineIdle && detectionTime > maxHangDetectionTime {
		c.t.Errorf("status named the disks after %v, expected at most %v", detectionTime, maxHangDetectionTime)
	}
	c.waitForProgress()
	for _, name := range names {
		c.waitUntilSteady(func() error { return c.checkHangIsReported(name, operation) })
		if value := c.GetProcess(name).GetMetric(c.t, "pollard_disk_hung"); value != 1 {
			c.t.Errorf("pollard_disk_hung of %s is %v, expected 1", name, value)
		}
	}
	if _, err := c.GetProcess("orderer-2").FetchMonitoringPage("/readyz"); err == nil {
		c.t.Error("orderer-2 is ready, expected it to report its hung disk")
	}

	c.endFaults()
	c.waitForStatusSuccess()
	// Both majorities now need the processes whose disks hung.
	c.killProcesses("node-3", "orderer-3", "orderer-4")
	c.waitForProgress()
}

func (c *testCluster) checkHangIsReported(name, operation string) error {
	problem := regexp.MustCompile(fmt.Sprintf(`(?ms)^%[1]s +\S+ +failed: its disk hangs .*^%[1]s counts as failed, because its disk hangs: the %s of %s`,
		name, operation, regexp.QuoteMeta(c.GetProcess(name).DataDirectory)))
	if result := c.RunCommand(c.t, "status"); result.ExitCode != 1 || !problem.MatchString(result.Stdout) {
		return fmt.Errorf("status exited with %d and printed %q, expected 1 and a match of %q", result.ExitCode, result.Stdout, problem)
	}
	return nil
}

func (c *testCluster) waitForStatusSuccess() {
	c.t.Helper()
	c.waitUntil(func() error {
		if result := c.RunCommand(c.t, "status"); result.ExitCode != 0 {
			return fmt.Errorf("status exited with %d and printed %q, expected 0", result.ExitCode, result.Stdout)
		}
		return nil
	})
}
