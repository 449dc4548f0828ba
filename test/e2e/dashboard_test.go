package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/browser"
	"github.com/pollard-pay/pollard/test/harness"
)

// startInterceptingProxy serves endpoint, except for the requests that intercept reports as handled.
func startInterceptingProxy(t *testing.T, endpoint string, intercept func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(endpoint)
	harness.RequireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func pauseProcesses(t *testing.T, processes []*harness.Process) (resume func()) {
	for _, process := range processes {
		process.Pause(t)
	}
	return func() {
		for _, process := range processes {
			process.Resume(t)
		}
	}
}

func findPayment(page *browser.Page, receipt client.Receipt) {
	page.SubmitForm("#payment-form", receipt.ID.String(), fmt.Sprint(receipt.From))
}

func TestDashboardFollowsATransferAndGroupsProblems(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{})
	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)
	page.WaitForText("#health.ok", "^Healthy")
	page.WaitForText("#supply", "^8,000,000,000$")
	page.WaitForText("#shards li", `^(#\d: 0\s+node-\d\|?){8}$`)
	page.WaitForText("#processes .ok", `orderer-\d\s+leader`)

	resumeProvers := pauseProcesses(t, cluster.ListProcesses(wire.RoleProver))
	split := client.NewSplit(1, client.Credit{To: 9, Amount: 1500}, client.Credit{To: 2, Amount: 40})
	split.ID = client.NewID()
	transfers := []client.Transfer{split, {From: 3, To: 11, Amount: 1}, {From: 4, To: 12, Amount: 1}}
	cluster.NewClient(t).Submit(t.Context(), transfers, client.SubmitOptions{})
	page.SubmitForm("#payment-form", split.ID.String(), "1")
	page.WaitForText("#result", `^Accepted, but not final yet.*Executed\s+shard 1, block 1, epoch \d+\s+Not ordered yet`)
	page.WaitForText("#shards .error", `#1: 1`)
	page.WaitForText("#health.error", `^Payments are stuck on 3 of 8 shards: prover-1, prover-2 are unreachable, and 1 more below\.$`)
	page.WaitForText("#problems li", `^shards 1, 3, 4: a block waits for [^|]*no prover is reachable$`)

	resumeProvers()
	page.WaitForText("#result .ok", `Consumed: 40 to 2`)
	// The three shards' blocks are ordered in any sequence, so the heights come from the API.
	_, answer := harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token, "TraceTransfer", fmt.Sprintf(`{"id": %q, "from": 1}`, split.ID))
	var trace pollardv1.TraceTransferResponse
	harness.RequireNoError(t, protojson.Unmarshal([]byte(answer), &trace))
	page.WaitForText("#result .ok", fmt.Sprintf(
		`^Paid: this split is final.*\|Proven.*\|Ordered\s+height %d,.*\|Consumed: 1,500 to 9, shard 1\s+height %[1]d,.*\|Consumed: 40 to 2, shard 2\s+height %d,`,
		trace.GetReceipt().GetHeight(), trace.GetPayments()[1].GetConsumedIn().GetHeight()))
	page.WaitForText("#result dl", `Amount\s+1,540`)
	page.WaitForText("#health.ok", "^Healthy")
}

