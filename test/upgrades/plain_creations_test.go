package upgrades

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestPlainCreationsKeepTheirAccountsAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{Accounts: 10, Shards: 2})
	createAccount := func(text string, isUnique bool) string {
		return c.RunCommand(t, "account", "create", "--shard=0", "--reference", text, fmt.Sprint("--unique=", isUnique)).RequireSuccess(t)
	}
	requireSame := func(actual, expected string) {
		t.Helper()
		if actual != expected {
			t.Errorf("the resend printed %q, expected %q", actual, expected)
		}
	}
	plain, unique := createAccount("plain", false), createAccount("unique", true)
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	requireSame(createAccount("plain", false), plain)
	requireSame(createAccount("unique", true), unique)
	marked := createAccount("marked", false)
	requireSame(createAccount("marked", false), marked)
	if createAccount("marked", true) == marked {
		t.Errorf("the unique creation printed %q, expected another account than the plain one's", marked)
	}
	c.RunCommand(t, "audit").RequireSuccess(t)
}
