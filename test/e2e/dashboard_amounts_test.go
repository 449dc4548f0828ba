package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestDashboardShowsEachAmountInItsAsset(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{Accounts: 10, Shards: 2, Arguments: []string{"--asset=USD", "--scale=2"}})
	ledger := cluster.NewClient(t)
	runCommand := func(arguments string) { cluster.RunCommand(t, strings.Fields(arguments)...).RequireSuccess(t) }
	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)
	page.WaitForText("#supply", `^USD 100,000\.00$`)
	findPayment(page, harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 1205, Reference: strings.Repeat("r", 119)}))
	page.WaitForText("#result", `^Paid: .*Amount\s+USD 12\.05\s.*Consumed: USD 12\.05 to 2`)

	runCommand("profile set --code 0 --daily-debit-limit 70000")
	page.SubmitForm("#account-form", "1")
	page.WaitForText("#result .figures dd", `^USD\|USD 9,987\.95\|USD 0\.00\|USD 9,987\.95\|USD 700\.00 by its profile\|open$`)
	page.WaitForText("#result tbody tr", `USD -12\.05\s+2\s+USD 9,987\.95`)
	if style := page.EvaluateScript(`getComputedStyle(document.querySelector("td[data-heading=Amount]")).whiteSpace`); style != "nowrap" {
		t.Errorf("an amount has the white-space %q, expected nowrap", style)
	}

	hold := harness.RequireFinal(t, ledger, client.NewHold(3, 4, 1000, time.Time{}))
	harness.RequireFinal(t, ledger, client.NewHoldAdjustment(hold.Key(), 1300))
	harness.RequireFinal(t, ledger, client.NewFullCapture(hold.Key()))
	findPayment(page, hold)
	page.WaitForText("#result", `USD 13\.00 captured\. The hold had been raised\..*Amount when placed\s+USD 10\.00`)

	runCommand("account freeze 5")
	sweep := client.Transfer{ID: client.NewID(), From: 5, To: 6, Amount: 900, UpTo: true}
	_, err := ledger.CreateTransfers(t.Context(), []client.Transfer{sweep}, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	findPayment(page, client.Receipt{ID: sweep.ID, From: sweep.From})
	page.WaitForText("#result", `^Rejected: account frozen.*Kind\s+transfer\s+At most\s+USD 9\.00`)

	runCommand("asset create JPY --scale=0")
	var accounts []uint64
	for neighbor := range uint64(2) {
		created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Asset: "JPY", Neighbor: neighbor + 1})
		harness.RequireNoError(t, err)
		accounts = append(accounts, created.Account)
	}
	findPayment(page, harness.RequireFinal(t, ledger, client.Transfer{From: accounts[0], To: accounts[1], Amount: 1250, Force: true}))
	page.WaitForText("#result", `^Paid: .*Amount\s+JPY 1,250\s`)
	page.WaitForText("#transit", `^USD 0\.00 \(genesis asset only\)$`)

	runCommand("cluster seal")
	page.WaitForText("#health.error", `^Sealed: no payment can become final`)
}

func TestDashboardNamesTheCauseOfAPartitionAndOfAHungDisk(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.GetShared(t)
	var status atomic.Value
	setStatus := func(leader, shardProblem string, isDiskHung bool, problems string) {
		status.Store(fmt.Sprintf(`{"chainId": "", "height": "1", "accountCount": "1", "supply": "1", "inTransit": "0", "activity": [], "assets": [], "orderingLeader": %q,
			"shards": [{"shard": 0, "unorderedBlocks": 0, "problem": %q}], "orderers": [{"name": "orderer-2"}], "provers": [{"name": "prover-1", "reachable": true, "workerCount": 1}],
			"nodes": [{"name": "node-1", "reachable": true, "leaderCount": 1, "diskHung": %t}], "problems": [%s]}`, leader, shardProblem, isDiskHung, problems))
	}
	setStatus("orderer-1", "no leader", false, `"orderer-2 is unreachable", "shard 0: no leader"`)
	page.SignIn(startInterceptingProxy(t, cluster.ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		isStatus := strings.HasSuffix(request.URL.Path, "/GetStatus")
		if isStatus {
			_, _ = io.WriteString(writer, status.Load().(string)) // The page may have closed.
		}
		return isStatus
	}), cluster.ClientConfig.Token)
	page.WaitForText("#health.error", `^Payments are stuck on 1 of 1 shards: shard 0: no leader, and 1 more below\.$`)
	setStatus("", "", false, `"orderer-2 is unreachable"`)
	page.WaitForText("#health.error", `^No payment can become final through this node: orderer-2 is unreachable\.$`)
	setStatus("orderer-1", "", true, `"the disk of node-1 hangs"`)
	page.WaitForText("#health.warning", `^Degraded: the disk of node-1 hangs\.$`)
	page.WaitForText("#processes .error", `node-1\s+its disk hangs`)
}