func TestDashboardMarksTheFiguresOfASilentNode(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{Shards: 2})
	ledger, node := cluster.NewClient(t), cluster.GetProcess("node-1")
	first := harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 111})
	second := harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 2, Amount: 222})
	requireStaleFigures := func() {
		page.WaitForText("#health.error", `^No answer since \d\d:\d\d:\d\d UTC`)
		page.WaitForText("#endpoints a", `^node-2\|node-3$`)
		if filter := page.EvaluateScript(`getComputedStyle(document.querySelector("#shards").closest(".live")).filter`); filter != "grayscale(1)" {
			t.Errorf("the shards have the filter %q, expected grayscale(1)", filter)
		}
	}
	page.SignIn(node.Endpoint, cluster.ClientConfig.Token)
	findPayment(page, first)
	page.WaitForText("#result", `^Paid.*Amount\s+111`)

	node.Pause(t)
	findPayment(page, second)
	if text := page.GetText("#result"); !regexp.MustCompile(`^(Looking it up|No result yet)[^\n]*$`).MatchString(text) {
		t.Errorf("the result is %q while the node is paused, expected no outcome", text)
	}
	requireStaleFigures()
	node.Resume(t)
	page.WaitForText("#result", `^Paid.*Amount\s+222`)
	page.WaitForText("#content:not(.is-stale) #health", "^Healthy")

	node.Kill(t)
	requireStaleFigures()
	page.RunActions(chromedp.SendKeys("#endpoints a", "\r"))
	page.SubmitForm("#login", cluster.ClientConfig.Token)
	page.WaitForText("#chain", "as seen by node-2")
	page.WaitForText("#health.warning", "^Degraded: node-1 is unreachable")
	page.WaitForText("#result", `^Paid.*Amount\s+222`)
	// The killed node led a shard, and its blocks still count.
	requireRecentTotals(t, page, ledger, first, "Payments: 2. Rejections: 0.")
}

// requireRecentTotals waits for the chart's totals, unless the machine is so slow that the block of oldest may leave the chart first.
func requireRecentTotals(t *testing.T, page *browser.Page, ledger *client.Client, oldest client.Receipt, expected string) {
	t.Helper()
	blocks, err := ledger.ListBlocks(t.Context(), oldest.Height, 1)
	harness.RequireNoError(t, err)
	deadline := blocks.GetBlocks()[0].GetOrderedAt().AsTime().Add(wire.ActivitySeconds * time.Second)
	if time.Until(deadline) < wire.ActivitySeconds*time.Second/2 {
		t.Log("the totals are not checked, since the oldest block is about to leave the chart")
		return
	}
	page.WaitForText("#throughput-summary", "^"+regexp.QuoteMeta(expected))
}

func TestDashboardExplainsHoldsAndUnknownPayments(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	page, cluster := browser.Start(t), harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	payer, payee := accounts[0], accounts[1]
	page.SignIn(cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token)
	requireNoPayment := func(pattern string) {
		t.Helper()
		page.WaitForText("#result", pattern)
		if text := page.GetText("#result .ok"); text != "" {
			t.Errorf("the result has the green elements %q, expected none", text)
		}
	}

	hold := harness.RequireFinal(t, ledger, client.NewHold(payer, payee, 1500, time.Time{}))
	findPayment(page, hold)
	requireNoPayment(fmt.Sprintf(`^Hold of 1,500 for account %d: open.*Ordered`, payee))
	void := harness.RequireFinal(t, ledger, client.NewVoid(hold.Key()))
	requireNoPayment(fmt.Sprintf(`^Hold of 1,500 for account %d: voided. No money moved.*Kind\s+hold`, payee))
	findPayment(page, void)
	requireNoPayment(`^This void operation is final. No money moved.*Hold\s+` + hold.ID.String() + `.*Ordered`)

	hold = harness.RequireFinal(t, ledger, client.NewHold(payer, payee, 90, time.Time{}))
	findPayment(page, harness.RequireFinal(t, ledger, client.NewFullCapture(hold.Key())))
	page.WaitForText("#result", fmt.Sprintf(`^Paid: this capture is final.*Amount\s+90\s.*Payee\s+%d\s`, payee))

	// On a slow machine a hold can expire before it runs.
	for lifetime := time.Second; ; lifetime *= 2 {
		receipt, err := ledger.Transfer(t.Context(), client.NewHold(payer, payee, 70, time.Now().Add(lifetime)))
		hold = receipt
		if receipt.Status != client.StatusRejected {
			harness.RequireNoError(t, err)
			break
		}
	}
	findPayment(page, hold)
	requireNoPayment(fmt.Sprintf(`^Hold of 70 for account %d: expired. No money moved.*Ordered`, payee))

	rejected, _ := ledger.Transfer(t.Context(), client.Transfer{From: payer, To: payee, Amount: 2 * harness.InitialBalance})
	page.SubmitForm("#payment-form", " “"+strings.ToUpper(rejected.ID.String())+"” ", fmt.Sprint(payer))
	requireNoPayment(`^Rejected: insufficient funds. No money moved.*Ordered`)

	unknownID := client.NewID().String()
	for _, lookup := range [][3]string{
		{unknownID, "1", `^Account 1 has no payment with this ID. Check the ID.*resend it with the same ID`},
		{unknownID[:30], "1", `is not a payment ID. Copy the whole ID`},
		{"<b>id</b>", "1", `^“<b>id</b>” is not a payment ID`},
		{unknownID, "-1", `^“-1” is not an account number`},
		{unknownID, "99999999999999999999", `^“9+” is not an account number`},
	} {
		page.SubmitForm("#payment-form", lookup[0], lookup[1])
		requireNoPayment(lookup[2])
	}
}

