package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/test/harness"
)

// createMetricEvents is needed because a metric with labels is exported from its first event on.
func createMetricEvents(t *testing.T, cluster *harness.Cluster) {
	accounts := cluster.AllocateAccounts(2)
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 1})
	endpoint, token := cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token
	harness.PostJSON(t, endpoint, token, "CreateTransfers", `{"transfers": [{"id": "invalid"}]}`)
	harness.PostJSON(t, endpoint, token, "GetAccounts", `{"ids": [0]}`)
}

func TestAlertsUseExportedMetricsAndHaveRunbookEntries(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	createMetricEvents(t, cluster)
	var exported strings.Builder
	for _, process := range cluster.Processes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, process.MonitoringURL+"/metrics", nil)
		harness.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		_, err = io.Copy(&exported, response.Body)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
	}
	sinkRegistry := prometheus.NewRegistry()
	sink.NewMetrics(sinkRegistry)
	sinkMetrics, err := sinkRegistry.Gather()
	harness.RequireNoError(t, err)
	for _, family := range sinkMetrics {
		exported.WriteString(family.GetName() + "\n")
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yaml")
	harness.RequireNoError(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	harness.RequireNoError(t, err)

	metrics := regexp.MustCompile(`pollard_\w+`).FindAllString(string(rules), -1)
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1)
	if len(metrics) == 0 || len(alerts) == 0 {
		t.Fatalf("the rules have %d metrics and %d alerts", len(metrics), len(alerts))
	}
	for _, metric := range metrics {
		if !regexp.MustCompile(`(?m)^` + metric + `\b`).MatchString(exported.String()) {
			t.Errorf("no process exports %s", metric)
		}
	}
	for _, alert := range alerts {
		if !strings.Contains(string(runbook), "\n## "+alert[1]+"\n") {
			t.Errorf("the runbook has no entry for %s", alert[1])
		}
	}
}
