package operations

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/tools/loadgen"
	"github.com/pollard-pay/pollard/test/harness"
)

var (
	historyUpFlags    = flag.String("history-up", "--accounts=40000000 --shards=64 --provers=4", "flags of `pollard up` in the history benchmarks")
	historyBenchFlags = flag.String("history-bench", "--rate=60000 --duration=60s", "flags of `pollard bench` in the history benchmarks")
	uploaderKillEvery = flag.Duration("history-kill-every", 0, "kill the uploader at this interval, and restart it 6 s later")
	usesS3            = flag.Bool("history-s3", false, "use SeaweedFS, slowed to 20 ms and 60 MB/s per request, in place of a directory")
	s3WriteRate       = flag.Float64("history-s3-write-rate", math.MaxInt32, "the MB/s that all writes share, with -history-s3")
)

// sharedLinkBody is a request's body that takes its turns on link.
type sharedLinkBody struct {
	io.ReadCloser
	link *rate.Limiter
}

func (b sharedLinkBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.link.Burst())])
	time.Sleep(b.link.ReserveN(time.Now(), count).Delay())
	return count, err
}

func startHistoryBenchmark(b *testing.B, target string) *harness.Cluster {
	return harness.Start(b, harness.Options{Arguments: append(strings.Fields(*historyUpFlags), "--history-location", target)})
}

// startSlowS3 returns a location in SeaweedFS, whose requests each take 20 ms longer and carry at most 60 MB/s, as those
// to a cloud's object store do.
func startSlowS3(b *testing.B) string {
	const requestDelay, bytesPerMicrosecond = 20 * time.Millisecond, 60
	waitForTransfer := func(size int64) { time.Sleep(time.Duration(size/bytesPerMicrosecond) * time.Microsecond) }
	startSeaweedFS(b)
	server, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	harness.RequireNoError(b, err)
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodGet {
			waitForTransfer(response.ContentLength)
		}
		return nil
	}
	link := rate.NewLimiter(rate.Limit(*s3WriteRate*1e6), 256<<10)
	delaying := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(requestDelay)
		waitForTransfer(request.ContentLength)
		request.Body = sharedLinkBody{request.Body, link}
		proxy.ServeHTTP(writer, request)
	}))
	b.Cleanup(delaying.Close)
	b.Setenv("AWS_ENDPOINT_URL_S3", delaying.URL)
	return "s3://ledger/history"
}

func createLocation(b *testing.B) string {
	if *usesS3 {
		return startSlowS3(b)
	}
	return b.TempDir()
}

func runLoad(b *testing.B, cluster *harness.Cluster) (report loadgen.Report, _ error) {
	arguments := append([]string{"bench", "--json", "--client-config", cluster.GetClientConfigPath()}, strings.Fields(*historyBenchFlags)...)
	output, err := exec.CommandContext(b.Context(), harness.GetBinary(b), arguments...).Output()
	if err != nil {
		return report, fmt.Errorf("pollard bench: %w\n%s", err, output)
	}
	return report, json.Unmarshal(output, &report)
}

// measureUploadDelays returns, for a sample of heights, the time from a node showing one to the location having it.
func measureUploadDelays(ctx context.Context, ledger *client.Client, objects objectstore.Store) (delays []time.Duration) {
	type sample struct {
		height uint64
		time   time.Time
	}
	var pending []sample
	head, _ := location.OpenOrEmpty(ctx, objects)
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if routing, err := ledger.GetRouting(ctx); err == nil {
			pending = append(pending, sample{routing.GetHeight(), time.Now()})
		}
		if newer, err := head.Refresh(ctx); err == nil {
			head = newer
		}
		for ; len(pending) > 0 && pending[0].height <= uint64(head.Height); pending = pending[1:] {
			delays = append(delays, time.Since(pending[0].time))
		}
	}
	if len(pending) > 0 {
		delays = append(delays, time.Since(pending[0].time))
	}
	return delays
}

func getQuantile(durations []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(quantile*float64(len(durations)-1))]
}

func measureMegabytes(directory string) (megabytes float64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error { // Files disappear during the walk.
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				megabytes += float64(info.Size()) / 1e6
			}
		}
		return nil
	})
	return megabytes
}

