package config

import (
	"os"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/genesis"
)

func TestForeignEntriesOfAClusterDirectoryAreIgnored(t *testing.T) {
	c := createTestCluster(t)
	for _, directory := range []string{configDirectory, genesis.BalancesDirectory} {
		requireNoError(t, os.MkdirAll(c.GetPath(directory, ".snapshot"), 0o700))
	}
	requireNoError(t, os.CopyFS(c.GetPath(configDirectory, "node-1.bak"), os.DirFS(c.GetPath(configDirectory, "node-1"))))
	reopened, err := Open(c.Directory)
	requireNoError(t, err)
	if len(reopened.Processes) != len(c.Processes) {
		t.Errorf("the cluster has %d processes, expected %d", len(reopened.Processes), len(c.Processes))
	}
	_, err = c.writeProcess(&c.FindProcess("node-1").Member, nil)
	requireNoError(t, err)
}
