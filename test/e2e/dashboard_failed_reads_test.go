package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

// The proxy gives the answers of a node that reaches no prover, and neither the references' shard nor the payee's.
func TestDashboardDoesNotShowAFailedReadAsAFact(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	page, cluster := browser.Start(t), harness.GetShared(t)
	var isHealed atomic.Bool
	endpoint := startInterceptingProxy(t, cluster.ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		switch method := path.Base(request.URL.Path); {
		case isHealed.Load():
			return false
		case method == "FindAccounts" || method == "TraceTransfer":
			http.Error(writer, `{"code": "unavailable", "message": "shard 0 does not answer"}`, http.StatusServiceUnavailable)
		case method == "GetTransfers":
			rewriteResponse(writer, request, cluster.ClientConfig.Endpoints[0], `,\s*"refundedAmount":\s*"\d+"`, "")
		case method == "GetStatus":
			rewriteResponse(writer, request, cluster.ClientConfig.Endpoints[0], `}\s*$`, `, "provers": [], "problems": ["prover-1 is unreachable"]}`)
		default:
			return false
		}
		return true
	})
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	payer, payee := accounts[0], accounts[1]
	capture := harness.RequireFinal(t, ledger, client.NewFullCapture(harness.RequireFinal(t, ledger, client.NewHold(payer, payee, 250, time.Time{})).Key()))
	harness.RequireFinal(t, ledger, client.NewRefund(capture.Key(), payee, 250))
	reference := fmt.Sprint("4915112345", payer)
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: reference, Unique: true})
	harness.RequireNoError(t, err)

	page.SignIn(endpoint, cluster.ClientConfig.Token)
	page.WaitForText("#health.error", "^No payment can become final without a prover")
	page.SubmitForm("#account-form", fmt.Sprint(payer))
	page.WaitForText("#result", fmt.Sprintf(`^“%d” may also be the unique reference of another account.*Account %[1]d `, payer))
	page.SubmitForm("#account-form", reference)
	page.WaitForText("#result", "^No result yet")
	isHealed.Store(true)
	page.WaitForText("#result", fmt.Sprintf("^Account %d ", created.Account))

	isHealed.Store(false)
	findPayment(page, capture)
	page.WaitForText("#result dl", `Amount\s+cannot be read now.*Payee\s+cannot be read now.*Refunded\s+cannot be read now`)
	isHealed.Store(true)
	page.WaitForText("#result dl", fmt.Sprintf(`Amount\s+250.*Payee\s+%d.*Refunded\s+250`, payee))
}

func TestDashboardShowsWhatAPaymentBecame(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.GetShared(t)
	var failingMethod atomic.Value
	endpoint := startInterceptingProxy(t, cluster.ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		isFailing := path.Base(request.URL.Path) == failingMethod.Load()
		if isFailing {
			http.Error(writer, `{"code": "unavailable", "message": "no ordering majority"}`, http.StatusServiceUnavailable)
		}
		return isFailing
	})
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(3)
	split := harness.RequireFinal(t, ledger, client.NewSplit(accounts[0], client.Credit{To: accounts[1], Amount: 70}, client.Credit{To: accounts[2], Amount: 5}))
	hold := harness.RequireFinal(t, ledger, client.NewHold(accounts[0], accounts[1], 1000, time.Time{}))
	capture := harness.RequireFinal(t, ledger, client.NewPartialCapture(hold.Key(), 10))
	page.SignIn(endpoint, cluster.ClientConfig.Token)

	failingMethod.Store("TraceTransfer")
	findPayment(page, split)
	page.WaitForText("#result", fmt.Sprintf(`^Paid.*Payees\s+70 to %d, 5 to %d.*Its further path\s+cannot be read now`, accounts[1], accounts[2]))
	failingMethod.Store("")
	page.WaitForText("#result", `Consumed: 70.*Consumed: 5`)
	harness.RequireFinal(t, ledger, client.NewRefund(split.Key(), accounts[1], 30))
	page.WaitForText("#result", `^Paid.*Refunded\s+30`)
	failingMethod.Store("GetTransfers")
	page.WaitForText("#result", `^Paid.*Refunded\s+cannot be read now`)

	failingMethod.Store("ListEntries")
	findPayment(page, hold)
	page.WaitForText("#result", `^Hold of 1,000 for account \d+: ended by a capture. What was captured cannot be read now`)
	failingMethod.Store("")
	page.WaitForText("#result", `^Hold of 1,000 for account \d+: ended by a capture. 10 captured.*Capture\s+`+capture.ID.String())
}

func TestDashboardDoesNotShowAnUnknownCountAsZero(t *testing.T) {
	t.Parallel()
	var shards atomic.Value
	shards.Store(`{"shard": 0, "leader": "node-1", "unorderedBlocks": 0, "replicas": [{"node": "node-1", "state": "unreachable"}]}`)
	endpoint := startInterceptingProxy(t, harness.GetShared(t).ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			fmt.Fprintf(writer, `{"chainId": "", "height": "1", "accountCount": "1", "supply": "1", "inTransit": "0", "problems": [], "activity": [], "orderers": [],
				"nodes": [{"name": "node-2", "reachable": true, "leaderCount": 0, "replicaCount": 8}],
				"provers": [{"name": "prover-1", "reachable": true, "workerCount": 0}], "shards": [%s]}`, shards.Load())
		}
		return request.Method == http.MethodPost
	})
	page := browser.Start(t)
	page.SignIn(endpoint, "token")
	page.WaitForText("#shards li", `^#0: –`)
	shards.Store("")
	page.WaitForText("#processes", `leads – of 8.*– workers`)
}

// rewriteResponse forwards request to endpoint, and replaces the matches of pattern in the response.
func rewriteResponse(writer http.ResponseWriter, request *http.Request, endpoint, pattern, replacement string) {
	forwarded, err := http.NewRequestWithContext(request.Context(), request.Method, endpoint+request.URL.Path, request.Body)
	if err != nil {
		panic(err)
	}
	forwarded.Header = http.Header{"Authorization": request.Header["Authorization"], "Content-Type": request.Header["Content-Type"]}
	response, err := http.DefaultClient.Do(forwarded)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The page repeats a call whose response is incomplete.
	writer.WriteHeader(response.StatusCode)
	fmt.Fprint(writer, regexp.MustCompile(pattern).ReplaceAllString(string(body), replacement))
}

func TestDashboardLooksUpInputAsItWasGiven(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	page, cluster := browser.Start(t), harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)
	name := fmt.Sprint("bob-", accounts[0])
	for _, lookup := range []struct{ reference, input string }{{name, " " + name}, {name + " ", name + " "}} {
		created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: lookup.reference, Unique: true})
		harness.RequireNoError(t, err)
		page.SubmitForm("#account-form", lookup.input)
		page.WaitForText("#result", fmt.Sprintf("^Account %d ", created.Account))
	}
	payment := harness.RequireFinal(t, ledger, client.Transfer{From: accounts[0], To: accounts[1], Amount: 1})
	page.SubmitForm("#payment-form", "urn:uuid:"+payment.ID.String(), fmt.Sprint(payment.From))
	page.WaitForText("#result", "^Paid")
	page.SubmitForm("#payment-form", payment.ID.String(), "99999999")
	page.WaitForText("#result", "^No account has the number 99999999")
}
