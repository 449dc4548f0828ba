package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
)

// sinkProcess is a running `pollard sink`.
type sinkProcess struct{ *harness.Process }

func listSinkArguments(cluster *harness.Cluster, server sinktest.Server, flags []string) []string {
	return slices.Concat([]string{"sink"}, server.ListArguments(), []string{"--rejected", commandTimeout, "--client-config", cluster.GetClientConfigPath()}, flags)
}

// runSink is for a sink that stops by itself.
func runSink(t *testing.T, cluster *harness.Cluster, server sinktest.Server, flags ...string) harness.Result {
	t.Helper()
	return harness.RunCommand(t, listSinkArguments(cluster, server, flags)...)
}

func startSink(t *testing.T, cluster *harness.Cluster, server sinktest.Server, flags ...string) sinkProcess {
	t.Helper()
	process := sinkProcess{&harness.Process{ProcessRecord: launcher.ProcessRecord{
		Name: "sink " + server.ListArguments()[0], LogFile: filepath.Join(t.TempDir(), "log"),
		Argv: slices.Concat([]string{harness.GetBinary(t)}, listSinkArguments(cluster, server, flags), []string{"--metrics-listen=127.0.0.1:0"}),
	}}}
	process.Start(t)
	t.Cleanup(func() {
		process.Kill(t)
		if output := process.readLog(t); t.Failed() || strings.Contains(output, "DATA RACE") || strings.Contains(output, "panic") {
			t.Errorf("the log of %s is:\n%s", process.Name, output)
		}
	})
	return process
}

func (p sinkProcess) readLog(t testing.TB) string {
	t.Helper()
	output, err := os.ReadFile(p.LogFile)
	harness.RequireNoError(t, err)
	return string(output)
}

// waitForLog returns the first match of pattern, with its groups.
func (p sinkProcess) waitForLog(t testing.TB, pattern string) (match []string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		match = regexp.MustCompile(pattern).FindStringSubmatch(p.readLog(t))
		if match == nil {
			return fmt.Errorf("the log of %s lacks %q", p.Name, pattern)
		}
		return nil
	})
	return match
}

// waitForCommit returns once the sink has committed further events.
func (p sinkProcess) waitForCommit(t *testing.T) {
	t.Helper()
	p.MonitoringURL = "http://" + p.waitForLog(t, `address=(\S+)\n`)[1]
	eventCount := p.GetMetric(t, "pollard_sink_events_total")
	harness.WaitUntil(t, func() error {
		if p.GetMetric(t, "pollard_sink_events_total") == eventCount {
			return fmt.Errorf("%s stays at %v events", p.Name, eventCount)
		}
		return nil
	})
}

// readFeedEvents returns the events from fromHeight up to at least the current height, with the rejected ones.
func readFeedEvents(t *testing.T, cluster *harness.Cluster, fromHeight uint64) (events []*pollardv1.TransferEvent) {
	t.Helper()
	ledger, errComplete := cluster.NewClient(t), errors.New("the feed has reached the height")
	chain, err := ledger.GetChain(t.Context(), nil)
	harness.RequireNoError(t, err)
	err = ledger.WatchTransfers(t.Context(), &pollardv1.WatchTransfersRequest{FromHeight: &fromHeight, IncludeRejected: true}, func(response *pollardv1.WatchTransfersResponse) error {
		events = append(events, response.GetEvents()...)
		if height, err := history.ParseCursorHeight(response.GetCursor()); err != nil || height < chain.GetHeight() {
			return err
		}
		return errComplete
	})
	if !errors.Is(err, errComplete) || len(events) == 0 {
		t.Fatalf("the feed has ended after %d events with %v", len(events), err)
	}
	return events
}

func waitForEvents(t *testing.T, server sinktest.Server, expected []*pollardv1.TransferEvent) {
	t.Helper()
	harness.WaitUntil(t, func() error { return server.CompareEvents(t.Context(), expected) })
}

// copyEvents runs a sink until server has expected.
func copyEvents(t *testing.T, cluster *harness.Cluster, server sinktest.Server, expected []*pollardv1.TransferEvent, flags ...string) {
	t.Helper()
	process := startSink(t, cluster, server, flags...)
	waitForEvents(t, server, expected)
	process.Terminate(t)
}

// requireLoss requires that a sink stops with expectedText, and returns the loss's name.
func requireLoss(t *testing.T, cluster *harness.Cluster, server sinktest.Server, expectedText string) string {
	t.Helper()
	result := runSink(t, cluster, server)
	result.RequireFailure(t, expectedText, "--accept-loss ")
	return regexp.MustCompile(`--accept-loss (\S+)`).FindStringSubmatch(result.Stderr)[1]
}
