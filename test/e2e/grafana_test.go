package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
)

// startPrometheus scrapes every process of cluster until the test ends, and returns its URL.
func startPrometheus(t *testing.T, cluster *harness.Cluster) string {
	var targets []string
	for _, process := range cluster.Processes {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(process.MonitoringURL, "http://")))
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yaml")
	scrapeConfig := fmt.Sprintf("scrape_configs: [{job_name: pollard, scrape_interval: 2s, static_configs: [{targets: [%s]}]}]", strings.Join(targets, ", "))
	harness.RequireNoError(t, os.WriteFile(configPath, []byte(scrapeConfig), 0o600))
	port, err := config.FindFreePorts(1)
	harness.RequireNoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file", configPath, "--storage.tsdb.path", directory, "--web.listen-address", address, "--log.level=warn")
	command.Stderr = t.Output()
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return "http://" + address
}

// checkQuery fails unless query is valid and selects a series.
func checkQuery(prometheusURL, query string) error {
	response, err := http.PostForm(prometheusURL+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []any }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
		return fmt.Errorf("%s selects no series: status %s, query error %q, decoding error %v", query, response.Status, answer.Error, err)
	}
	return nil
}

func TestEveryGrafanaQuerySelectsSeriesOfARunningCluster(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip(err)
	}
	cluster := harness.GetShared(t)
	createMetricEvents(t, cluster)
	prometheusURL := startPrometheus(t, cluster)
	content, err := os.ReadFile("../../deploy/grafana/dashboard.json")
	harness.RequireNoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	harness.RequireNoError(t, json.Unmarshal(content, &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			harness.WaitUntil(t, func() error {
				return checkQuery(prometheusURL, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
			})
		}
	}
}
