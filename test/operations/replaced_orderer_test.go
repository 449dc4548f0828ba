package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestRestartedOrdererStillIgnoresAReplacedPeer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	waitForStatusText(t, c, "no problems")
	replaced, peer := c.GetProcess("orderer-1"), c.GetProcess("orderer-2")
	replaced.Kill(t)
	predecessor, oldDirectory := replaced.ProcessRecord, filepath.Join(c.Directory, "predecessor")
	predecessor.Argv = slices.Clone(predecessor.Argv)
	configArgument := &predecessor.Argv[slices.Index(predecessor.Argv, "--config")+1]
	harness.RequireNoError(t, os.CopyFS(oldDirectory, os.DirFS(*configArgument)))
	*configArgument = oldDirectory

	time.Sleep(time.Second) // A certificate's start has a resolution of one second.
	// Without one orderer and one node, a start of the replacement needs a reply from every other orderer.
	c.GetProcess("orderer-4").Kill(t)
	c.GetProcess("node-3").Kill(t)
	c.AddProcess(t, wire.RoleOrderer, replaced.Name)
	harness.WaitUntil(t, func() error { _, err := replaced.FetchMonitoringPage("/readyz"); return err })
	replaced.Kill(t)
	peer.Restart(t)
	replaced.ProcessRecord = predecessor
	replaced.Start(t)
	harness.WaitUntil(t, func() error {
		const expected = "was replaced by one with a newer certificate"
		if log, err := os.ReadFile(peer.LogFile); err != nil || strings.Contains(string(log), expected) {
			return err
		}
		return fmt.Errorf("the log of %s lacks %q", peer.Name, expected)
	})
}
