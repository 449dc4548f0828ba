package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func checkCheckoutExample(t *testing.T, program string, arguments ...string) {
	const expected = "shopper 996500, merchant 1003400, held 0\n"
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	if err != nil || !strings.HasSuffix(string(output), expected) {
		t.Errorf("got %q, %v, expected %q", output, err, expected)
	}
}

func TestGoCheckoutExample(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	checkCheckoutExample(t, "go", "run", "../../examples/go/checkout", "-client-config", cluster.GetClientConfigPath(),
		"-shopper", fmt.Sprint(accounts[0]), "-merchant", fmt.Sprint(accounts[1]))
}

func TestTypeScriptCheckoutExample(t *testing.T) {
	t.Parallel()
	const script = "../../examples/typescript/dist/checkout.js"
	if _, err := os.Stat(script); err != nil {
		t.Skip("the example is not built: run 'npm ci && npm run build' in sdk/typescript, and then in examples/typescript")
	}
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	checkCheckoutExample(t, "node", script, cluster.GetClientConfigPath(), fmt.Sprint(accounts[0]), fmt.Sprint(accounts[1]))
}

func TestPythonFeedExample(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	const script = "../../examples/python/watch.py"
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	receipt := harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 1})
	command := exec.CommandContext(t.Context(), "python3", script, cluster.GetClientConfigPath())
	output, err := command.StdoutPipe()
	harness.RequireNoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	for reader, line := bufio.NewReader(output), ""; !strings.Contains(line, receipt.ID.String()); {
		line, err = reader.ReadString('\n')
		harness.RequireNoError(t, err)
	}
	refusal, err := exec.CommandContext(t.Context(), "python3", script, cluster.GetClientConfigPath(), "wrong").CombinedOutput()
	if err == nil || !strings.Contains(string(refusal), "invalid_argument") {
		t.Errorf("a wrong cursor gives %q and error %v, expected invalid_argument", refusal, err)
	}
}
