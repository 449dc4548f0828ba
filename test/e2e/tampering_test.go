package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/test/harness"
)

// startRewritingProxy serves node-1's API with original replaced by a text of equal length in every
// response, and returns the path of a client.json for it.
func startRewritingProxy(t *testing.T, config client.Config, original, replacement string) string {
	target, err := url.Parse(config.Endpoints[0])
	harness.RequireNoError(t, err)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewUnstartedServer(proxy)
	proxy.Transport, server.Config.Protocols = &http.Transport{Protocols: protocols}, protocols
	replacements := []string{original, replacement}
	for _, endpoint := range config.Endpoints {
		replacements = append(replacements, endpoint, "http://"+server.Listener.Addr().String())
	}
	proxy.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(strings.NewReader(strings.NewReplacer(replacements...).Replace(string(body))))
		return err
	}
	server.Start()
	t.Cleanup(server.Close)
	path := filepath.Join(t.TempDir(), "client.json")
	harness.RequireNoError(t, datadir.WriteJSON(path, client.Config{Endpoints: []string{server.URL}, Token: config.Token}))
	return path
}

func TestAuditFailsOnTamperedBlock(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ids := cluster.AllocateAccounts(2)
	const reference = "invoice 1001"
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: ids[0], To: ids[1], Amount: 250, Reference: reference})
	harness.RunCommand(t, "audit", "--client-config", startRewritingProxy(t, cluster.ClientConfig, reference, reference)).RequireSuccess(t)
	harness.RunCommand(t, "audit", "--client-config", startRewritingProxy(t, cluster.ClientConfig, reference, "invoice 1002")).RequireFailure(t, "height", "BodyHash")
}
