package wallet

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestDebtOfAClosedAccountCanBeRepaid(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "transfer", "1", "2", fmt.Sprint(harness.InitialBalance)).RequireSuccess(t)
	c.RunCommand(t, "account", "close", "1").RequireSuccess(t)
	c.RunCommand(t, "transfer", "1", "2", "50", "--force").RequireSuccess(t)
	var err error
	if repayment := c.RunCommand(t, "transfer", "2", "1", "50", "--force"); repayment.ExitCode != 0 {
		err = errors.New(repayment.Stdout + repayment.Stderr)
	}
	knownbug.ExpectFailure(t, "account_closed", err)
}
