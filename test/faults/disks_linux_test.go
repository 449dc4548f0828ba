package faults

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/harness"
)

// diskFault runs while the named process is healthy. It returns a function that damages the data directory
// once the process has been killed.
type diskFault func(c *testCluster, name string) (damageDisk func())

func prepareOldDisk(c *testCluster, name string) func() {
	process, image := c.GetProcess(name), c.t.TempDir()
	c.killProcesses(name)
	harness.RequireNoError(c.t, os.CopyFS(image, os.DirFS(process.DataDirectory)))
	c.healCluster()
	return func() {
		process.EraseData(c.t)
		harness.RequireNoError(c.t, os.CopyFS(process.DataDirectory, os.DirFS(image)))
	}
}

func prepareEmptyDisk(c *testCluster, name string) func() {
	return func() { c.GetProcess(name).EraseData(c.t) }
}

// prepareCorruptDisk flips one bit in the middle of each file.
func prepareCorruptDisk(c *testCluster, name string) func() {
	return func() {
		harness.RequireNoError(c.t, filepath.WalkDir(c.GetProcess(name).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if len(content) == 0 {
				return err
			}
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		}))
	}
}

func failLeaderDisks(prepareFault diskFault) func(*testCluster) {
	return func(c *testCluster) {
		leaders := c.listLeaders()
		damageOrderer, damageNode := prepareFault(c, leaders[0]), prepareFault(c, leaders[1])
		c.killProcesses(leaders...)
		damageOrderer()
		damageNode()
		c.healCluster()
		// Both majorities now need the repaired processes.
		c.killProcesses(append(c.listNames("orderer", leaders...)[:2], c.listNames("node", leaders...)[0])...)
		c.waitForProgress()
	}
}

func failDiskOfLastOrderer(prepareFault diskFault) func(*testCluster) {
	return func(c *testCluster) { failDiskOfLastHolder(c, c.listNames("orderer"), prepareFault) }
}

func failDiskOfLastNode(prepareFault diskFault) func(*testCluster) {
	return func(c *testCluster) { failDiskOfLastHolder(c, c.listNames("node"), prepareFault) }
}

// failDiskOfLastHolder lets a bare majority of group store new data. One of them then loses its disk and the
// others become unreachable, so the reachable majority lacks final transfers and must not replace them.
func failDiskOfLastHolder(c *testCluster, group []string, prepareFault diskFault) {
	minority := len(group) / 2
	lagging, damaged, holders := group[:minority], group[minority], group[minority+1:]
	damageDisk := prepareFault(c, damaged)
	c.isolateProcesses(lagging...)
	c.requireProgressDuringFault()
	c.pauseProcesses(holders...)
	c.killProcesses(damaged)
	damageDisk()
	// The proxies still hold the new data for the lagging processes.
	c.closeConnections(func(dial link) bool { return c.isBlocked[dial] })
	c.healLinks()
	c.startProcesses(damaged)
	c.waitUntilReachable(damaged)
	time.Sleep(2 * faultDuration)
}

// fillLeaderDisks limits the size of each leader's files, so that its next appends fail as on a full disk.
func fillLeaderDisks(c *testCluster) {
	// The limit also applies to the process's text log, which needs room for the message.
	const messageSize = 8 << 10
	for _, name := range c.listLeaders() {
		process := c.GetProcess(name)
		logFile, err := os.Stat(process.LogFile)
		harness.RequireNoError(c.t, err)
		limit := uint64(logFile.Size() + messageSize)
		harness.LogStep(c.t, "limit the files of", name, "to", limit, "bytes")
		harness.RequireNoError(c.t, unix.Prlimit(process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		process.WaitForExit(c.t)
		c.isDown[name] = true
		if !strings.Contains(process.ReadLogTail(messageSize), unix.EFBIG.Error()) {
			c.t.Errorf("the log of %s does not name the cause %q", name, unix.EFBIG)
		}
		c.waitForProgress()
	}
}
