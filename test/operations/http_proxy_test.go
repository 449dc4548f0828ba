package operations

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// The proxy uses HTTP/1.1 on both sides and adds no header, so the node cannot tell it from a local caller.
func TestCommandsWorkAndMetricsStayPrivateBehindAnHTTP1Proxy(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	cluster := harness.Start(t, harness.Options{Accounts: 100, Shards: 2})
	target, err := url.Parse(cluster.ClientConfig.Endpoints[0])
	harness.RequireNoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }})
	defer proxy.Close()
	configText, err := json.Marshal(client.Config{Endpoints: []string{proxy.URL}, Token: cluster.ClientConfig.Token})
	harness.RequireNoError(t, err)
	configPath := filepath.Join(t.TempDir(), "client.json")
	harness.RequireNoError(t, os.WriteFile(configPath, configText, 0o600))

	harness.RunCommand(t, "balance", "2", "--client-config", configPath).RequireFailure(t, "--via-proxy")
	for _, step := range []struct{ command, expected string }{
		{"transfer --from 1 --to 2 --amount 250", "inal"}, {"balance 2", "250"}, {"statement 2", "250"}, {"export", "1000250"}, {"token list", "admin"},
	} {
		output := harness.RunCommand(t, append(strings.Fields(step.command), "--via-proxy", "--client-config", configPath)...).RequireSuccess(t)
		if !strings.Contains(output, step.expected) {
			t.Errorf("%s printed %.300q, expected %q", step.command, output, step.expected)
		}
	}
	for token, expected := range map[string]int{"": http.StatusUnauthorized, cluster.ClientConfig.Token: http.StatusOK} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, proxy.URL+"/metrics", nil)
		harness.RequireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := proxy.Client().Do(request)
		harness.RequireNoError(t, err)
		_ = response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("/metrics has status %d, expected %d", response.StatusCode, expected)
		}
	}
}