// A cluster drops a transfer only within milliseconds of its acceptance, so a proxy gives the two receipts.
func TestDashboardExplainsADroppedPayment(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	cluster := harness.GetShared(t)
	endpoint := startInterceptingProxy(t, cluster.ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "GetTransfers" {
			return false
		}
		status := "STATUS_ACCEPTED"
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), `"epoch":"7"`) {
			status = "STATUS_DROPPED"
		}
		fmt.Fprintf(writer, `{"receipts": [{"from": "1", "status": %q, "reason": "", "epoch": "7"}]}`, status)
		return true
	})
	page := browser.Start(t)
	page.SignIn(endpoint+"/#from=1&payment="+client.NewID().String(), cluster.ClientConfig.Token)
	page.WaitForText("#result", `^Dropped in a failover.*resend it with the same ID`)
}

func TestDashboardShowsAnAccountOnAPhone(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	page, cluster := browser.Start(t), harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	account, other := accounts[0], accounts[1]
	harness.RequireFinal(t, ledger, client.Transfer{From: account, To: other, Amount: 250, Reference: "<i>" + strings.Repeat("x", 120)})
	harness.RequireFinal(t, ledger, client.Transfer{From: other, To: account, Amount: 30})
	hold := harness.RequireFinal(t, ledger, client.NewHold(account, other, 500, time.Time{}))

	page.RunActions(chromedp.EmulateViewport(360, 740))
	page.SignIn(fmt.Sprint(cluster.ClientConfig.Endpoints[1], "/#account=", account), cluster.ClientConfig.Token)
	page.WaitForText("#result .figures dd", `^999,780\|500\|999,280\|open$`)
	page.WaitForText("#result tbody tr", fmt.Sprintf(`^500\s+%d\s+never\s+%s\|[^|]*\+30\s+%[1]d\s+999,780[^|]*\|[^|]*-250\s+%[1]d\s+999,750\s+<i>x+[^|]*$`, other, hold.ID))
	if width := page.EvaluateScript("document.documentElement.scrollWidth <= innerWidth"); width != "true" {
		t.Error("the page is wider than the viewport of 360 pixels")
	}
	// The result has the focus, and its second link is the hold's.
	page.RunActions(chromedp.KeyEvent("\t\t\r"))
	page.WaitForText("#result", "^Hold of 500")
	page.EvaluateScript("history.back()")
	page.WaitForText("#result h3", fmt.Sprint("^Account ", account))

	reference := fmt.Sprint("customer & ", account)
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: reference, Unique: true})
	harness.RequireNoError(t, err)
	page.SubmitForm("#account-form", reference)
	page.WaitForText("#result", fmt.Sprint("^Account ", created.Account, ` .*None\..*None\.$`))
	for reference, format := range map[string]string{
		fmt.Sprint("0712345", account): "^Account %d ", fmt.Sprint("00", account): "^“00[0-9]+” is also the unique reference of another account: %d",
	} {
		created, err := ledger.CreateAccount(t.Context(), client.NewAccount{Reference: reference, Unique: true})
		harness.RequireNoError(t, err)
		page.SubmitForm("#account-form", reference)
		page.WaitForText("#result", fmt.Sprintf(format, created.Account))
	}
	for _, unknown := range []string{"99999999", "nobody"} {
		page.SubmitForm("#account-form", unknown)
		page.WaitForText("#result", "^No account has the number or unique reference “"+unknown)
	}
}

