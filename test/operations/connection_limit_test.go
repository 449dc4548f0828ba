package operations

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestCallersAboveTheConnectionLimitGetAHintAndHealthChecksPass(t *testing.T) {
	t.Parallel()
	// The limit of API connections is 72, with 9 spare ones.
	const callerCount, workerCount = 200, 8
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 10, Provers: 1})
	node := cluster.GetProcess("node-1")
	restartInShell(t, node, `ulimit -n 256 && exec "$@"`)
	cluster.WaitUntilReady(t)
	// sendRequest opens a connection, and keeps it if the node does.
	sendRequest := func(method, path string, isHTTP2 bool) (status int, body string) {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		t.Cleanup(transport.CloseIdleConnections)
		request, _ := http.NewRequestWithContext(t.Context(), method, node.Endpoint+path, strings.NewReader("{}"))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + cluster.ClientConfig.Token}}
		request.Header.Set("Pollard-Replay", "never")
		response, err := transport.RoundTrip(request)
		if err != nil {
			return 0, err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body) // The callers check the text.
		return response.StatusCode, string(text)
	}
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := range callerCount / workerCount {
				status, body := sendRequest(http.MethodPost, harness.ServicePath+"ListAssets", index%2 == 0)
				if status != http.StatusOK && (status != http.StatusTooManyRequests || !strings.Contains(body, "limit of connections")) {
					t.Errorf("a call got the status %d and %q, expected an answer or a refusal that names the limit", status, body)
				}
			}
		})
	}
	workers.Wait()
	for _, isHTTP2 := range []bool{false, true} {
		if status, body := sendRequest(http.MethodGet, "/healthz", isHTTP2); status != http.StatusOK {
			t.Errorf("the health check got the status %d and %q, expected 200", status, body)
		}
	}
	for _, path := range []string{harness.ServicePath + "GetStatus", "/pollard.v1.AdminService/ListTokens"} {
		if status, body := sendRequest(http.MethodPost, path, true); status != http.StatusOK {
			t.Errorf("the operator's call of %s got the status %d and %q, expected 200", path, status, body)
		}
	}
	if count := node.GetMetric(t, `pollard_api_limited_total{cause="connections"}`); count < callerCount/2 {
		t.Errorf("the node counts %v limited connections, expected at least %d", count, callerCount/2)
	}
}
