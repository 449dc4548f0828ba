package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

func startBrowser(t *testing.T) context.Context {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WSURLReadTimeout(2*time.Minute))...)
	t.Cleanup(cancelAllocator)
	browser, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	return browser
}

// waitForText waits until the visible text of the selected elements, joined with "|", matches pattern.
func waitForText(browser context.Context, t *testing.T, selector, pattern string) {
	t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText).join("|")`, selector)
	harness.WaitUntil(t, func() error {
		text, err := chromedp.Run(browser, chromedp.Evaluate[string](script))
		if err == nil && !regexp.MustCompile("(?s)"+pattern).MatchString(text) {
			err = fmt.Errorf("%s shows %q, expected %q", selector, text, pattern)
		}
		return err
	})
}

func TestDashboardFollowsATransfer(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	cluster := harness.Start(t, harness.Options{})
	submitForm := func(form string, values map[string]string) {
		for selector, value := range values {
			harness.RequireNoError(t, chromedp.Do(browser, chromedp.SetValue(selector, value)))
		}
		harness.RequireNoError(t, chromedp.Do(browser, chromedp.SendKeys(form+" button", "\r")))
	}

	harness.RequireNoError(t, chromedp.Do(browser, chromedp.Navigate(cluster.ClientConfig.Endpoints[0])))
	submitForm("#login", map[string]string{"#token": "wrong"})
	waitForText(browser, t, "#error", "token")
	waitForText(browser, t, "#content", "^$")
	submitForm("#login", map[string]string{"#token": cluster.ClientConfig.Token})
	waitForText(browser, t, "#supply", "^8,000,000,000$")
	waitForText(browser, t, "#shards li", `^(#\d: 0\s+node-\d\|?){8}$`)
	waitForText(browser, t, "#processes .ok", `orderer-\d\s+leader`)

	for _, prover := range cluster.ListProcesses(wire.RoleProver) {
		prover.Pause(t)
	}
	transfer := client.NewSplit(1, client.Credit{To: 9, Amount: 1500}, client.Credit{To: 2, Amount: 40})
	transfer.ID = client.NewID()
	cluster.NewClient(t).Submit(t.Context(), []client.Transfer{transfer}, client.SubmitOptions{})
	submitForm("#search", map[string]string{"#search-id": transfer.ID.String(), "#search-from": "1"})
	waitForText(browser, t, "#trace .ok", `^Accepted\s+shard 1, block 1, epoch \d+$`)
	waitForText(browser, t, "#shards .error", `#1: 1`)
	waitForText(browser, t, "#problems", "no prover is reachable")

	for _, prover := range cluster.ListProcesses(wire.RoleProver) {
		prover.Resume(t)
	}
	waitForText(browser, t, "#trace .ok",
		`^Accepted.*\|Proven.*\|Ordered\s+height 1,.*\|Consumed: 1,500 to 9, shard 1\s+height 1,.*\|Consumed: 40 to 2, shard 2\s+height 2,`)

	submitForm("#search", map[string]string{"#search-id": "<b>id</b>"})
	waitForText(browser, t, "#trace .error", "<b>id</b>")

	load := harness.StartLoad(t, cluster.NewClient(t), []uint64{11, 12, 13, 14})
	waitForText(browser, t, "#rate", "^[1-9]")
	load.Finish(t)
}
