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
