package harness

import (
	"io"
	"maps"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ServicePath is the URL path that precedes a method's name.
const ServicePath = "/pollard.v1.LedgerService/"

// PostJSON calls a method with JSON over HTTP/1.1, and returns the HTTP status and the body. An empty
// token sends no Authorization header.
func PostJSON(t testing.TB, endpoint, token, method, body string) (status int, answer string) {
	t.Helper()
	answer = resendWhileOverloaded(func() string {
		status, answer = postJSONOnce(t, endpoint, token, method, body)
		return answer
	})
	return status, answer
}

var overloadPattern = regexp.MustCompile(`"reason":\s*"overloaded".*?"retryAfterMs":\s*([1-9]\d*)`)

// resendWhileOverloaded follows the retry hint of an overload refusal, as the API requires of every caller. A
// busy machine can delay proofs beyond the backlog's cap. It returns any other answer of call.
func resendWhileOverloaded(call func() string) string {
	for deadline := time.Now().Add(Timeout); ; {
		answer := call()
		hint := overloadPattern.FindStringSubmatch(answer)
		if hint == nil || time.Now().After(deadline) {
			return answer
		}
		milliseconds, _ := strconv.Atoi(hint[1]) // The pattern matches only digits.
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	}
}

func postJSONOnce(t testing.TB, endpoint, token, method, body string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, endpoint+ServicePath+method, strings.NewReader(body))
	RequireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Pollard-Replay", "never")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Timeout: Timeout}).Do(request)
	RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	RequireNoError(t, err)
	return response.StatusCode, string(content)
}

// RequireFinal submits a transfer and fails the test unless it becomes final.
func RequireFinal(t testing.TB, ledger *client.Client, transfer client.Transfer) client.Receipt {
	t.Helper()
	receipt, err := ledger.Transfer(t.Context(), transfer)
	RequireNoError(t, err)
	return receipt
}

// RequireBalances fails the test unless one linearizable read returns the expected balance of each account.
func RequireBalances(t testing.TB, ledger *client.Client, expected map[uint64]uint64) {
	t.Helper()
	ids := slices.Sorted(maps.Keys(expected))
	accounts, err := ledger.GetAccounts(t.Context(), ids...)
	RequireNoError(t, err)
	for index, id := range ids {
		if account := accounts[index]; account.Balance != expected[id] {
			t.Fatalf("account %d has balance %d at height %d, expected %d", id, account.Balance, account.Height, expected[id])
		}
	}
}

// GetMetric returns the sum of a metric over its labels. A missing metric fails the test.
func (p *Process) GetMetric(t testing.TB, name string) (sum float64) {
	t.Helper()
	page, err := p.FetchMonitoringPage("/metrics")
	RequireNoError(t, err)
	samples := regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(name)+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(page, -1)
	if len(samples) == 0 {
		t.Fatalf("%s has no metric %s", p.Name, name)
	}
	for _, sample := range samples {
		value, err := strconv.ParseFloat(sample[1], 64)
		RequireNoError(t, err)
		sum += value
	}
	return sum
}

// SumMetric adds up GetMetric over the processes of one role.
func (c *Cluster) SumMetric(t testing.TB, role wire.Role, name string) (sum float64) {
	t.Helper()
	for _, process := range c.ListProcesses(role) {
		sum += process.GetMetric(t, name)
	}
	return sum
}

// CallWithCurl calls a method of LedgerService. It skips the test if curl is not installed.
func CallWithCurl(t *testing.T, endpoint, token, method, body string, response proto.Message, flags ...string) {
	t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	output := resendWhileOverloaded(func() string {
		output, err := exec.CommandContext(t.Context(), "curl", append(flags, "--silent", "--show-error", endpoint+ServicePath+method,
			"-H", "Authorization: Bearer "+token, "-H", "Content-Type: application/json", "-H", "Pollard-Replay: never", "-d", body)...).CombinedOutput()
		if err != nil {
			Fatalf(t, "curl %s: %v\n%s", method, err, output)
		}
		return string(output)
	})
	if err := protojson.Unmarshal([]byte(output), response); err != nil {
		Fatalf(t, "curl %s: %v\n%s", method, err, output)
	}
}
