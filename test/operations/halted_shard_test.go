package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestUpServesOtherShardsWhenOneIsLost(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
	// A rebuild cannot replace this block once every copy of it is damaged.
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 2, To: 4, Amount: 5})
	cluster.Stop(t)
	for _, node := range cluster.ListProcesses(wire.RoleNode) {
		directory := filepath.Join(node.DataDirectory, "shard-0000")
		logPaths, err := filepath.Glob(filepath.Join(directory, "*.log"))
		harness.RequireNoError(t, err)
		for _, path := range append(logPaths, filepath.Join(directory, "MANIFEST")) {
			harness.RequireNoError(t, os.WriteFile(path, []byte("damage"), 0o600))
		}
	}
	cluster.Reopen(t)
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 3, Amount: 5})
	harness.WaitUntil(t, func() error {
		if status := cluster.RunCommand(t, "status"); !regexp.MustCompile("shard 0: .*damaged").MatchString(status.Stdout) {
			return fmt.Errorf("the status does not name the damaged shard:\n%s", status.Stdout)
		}
		return nil
	})
}
