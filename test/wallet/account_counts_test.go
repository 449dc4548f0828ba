package wallet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestReportsCountSystemAccountsSeparately(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	c := harness.Start(t, harness.Options{Accounts: 8, Shards: 1, Provers: 1})
	c.RunCommand(t, "account", "set-limits", "5", fmt.Sprint("--max-balance=", harness.InitialBalance)).RequireSuccess(t)
	harness.RequireFinal(t, c.NewClient(t), client.Transfer{From: 1, To: 5, Amount: 400})
	const systemText = " (and 1 of the ledger's overflow and escrow accounts)"
	export := c.RunCommand(t, "export")
	if rows := export.RequireSuccess(t); strings.Count(rows, ",true\n") != 1 || strings.Count(rows, ",false\n") != 8 {
		t.Errorf("the export is\n%s\nexpected 8 rows with system false, and 1 with true", rows)
	}
	if !strings.Contains(export.Stderr, "Exported 8 accounts") || !strings.Contains(export.Stderr, systemText) {
		t.Errorf("the export reports %q, expected 8 accounts and %q", export.Stderr, systemText)
	}
	if report := c.RunCommand(t, "audit").RequireSuccess(t); !strings.Contains(report, "8 balances"+systemText) {
		t.Errorf("the audit reports %q, expected 8 balances and %q", report, systemText)
	}
}