// BenchmarkUploadAndRestore runs a load with continuous upload, kills every process, and restores. Run it once:
//
//	go test ./test/operations -run '^$' -bench UploadAndRestore -benchtime 1x -timeout 1h
func BenchmarkUploadAndRestore(b *testing.B) {
	target := createLocation(b)
	cluster := startHistoryBenchmark(b, target)
	objects, err := objectstore.Open(target, time.Minute)
	harness.RequireNoError(b, err)
	ctx, stop := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	var report loadgen.Report
	var delays []time.Duration
	ledger := cluster.NewClient(b)
	tasks.Go(func() { delays = measureUploadDelays(ctx, ledger, objects) })
	tasks.Go(func() {
		defer stop()
		report, err = runLoad(b, cluster)
	})
	for start, lastKill, lastLine := time.Now(), time.Now(), time.Now(); ctx.Err() == nil; time.Sleep(time.Second) {
		if *uploaderKillEvery > 0 && time.Since(lastKill) >= *uploaderKillEvery {
			lastKill = time.Now()
			uploader := cluster.GetProcess(waitForStatus(b, cluster, func(*pollardv1.GetStatusResponse) bool { return true }).GetHistory().GetUploader())
			uploader.Kill(b)
			time.Sleep(6 * time.Second)
			uploader.Start(b)
		}
		if time.Since(lastLine) >= 30*time.Second {
			lastLine = time.Now()
			fmt.Printf("%4.0f s: node-1 %.0f MB, orderer-1 %.0f MB\n", time.Since(start).Seconds(),
				measureMegabytes(cluster.GetProcess("node-1").DataDirectory), measureMegabytes(cluster.GetProcess("orderer-1").DataDirectory))
		}
	}
	tasks.Wait()
	harness.RequireNoError(b, err)
	fmt.Printf("%.0f final/s for %.0f s, p99 %.0f ms, %d wrong, refusals %v\nupload delay p50 %s, p99 %s, max %s\n", report.FinalPerSecond, report.DurationSeconds,
		report.FinalP99, report.WrongCount, report.RefusalReasons, getQuantile(delays, 0.5), getQuantile(delays, 0.99), getQuantile(delays, 1))
	cluster.KillAll(b)
	harness.RequireNoError(b, os.RemoveAll(filepath.Join(cluster.Directory, "data")))

	head, err := location.Open(b.Context(), objects)
	harness.RequireNoError(b, err)
	replayedWeight := head.Weight
	if head.Snapshot != "" {
		snapshot, err := head.ReadSnapshot(b.Context(), head.Snapshot)
		harness.RequireNoError(b, err)
		replayedWeight -= snapshot.GetWeight()
	}
	directory, start := filepath.Join(b.TempDir(), "restored"), time.Now()
	harness.RunCommand(b, "restore", "--from", target, "--data-dir", directory, "--base-port", "0", "--replaces-generation=0").RequireSuccess(b)
	restoreTime := time.Since(start)
	harness.RequireFinal(b, harness.Open(b, directory).NewClient(b), client.Transfer{From: 1, To: 2, Amount: 1})
	fmt.Printf("restore of weight %d, %d of it replayed: command %.1f s, first payment %.1f s\n", head.Weight, replayedWeight, restoreTime.Seconds(), time.Since(start).Seconds())
}

// BenchmarkUploadBacklog measures the highest rate of the upload: it runs a load without a location, and then sets one.
func BenchmarkUploadBacklog(b *testing.B) {
	target, cluster := createLocation(b), harness.Start(b, harness.Options{Arguments: strings.Fields(*historyUpFlags)})
	_, err := runLoad(b, cluster)
	harness.RequireNoError(b, err)
	objects, err := objectstore.Open(target, time.Minute)
	harness.RequireNoError(b, err)
	height := waitForStatus(b, cluster, func(*pollardv1.GetStatusResponse) bool { return true }).GetHeight()
	cluster.RunCommand(b, "cluster", "set-history", "--location", target).RequireSuccess(b)
	var first, last *location.Head
	var firstTime time.Time
	for ; last == nil || uint64(last.Height) < height; time.Sleep(20 * time.Millisecond) {
		if last == nil {
			last, err = location.OpenOrEmpty(b.Context(), objects)
		} else {
			last, err = last.Refresh(b.Context())
		}
		harness.RequireNoError(b, err)
		if first == nil && last.Height > 0 {
			first, firstTime = last, time.Now()
		}
	}
	fmt.Printf("uploaded a weight of %d in %d manifests and %.1f s\n", last.Weight-first.Weight, last.Number-first.Number, time.Since(firstTime).Seconds())
	b.ReportMetric(float64(last.Weight-first.Weight)/time.Since(firstTime).Seconds(), "weight/s")
}

