package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestDashboardShowsChangedHoldsSweepsAndEscrows(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{Shards: 2})
	ledger := cluster.NewClient(t)
	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)

	hold := harness.RequireFinal(t, ledger, client.NewHold(1, 2, 100, time.Time{}))
	findPayment(page, hold)
	page.WaitForText("#result", `^Hold of 100 for account 2: open, with 100 reserved now. No money moved`)
	harness.RequireFinal(t, ledger, client.NewHoldAdjustment(hold.Key(), 300))
	first, second := client.NewPartialCapture(hold.Key(), 120), client.NewPartialCapture(hold.Key(), 30)
	first.KeepOpen, second.KeepOpen = true, true
	harness.RequireFinal(t, ledger, first)
	page.WaitForText("#result", `^Hold of 100 for account 2: open, with 180 reserved now. 120 captured`)
	harness.RequireFinal(t, ledger, second)
	harness.RequireFinal(t, ledger, client.NewVoid(hold.Key()))
	page.WaitForText("#result", fmt.Sprintf(`^Hold of 100 for account 2: voided. 150 captured.*Captures\s+%s, %s`, first.ID, second.ID))

	sweep := client.Transfer{From: 3, To: 4, Amount: 2_000_000, UpTo: true}
	findPayment(page, harness.RequireFinal(t, ledger, sweep))
	page.WaitForText("#result", `^Paid: this transfer is final.*Amount\s+1,000,000\s+At most\s+2,000,000`)
	findPayment(page, harness.RequireFinal(t, ledger, sweep))
	page.WaitForText("#result", `Nothing was available, so no money moved.*Amount\s+0\s`)

	remote := client.Transfer{ID: client.NewID(), From: 6, To: 7, Amount: 40}
	cluster.OpenEscrows(t, ledger, client.Transfer{ID: client.NewID(), From: 5, To: 7, Amount: 1, Linked: true}, remote)
	findPayment(page, client.Receipt{ID: remote.ID, From: remote.From})
	page.WaitForText("#result", `^In escrow: `)
	_, err := ledger.CancelTransfers(t.Context(), client.Key{From: remote.From, ID: remote.ID})
	harness.RequireNoError(t, err)
	page.WaitForText("#result", `^Rejected: cancelled`)
	page.SubmitForm("#account-form", "6")
	page.WaitForText("#result tbody tr", fmt.Sprintf(`^[^|]*return escrow\s+\+40\s.*return of %s\|[^|]*escrow\s+-40\s`, remote.ID))
}
