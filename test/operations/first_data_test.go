package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestFirstDataInS3(t *testing.T) {
	startSeaweedFS(t)
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	harness.RequireNoError(t, os.WriteFile(balancesPath, []byte("reference,shard,balance\nalice,0,70\n"), 0o600))
	deployment, _ := initializeDeployment(t, "--genesis", balancesPath, "--history-location=s3://ledger/first", "--data-in-location")
	if _, err := os.Stat(deployment.GetDataDirectory("orderer-1")); !os.IsNotExist(err) {
		t.Errorf("the error for the data directory of orderer-1 is %v, expected its absence", err)
	}
	bootstrap := func(name string) harness.Result {
		return harness.RunCommand(t, "bootstrap", "--config", deployment.FindProcess(name).Directory, "--data-dir", t.TempDir())
	}
	for _, expected := range []string{"Created the first data", "gets no first data"} {
		if output := bootstrap("orderer-1").RequireSuccess(t); !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected %q", output, expected)
		}
	}
	bootstrap("node-1").RequireFailure(t, "expected orderer")
	harness.RunCommand(t, "node", "--config", deployment.FindProcess("node-1").Directory, "--data-dir", t.TempDir(), "--balances-from=s3://ledger/other").
		RequireFailure(t, "get the opening balances of node-1", "s3://ledger/other/seeds/", "is missing")
	harness.RunCommand(t, "init", "--topology", deployment.GetPath(deploymentTopologyFile), "--cluster-dir", t.TempDir(), "--data-in-location").
		RequireFailure(t, "--history-location is required")
}