func TestStatusAnswersATokenWhoseLookupsAreAtItsRateLimit(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts, endpoint := cluster.AllocateAccounts(2), cluster.ClientConfig.Endpoints[0]
	harness.RequireFinal(t, cluster.NewClient(t), client.NewSplit(accounts[0], slices.Repeat([]client.Credit{{To: accounts[1], Amount: 1}}, 64)...))
	token := strings.TrimSpace(cluster.RunCommand(t, "token", "create", fmt.Sprint("support-", accounts[0]), "--scopes=read", "--rate-limit=1").RequireSuccess(t))
	// The statement's entries use the token's reads of a minute.
	for _, call := range [][2]string{{"ListEntries", fmt.Sprintf(`{"account": %d}`, accounts[0])}, {"GetStatus", "{}"}} {
		if code, body := harness.PostJSON(t, endpoint, token, call[0], call[1]); code != http.StatusOK {
			t.Fatalf("%s has HTTP status %d and body %s, expected 200", call[0], code, body)
		}
	}
}

func TestDashboardReturnsToTheFormAfterAWrongToken(t *testing.T) {
	t.Parallel()
	page, cluster := browser.Start(t), harness.Start(t, harness.Options{Shards: 2})
	token := cluster.ClientConfig.Token
	requireForm := func(message string) {
		t.Helper()
		page.WaitForText("#login-message", message)
		page.RunActions(chromedp.Reload())
		page.WaitForText("#login button, #content, #sign-out", "^Sign in$")
	}
	page.RunActions(chromedp.Navigate(cluster.ClientConfig.Endpoints[0]))
	page.SubmitForm("#login", "“"+token+"”")
	requireForm("has a quote")
	page.SubmitForm("#login", token+"x")
	requireForm("^The token was refused")

	page.SubmitForm("#login", strings.TrimSpace(cluster.RunCommand(t, "token", "create", "support", "--scopes=read").RequireSuccess(t)))
	page.WaitForText("#health", "^Healthy")
	cluster.RunCommand(t, "token", "revoke", "support").RequireSuccess(t)
	requireForm("^The token was refused")

	pauseProcesses(t, cluster.ListProcesses(wire.RoleOrderer))
	page.SubmitForm("#login", token+"x")
	requireForm("^The token (could not be checked|was refused)")
	page.SubmitForm("#login", token)
	page.WaitForText("#health.error", "cannot reach an ordering majority")
	page.RunActions(chromedp.SendKeys("#sign-out", "\r"))
	requireForm("^$")
}

