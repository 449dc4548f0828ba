package e2e

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// failureVariable makes the test fail on purpose, in a child process.
const failureVariable = "POLLARD_TEST_FAILS"

func TestFailureExplainsItselfInTenLines(t *testing.T) {
	t.Parallel()
	if os.Getenv(failureVariable) != "" {
		cluster := harness.Start(t, harness.Options{Shards: 2, Accounts: 10})
		harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
		for _, name := range []string{"orderer-1", "orderer-2", "orderer-3"} {
			cluster.GetProcess(name).Kill(t)
		}
		harness.RequireNoError(t, errors.New(strings.Repeat("a long message\n", 20)))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), failureVariable+"=1", harness.BinaryVariable+"="+harness.GetBinary(t))
	output, _ := command.CombinedOutput() // The output shows whether it failed.
	firstLines := regexp.MustCompile(`(.*\n){10}`).Find(output)
	for _, expected := range []string{
		"^--- FAIL", "stop orderer-3", `the height .* from [1-9]\d* to [1-9]\d*; 2 of 5 orderers answered`, `[1-9]\d* ordering terms`, `[1-9]\d* shard epochs`,
		`load \d+`, "memory free", "disk free", "a long message",
	} {
		if !regexp.MustCompile(expected).Match(firstLines) {
			t.Fatalf("the first ten lines do not match %q:\n%s", expected, output)
		}
	}
}
