package e2e

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestEachTokenScopeDoesOnlyItsOwnJob(t *testing.T) {
	c := harness.GetShared(t)
	ctx, accounts := t.Context(), c.AllocateAccounts(2)
	treasury, err := c.NewClient(t).CreateAccount(ctx, client.NewAccount{Reference: t.Name(), Treasury: true})
	harness.RequireNoError(t, err)
	_, err = c.NewClient(t).Transfer(ctx, client.Transfer{From: accounts[0], To: treasury.Account, Amount: 10})
	harness.RequireNoError(t, err)

	describe := func(receipt client.Receipt, err error) string {
		switch {
		case receipt.Reason != "":
			return receipt.Reason
		case err != nil:
			return connect.CodeOf(err).String()
		}
		return "ok"
	}
	// The outcomes of a read, a payment, a debit of the treasury and an unfreeze.
	for scope, expected := range map[string]string{
		"read":     "[ok permission_denied permission_denied permission_denied]",
		"transfer": "[permission_denied ok treasury_requires_admin permission_denied]",
		"admin":    "[ok ok ok ok]",
	} {
		name, config := "only-"+scope, c.ClientConfig
		config.Token = strings.TrimSpace(c.RunCommand(t, "token", "create", name, "--scopes", scope, "--rate-limit", "5000").RequireSuccess(t))
		if list := c.RunCommand(t, "token", "list").RequireSuccess(t); !strings.Contains(list, name) || strings.Contains(list, config.Token) {
			t.Errorf("token list is %q, expected the name %s and not its secret", list, name)
		}
		ledger, err := client.New(config, client.Options{Timeout: harness.Timeout})
		harness.RequireNoError(t, err)
		t.Cleanup(ledger.Close)

		_, readErr := ledger.GetAccount(ctx, accounts[0])
		outcomes := []string{
			describe(client.Receipt{}, readErr),
			describe(ledger.Transfer(ctx, client.Transfer{From: accounts[0], To: accounts[1], Amount: 1})),
			describe(ledger.Transfer(ctx, client.Transfer{From: treasury.Account, To: accounts[1], Amount: 1})),
			describe(ledger.UnfreezeAccount(ctx, client.FreezeChange{Account: accounts[1]})),
		}
		if fmt.Sprint(outcomes) != expected {
			t.Errorf("outcomes with scope %s are %v, expected %s", scope, outcomes, expected)
		}

		c.RunCommand(t, "token", "revoke", name).RequireSuccess(t)
		harness.WaitUntil(t, func() error {
			if _, err := ledger.GetAccount(ctx, accounts[0]); connect.CodeOf(err) != connect.CodeUnauthenticated {
				return fmt.Errorf("a read with the revoked token returned %v, expected unauthenticated", err)
			}
			return nil
		})
	}
}
