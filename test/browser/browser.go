// Package browser drives the live page in Chromium.
package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/pollard-pay/pollard/test/harness"
)

// chromiumProcessCount is the cost of a browser in processes of a cluster.
const chromiumProcessCount = 3

// Page is one tab. Its methods fail the test at any error.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// Start runs Chromium with the further flags until the test ends, and skips the test if it is not installed.
func Start(t *testing.T, flags ...chromedp.ExecAllocatorOption) *Page {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	harness.WaitForCapacity(t, harness.DefaultProcessCount+chromiumProcessCount)
	harness.AddProcesses(t, chromiumProcessCount)
	flags = append(flags, chromedp.ExecPath(path), chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WSURLReadTimeout(harness.Timeout))
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(chromedp.DefaultExecAllocatorOptions[:], flags...)...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	// The first action starts the browser, which lives as long as that action's context.
	harness.RequireNoError(t, chromedp.Do(ctx, chromedp.Navigate("about:blank")))
	return &Page{t, ctx}
}

// RunActions runs actions in order.
func (p *Page) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, harness.Timeout)
	defer cancel()
	harness.RequireNoError(p.t, chromedp.Do(ctx, actions...))
}

// EvaluateScript returns the value of a JavaScript expression as text.
func (p *Page) EvaluateScript(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	harness.RequireNoError(p.t, err)
	return text
}

// SubmitForm uses only the keyboard: it types values into consecutive fields, from the form's first, and presses Enter.
func (p *Page) SubmitForm(form string, values ...string) {
	p.t.Helper()
	p.WaitForText(form+" button", ".")
	p.EvaluateScript(fmt.Sprintf("document.querySelector(%q).select()", form+" input"))
	for index, value := range values {
		if index > 0 {
			p.RunActions(chromedp.KeyEvent("\t"))
		}
		p.RunActions(chromedp.KeyEvent(value))
	}
	p.RunActions(chromedp.KeyEvent("\r"))
}

// SignIn opens url and returns once the page has accepted token.
func (p *Page) SignIn(url, token string) {
	p.t.Helper()
	p.RunActions(chromedp.Navigate(url))
	p.SubmitForm("#login", token)
	p.WaitForText("#health", ".")
}

func buildTextScript(selector string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText).join("|")`, selector)
}

// GetText returns the visible text of the selected elements, joined with "|".
func (p *Page) GetText(selector string) string {
	p.t.Helper()
	return p.EvaluateScript(buildTextScript(selector))
}

// WaitForText waits until the result of GetText matches pattern, also across a navigation.
func (p *Page) WaitForText(selector, pattern string) {
	p.t.Helper()
	harness.WaitUntil(p.t, func() error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](buildTextScript(selector)))
		if err == nil && !regexp.MustCompile("(?s)"+pattern).MatchString(text) {
			err = fmt.Errorf("%s shows %q, expected %q", selector, text, pattern)
		}
		return err
	})
}
