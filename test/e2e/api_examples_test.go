package e2e

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

// TestAPIExamples runs the curl examples of docs/api.md in order.
func TestAPIExamples(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	c := harness.Start(t, harness.Options{Shards: 4})
	page, err := os.ReadFile("../../docs/api.md")
	harness.RequireNoError(t, err)
	var reasons []string
	for _, example := range regexp.MustCompile(`(?m)^call (\w+) '(.*)'$`).FindAllStringSubmatch(string(page), -1) {
		method, body := example[1], example[2]
		code, answer := harness.PostJSON(t, c.ClientConfig.Endpoints[0], c.ClientConfig.Token, method, body)
		if code != http.StatusOK {
			t.Errorf("%s %s returned %d %s, expected 200", method, body, code, answer)
		}
		for _, reason := range regexp.MustCompile(`"reason": ?"(\w+)"`).FindAllStringSubmatch(answer, -1) {
			reasons = append(reasons, reason[1])
		}
	}
	if actual, expected := strings.Join(reasons, " "), "hold_not_open cancelled"; actual != expected {
		t.Errorf("the examples' reasons are %q, expected %q", actual, expected)
	}
	payer, err := c.NewClient(t).GetAccount(t.Context(), 1)
	harness.RequireNoError(t, err)
	if expected := c.Genesis.GetUniformBalance() - 250 - 1000 - 420 - 1000 + 100 - 515 + 20000; payer.Balance != expected || payer.Held != 0 {
		t.Errorf("account 1 is %+v, expected balance %d and nothing held", payer, expected)
	}
}