func TestDashboardChartsPaymentsAndRejectionsFromTheNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	var isOffline atomic.Bool
	endpoint := startInterceptingProxy(t, cluster.ClientConfig.Endpoints[0], func(_ http.ResponseWriter, request *http.Request) bool {
		if isOffline.Load() {
			panic(http.ErrAbortHandler)
		}
		// So the page's cost does not grow with the chain's height.
		if request.Method == http.MethodPost && path.Base(request.URL.Path) != "GetStatus" {
			t.Errorf("the page called %s, expected only GetStatus", request.URL.Path)
		}
		return false
	})
	page, ledger := browser.Start(t), cluster.NewClient(t)
	token := strings.TrimSpace(cluster.RunCommand(t, "token", "create", "slow", "--scopes=read", "--rate-limit=1").RequireSuccess(t))
	page.SignIn(endpoint, token)
	if rate := page.GetText("#payment-rate"); rate != "0" {
		t.Errorf("the first answer shows the rate %q, expected 0", rate)
	}

	rejected, _ := ledger.Transfer(t.Context(), client.Transfer{From: 1, To: 2, Amount: 2 * harness.InitialBalance})
	requireRecentTotals(t, page, ledger, rejected, "Payments: 0. Rejections: 1.")
	harness.RequireFinal(t, ledger, client.NewHold(1, 2, 5, time.Time{}))
	harness.RequireFinal(t, ledger, client.NewSplit(1, client.Credit{To: 2, Amount: 1}, client.Credit{To: 3, Amount: 1}, client.Credit{To: 9, Amount: 1}))
	requireRecentTotals(t, page, ledger, rejected, "Payments: 1. Rejections: 1.")

	load := harness.StartLoad(t, ledger, []uint64{11, 12, 13, 14})
	page.WaitForText("#payment-rate, #final-latency", `^(0\.[1-9]|[1-9][\d,.]*)\|[1-9][\d,]{2,} ms$`)
	isOffline.Store(true)
	page.WaitForText("#health", "^No answer since")
	load.WaitForProgress(t)
	pauseProcesses(t, cluster.ListProcesses(wire.RoleProver))
	// The figures cover 5 whole seconds.
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if age := time.Since(status.GetOrderedAt().AsTime()); err == nil && age < 7*time.Second {
			err = fmt.Errorf("the newest block is %s old, expected 7s", age)
		}
		return err
	})
	isOffline.Store(false)
	page.WaitForText("#health", "^Payments are stuck")
	if figures := page.GetText("#payment-rate, #rejection-rate, #final-latency"); figures != "0|0|–" {
		t.Errorf("the first figures after the return are %q, expected no traffic", figures)
	}
}

// openPageWithStatus signs in to a page whose every GetStatus has the given JSON elements in activity and shards.
func openPageWithStatus(t *testing.T, activity, shards string) *browser.Page {
	harness.ForbidFaults(t)
	endpoint := startInterceptingProxy(t, harness.GetShared(t).ClientConfig.Endpoints[0], func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPost {
			fmt.Fprintf(writer, `{"chainId": "", "height": "1", "accountCount": "1", "supply": "1", "inTransit": "0", "proofTimeMicros": "250000", "problems": [],
				"activity": [%s], "orderers": [], "nodes": [], "provers": [], "shards": [%s]}`, activity, shards)
		}
		return request.Method == http.MethodPost
	})
	page := browser.Start(t)
	page.SignIn(endpoint, "token")
	return page
}

// With a real load, the figures would depend on the machine's speed.
func TestDashboardComputesRatesAndTotalsFromTheActivity(t *testing.T) {
	t.Parallel()
	var seconds []string
	for index, paymentCount := range []int{1000, 10, 20, 30, 40, 50} {
		seconds = append(seconds, fmt.Sprintf(`{"time": "2026-01-01T00:00:0%dZ", "paymentCount": %d, "rejectionCount": %[1]d, "meanLatencyMicros": "%[1]d00000", "maxLatencyMicros": "900000"}`,
			index, paymentCount))
	}
	page := openPageWithStatus(t, strings.Join(seconds, ","), `{"shard": 0, "unorderedBlocks": 0}`)
	// The rates and the latency cover the last 5 seconds, and the latency is weighted by the outcomes.
	page.WaitForText("#payment-rate, #rejection-rate, #final-latency", `^30\|3\|367 ms$`)
	page.WaitForText("#throughput-summary", `^Payments: 1,150\. Rejections: 15\. Last 6 s\.$`)
}

func TestDashboardDoesNotCallABacklogHealthy(t *testing.T) {
	t.Parallel()
	page := openPageWithStatus(t, "", `{"shard": 0, "unorderedBlocks": 6}, {"shard": 1, "unorderedBlocks": 7}`)
	page.WaitForText("#health.warning", "^Slow: blocks are queuing on 1 of 2 shards")
	page.WaitForText("#shards .warning", "^#1: 7[^|]*$")
}
