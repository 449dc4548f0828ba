package faults

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pollard-pay/pollard/test/harness"
)

// waitForExpiry returns once everything that is ordered now is cold.
func (c *testCluster) waitForExpiry() {
	c.t.Helper()
	height := c.getStatus("node-1").GetHeight()
	c.waitUntil(func() error {
		if history := c.getStatus("node-1").GetHistory(); history.GetColdHeight() < height {
			return fmt.Errorf("the history is %v, expected a cold height of %d", history, height)
		}
		return nil
	})
	harness.LogStep(c.t, "expired height", height)
}

// afterExpiry runs injectFaults on a cluster that has deleted history, and that goes on deleting it.
func afterExpiry(injectFaults func(*testCluster)) func(*testCluster) {
	return func(c *testCluster) {
		c.waitForExpiry()
		injectFaults(c)
		c.healCluster()
		c.waitForExpiry()
		c.waitUntilSteady(func() error { return c.workload.LookUpOldestPayments(c.t.Context()) })
	}
}

// failUploaders kills one uploader and pauses the next, which resumes with a stale manifest.
func failUploaders(c *testCluster) {
	for _, fail := range []func(...string){c.killProcesses, c.pauseProcesses} {
		uploader := c.getStatus("node-1").GetHistory().GetUploader()
		other := c.listNames("node", uploader)[0]
		fail(uploader)
		c.waitForProgress()
		height := c.getStatus(other).GetHeight()
		c.waitUntil(func() error {
			if history := c.getStatus(other).GetHistory(); history.GetUploadedHeight() < height {
				return fmt.Errorf("the history is %v without %s, expected height %d", history, uploader, height)
			}
			return nil
		})
		c.healCluster()
	}
}

// unmountLocation replaces the location's directory with a file.
func (c *testCluster) unmountLocation() (mount func()) {
	harness.RequireNoError(c.t, os.Rename(c.location, c.location+".unmounted"))
	// An upload can create the directory again between two calls.
	c.waitUntil(func() error { return errors.Join(os.RemoveAll(c.location), os.WriteFile(c.location, nil, 0o600)) })
	return func() {
		c.waitUntil(func() error { return cmp.Or(os.RemoveAll(c.location), os.Rename(c.location+".unmounted", c.location)) })
	}
}

// interruptLocation restarts every process while the location is unmounted.
func interruptLocation(c *testCluster) {
	mount := c.unmountLocation()
	c.requireProgressDuringFault()
	before := c.getStatus("node-1")
	c.killProcesses(c.listNames("")...)
	c.healCluster()
	c.requireProgressDuringFault()
	if after := c.getStatus("node-1"); after.GetHistory().GetColdHeight() != before.GetHistory().GetColdHeight() || len(after.GetProblems()) == 0 {
		c.t.Errorf("without the location, the history went from %v to %v, with the problems %q", before.GetHistory(), after.GetHistory(), after.GetProblems())
	}
	mount()
}

// requireRestorable compares a read-only copy from the location with the cluster.
func (c *testCluster) requireRestorable() {
	height, directory := fmt.Sprint(c.getStatus("node-1").GetHistory().GetColdHeight()), filepath.Join(c.t.TempDir(), "copy")
	harness.RunCommand(c.t, "restore", "--from", c.location, "--data-dir", directory, "--base-port", "0", "--read-only").RequireSuccess(c.t)
	copied := harness.Open(c.t, directory)
	if actual, expected := copied.RunCommand(c.t, "export", "--height", height).RequireSuccess(c.t),
		c.RunCommand(c.t, "export", "--height", height).RequireSuccess(c.t); actual != expected {
		c.t.Errorf("at height %s, the copy has the accounts\n%s\nexpected\n%s", height, actual, expected)
	}
	copied.RunCommand(c.t, "audit").RequireSuccess(c.t)
}