// BenchmarkOrdererReplacement empties an orderer every 30 s of a load, and times its return. With a short
// --local-retention, that time must not grow.
func BenchmarkOrdererReplacement(b *testing.B) {
	cluster := startHistoryBenchmark(b, createLocation(b))
	loadErr := make(chan error, 1)
	go func() {
		_, err := runLoad(b, cluster)
		loadErr <- err
	}()
	for ticks := time.Tick(30 * time.Second); ; {
		select {
		case err := <-loadErr:
			harness.RequireNoError(b, err)
			return
		case <-ticks:
		}
		status := waitForStatus(b, cluster, func(*pollardv1.GetStatusResponse) bool { return true })
		orderer := cluster.GetProcess(status.GetOrderers()[slices.IndexFunc(status.GetOrderers(), func(orderer *pollardv1.OrdererStatus) bool {
			return orderer.GetRole() == "follower"
		})].GetName())
		orderer.Kill(b)
		orderer.EraseData(b)
		start := time.Now()
		orderer.Start(b)
		waitForStatus(b, cluster, func(current *pollardv1.GetStatusResponse) bool {
			return !slices.ContainsFunc(current.GetOrderers(), func(orderer *pollardv1.OrdererStatus) bool {
				return orderer.GetHeight() < status.GetHeight() || orderer.GetWaitingFor() != ""
			})
		})
		fmt.Printf("height %d, %d in the window: complete after %.1f s with %.0f MB\n", status.GetHeight(), status.GetHeight()-status.GetHistory().GetColdHeight(),
			time.Since(start).Seconds(), measureMegabytes(orderer.DataDirectory))
	}
}

// BenchmarkColdReads times reads of expired history through the API, with 20 ms added to each request to S3. Each sample
// is the first read after a restart of the nodes, so that no cache has any part of it.
func BenchmarkColdReads(b *testing.B) {
	const sampleCount = 7
	target := startSlowS3(b)
	cluster := startHistoryBenchmark(b, target)
	cluster.RunCommand(b, "cluster", "set-history", "--local-retention=5s").RequireSuccess(b)
	ledger, payment := cluster.NewClient(b), client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 1}
	harness.RequireFinal(b, ledger, payment)
	_, err := runLoad(b, cluster)
	harness.RequireNoError(b, err)
	status := waitForStatus(b, cluster, isSettled)
	cluster.RunCommand(b, "archive", "--to", target, "--height", fmt.Sprint(status.GetHeight())).RequireSuccess(b)
	time.Sleep(5 * time.Second)
	for name, read := range map[string]func(sample uint64) error{
		"receipt": func(uint64) error {
			receipt, err := ledger.GetTransfer(b.Context(), client.Key{From: payment.From, ID: payment.ID})
			if err == nil && receipt.Status != client.StatusFinal {
				return fmt.Errorf("the receipt is %v", receipt)
			}
			return err
		},
		"statement page": func(sample uint64) error {
			page, err := ledger.ListEntries(b.Context(), &pollardv1.ListEntriesRequest{Account: 1 << sample, Descending: sample%2 == 0})
			fmt.Printf("account %d has %d entries on its page\n", 1<<sample, len(page.GetEntries()))
			return err
		},
	} {
		var durations []time.Duration
		for sample := range uint64(sampleCount) {
			cluster.Stop(b)
			cluster.Reopen(b)
			ledger = cluster.NewClient(b)
			_, err := ledger.GetAccounts(b.Context(), 1, 2)
			time.Sleep(time.Second)
			start := time.Now()
			harness.RequireNoError(b, cmp.Or(err, read(sample)))
			durations = append(durations, time.Since(start).Round(time.Millisecond))
		}
		fmt.Printf("cold %s at height %d: %v\n", name, status.GetHeight(), durations)
	}
}
