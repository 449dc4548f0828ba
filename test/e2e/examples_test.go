package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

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
		t.Skip("the example is not built: run 'npm ci && npm run build' in examples/typescript")
	}
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	checkCheckoutExample(t, "node", script, cluster.GetClientConfigPath(), fmt.Sprint(accounts[0]), fmt.Sprint(accounts[1]))
}
