package wallet

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/harness"
)

// typeScriptTimeout is above the SDK's timeout of a call, whose error says more than a killed script.
const typeScriptTimeout = 3 * time.Minute

// startScriptCluster returns a new cluster, and the command of a script of sdk/typescript/test for it.
func startScriptCluster(t *testing.T, name string, options harness.Options, arguments ...string) (*harness.Cluster, *exec.Cmd) {
	t.Parallel()
	script := "../../sdk/typescript/dist/test/" + name + ".js"
	if _, err := os.Stat(script); err != nil {
		t.Skip("the SDK is not built: run 'npm ci && npm run build' in sdk/typescript")
	}
	cluster := harness.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), typeScriptTimeout)
	t.Cleanup(cancel)
	return cluster, exec.CommandContext(ctx, "node", append([]string{script, cluster.GetClientConfigPath()}, arguments...)...)
}

func requireScriptSuccess(t *testing.T, name string, arguments ...string) {
	_, command := startScriptCluster(t, name, harness.Options{Accounts: 8, Shards: 4, Arguments: arguments})
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestTypeScriptSDKOperations(t *testing.T) {
	requireScriptSuccess(t, "cluster-operations", "--tls", "--asset=PHP", "--scale=2")
}

func TestOpenAPIDocumentMatchesTheJSONAPI(t *testing.T) { requireScriptSuccess(t, "cluster-openapi") }

func TestTypeScriptSDKSurvivesAKilledAndAPausedNode(t *testing.T) {
	const accountCount = 120
	options := harness.Options{Accounts: accountCount, Shards: 3, Arguments: []string{"--tls"}}
	cluster, command := startScriptCluster(t, "cluster-faults", options, fmt.Sprint(accountCount))
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	lines := bufio.NewScanner(output)
	waitForProgress := func() {
		if _, err := fmt.Fprintln(input); err != nil || !lines.Scan() {
			t.Fatalf("the script has ended: %v\n%s", command.Wait(), &diagnostics)
		}
	}

	waitForProgress()
	paused, killed := cluster.GetProcess("node-1"), cluster.GetProcess("node-2")
	paused.Pause(t)
	waitForProgress()
	paused.Resume(t)
	waitForProgress()
	killed.Kill(t)
	waitForProgress()

	harness.RequireNoError(t, input.Close())
	for lines.Scan() {
		t.Log(lines.Text())
	}
	if err := command.Wait(); err != nil {
		t.Errorf("%v\n%s", err, &diagnostics)
	}
}
