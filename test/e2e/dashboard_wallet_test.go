package e2e

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestDashboardShowsADiversionInASecondAsset(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{Shards: 2})
	ledger := cluster.NewClient(t)
	runCommand := func(arguments ...string) { cluster.RunCommand(t, arguments...).RequireSuccess(t) }
	createAccount := func(account client.NewAccount) uint64 {
		created, err := ledger.CreateAccount(t.Context(), account)
		harness.RequireNoError(t, err)
		return created.Account
	}
	runCommand("asset", "create", "PTS", "--scale=0")
	issuer, wallet := createAccount(client.NewAccount{Asset: "PTS", Neighbor: 1}), createAccount(client.NewAccount{Asset: "PTS", Neighbor: 2, Code: 7})
	runCommand("account", "set-limits", fmt.Sprint(issuer), "--overdraft-limit=1000")
	runCommand("account", "set-limits", fmt.Sprint(wallet), "--max-balance=100")
	payment := harness.RequireFinal(t, ledger, client.Transfer{From: issuer, To: wallet, Amount: 150, Code: 3, ExternalID: "<b>order-1</b>"})
	account, err := ledger.GetAccount(t.Context(), wallet)
	harness.RequireNoError(t, err)
	overflow := account.OverflowAccount

	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)
	findPayment(page, payment)
	page.WaitForText("#result", `^Diverted: this transfer is final, but PTS 50 of it exceeded a limit of the payee: PTS 50 waits in the overflow account\.`+
		`.*Code\s+3\s+External ID\s+<b>order-1</b>.*Consumed: PTS 150`)
	page.SubmitForm("#account-form", fmt.Sprint(wallet))
	page.WaitForText("#result .figures dd", `^PTS\|PTS 100\|PTS 0\|PTS 100\|PTS 100\|7\|open$`)
	page.WaitForText("#result tbody tr", fmt.Sprintf(`^[^|]*overflow\s+PTS -50\s+%d\s+PTS 100\s+excess of %s\|[^|]*PTS \+150\s+%d\s+PTS 150\s`, overflow, payment.ID, issuer))
	page.SubmitForm("#account-form", fmt.Sprint(overflow))
	page.WaitForText("#result tbody tr", fmt.Sprintf(`^PTS 50\s+%d\s+never\s+%s\|[^|]*overflow\s+PTS \+50\s`, wallet, payment.ID))
	page.WaitForText("#result .figures dd", `^PTS\|PTS 50\|the shard's overflow account$`)

	runCommand("account", "set-limits", fmt.Sprint(wallet), "--max-balance=none")
	for _, transfer := range []client.Transfer{
		client.NewOverflowRelease(overflow, payment.Key(), wallet, 20),
		client.NewOverflowReturn(overflow, payment.Key(), wallet, 20),
		{Kind: client.KindRefund, From: wallet, To: issuer, Amount: 20, PaymentID: payment.ID},
	} {
		label := "Excess of"
		if transfer.Kind == client.KindRefund {
			label = "Refund of"
		}
		final := harness.RequireFinal(t, ledger, transfer)
		findPayment(page, final)
		page.WaitForText("#result", fmt.Sprintf(`^Paid: .*%s.*Amount\s+PTS 20\s.*%s\s+%s.*Consumed: PTS 20 to %d`, final.ID, label, payment.ID, transfer.To))
		page.EvaluateScript(`document.querySelector("#result a[href^='#payment']").click()`)
		page.WaitForText("#result", `^Diverted: this transfer is final.*Amount\s+PTS 150\s`)
	}
	page.WaitForText("#result .banner", `: PTS 10 waits in the overflow account, PTS 20 was released to the payee, PTS 20 was returned to the payer\.$`)

	// Without a counterparty, a release does not name the payer of its payment.
	release := client.Transfer{Kind: client.KindReleaseOverflow, From: overflow, To: wallet, Amount: 10, PaymentID: payment.ID}
	findPayment(page, harness.RequireFinal(t, ledger, release))
	page.WaitForText("#result", `^Paid: this release overflow is final.*Excess of\s+`+payment.ID.String())
	if links := page.GetText("#result a[href^='#payment']"); links != "" {
		t.Errorf("the release links to the payments %q, expected none", links)
	}

	otherIssuer := createAccount(client.NewAccount{Asset: "PTS", Neighbor: 1})
	runCommand("account", "set-limits", fmt.Sprint(otherIssuer), "--overdraft-limit=1000")
	runCommand("account", "set-limits", fmt.Sprint(wallet), "--max-balance=100")
	findPayment(page, harness.RequireFinal(t, ledger, client.Transfer{ID: payment.ID, From: otherIssuer, To: wallet, Amount: 700}))
	page.WaitForText("#result .banner", `^This transfer is final\. Another payer has used the same ID`)
}
