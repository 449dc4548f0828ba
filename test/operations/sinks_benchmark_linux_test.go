package operations

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/harness"
)

var (
	sinkBenchFlags = flag.String("sink-bench-flags", "--rate 200000 --duration 10s --skew 0.99 --retry-refusals", "the flags of the `pollard bench` that fills the ledger")
	sinkBinaries   = flag.String("sink-binaries", "", "comma-separated builds whose sinks run in turn (default: this tree's)")
)

// BenchmarkSinks fills a ledger, and times a reader of its feed and a new sink of each kind, from the start of the process:
//
//	go test ./test/operations -run '^$' -bench Sinks -benchtime 1x
func BenchmarkSinks(b *testing.B) {
	cluster := harness.Start(b, harness.Options{Accounts: 1_000_000, Shards: 4})
	cluster.RunCommand(b, append([]string{"bench"}, strings.Fields(*sinkBenchFlags)...)...).RequireSuccess(b)
	eventCount := countFeedEvents(b, cluster)
	b.Run("feed", func(b *testing.B) {
		for b.Loop() {
			countFeedEvents(b, cluster)
		}
		b.ReportMetric(eventCount*float64(b.N)/b.Elapsed().Seconds(), "events/s")
	})
	binaries := []string{harness.GetBinary(b)}
	if *sinkBinaries != "" {
		binaries = strings.Split(*sinkBinaries, ",")
	}
	for _, binary := range binaries {
		b.Run("kafka/"+filepath.Base(binary), func(b *testing.B) { measureSink(b, binary, cluster, sinktest.StartKafka(b), eventCount) })
		b.Run("postgres/"+filepath.Base(binary), func(b *testing.B) { measureSink(b, binary, cluster, sinktest.StartPostgres(b), eventCount) })
	}
}

// countFeedEvents reads the feed up to the current height, with the rejections.
func countFeedEvents(b *testing.B, cluster *harness.Cluster) (eventCount float64) {
	ledger, errComplete := cluster.NewClient(b), errors.New("the feed has reached the height")
	chain, err := ledger.GetChain(b.Context(), nil)
	harness.RequireNoError(b, err)
	err = ledger.WatchTransfers(b.Context(), &pollardv1.WatchTransfersRequest{FromHeight: new(uint64(1)), IncludeRejected: true}, func(response *pollardv1.WatchTransfersResponse) error {
		eventCount += float64(len(response.GetEvents()))
		if height, err := history.ParseCursorHeight(response.GetCursor()); err != nil || height < chain.GetHeight() {
			return err
		}
		return errComplete
	})
	if !errors.Is(err, errComplete) {
		b.Fatal(err)
	}
	return eventCount
}

// measureSink runs one sink until it has committed eventCount events.
func measureSink(b *testing.B, binary string, cluster *harness.Cluster, server sinktest.Server, eventCount float64) {
	if b.N > 1 {
		b.Fatal("a destination can be filled only once: pass -benchtime 1x")
	}
	process := sinkProcess{&harness.Process{ProcessRecord: launcher.ProcessRecord{Name: "sink", LogFile: filepath.Join(b.TempDir(), "log")}}}
	logFile, err := os.Create(process.LogFile)
	harness.RequireNoError(b, err)
	defer logFile.Close()
	command := exec.CommandContext(b.Context(), binary, listSinkArguments(cluster, server, []string{"--metrics-listen=127.0.0.1:0"})...)
	command.Stdout, command.Stderr = logFile, logFile
	b.ResetTimer()
	harness.RequireNoError(b, command.Start())
	process.MonitoringURL = "http://" + process.waitForLog(b, `address=(\S+)\n`)[1]
	for process.GetMetric(b, "pollard_sink_events_total") < eventCount {
		time.Sleep(20 * time.Millisecond)
	}
	b.StopTimer()
	harness.RequireNoError(b, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
	b.ReportMetric(eventCount/b.Elapsed().Seconds(), "events/s")
	b.ReportMetric(float64((command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Microseconds())/eventCount, "sink-cpu-µs/event")
}
