//go:build unix

package uploader

import (
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

var peakDuration = flag.Duration("peak-duration", 20*time.Second, "the length of the peak in BenchmarkNationalPeak")

const (
	peakShardCount, peakBlockTransfers = 64, 3907
	// These are typical of one connection to a cloud's object store.
	requestDelay, bytesPerMicrosecond = 30 * time.Millisecond, 60
)

// slowStore delays each request. It keeps the objects in memory, but first sends chunks and chain states through the S3 client
// to a server that discards them.
type slowStore struct {
	objectstore.Store
	sink, undelayed        objectstore.Store
	chunkBytes, stateBytes atomic.Int64
}

func newSlowStore(b *testing.B) *slowStore {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		start := time.Now()
		size, _ := io.Copy(io.Discard, request.Body)
		time.Sleep(requestDelay + time.Duration(size/bytesPerMicrosecond)*time.Microsecond - time.Since(start))
	}))
	b.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "test"} {
		b.Setenv(name, value)
	}
	sink, err := objectstore.Open("s3://ledger", time.Minute)
	requireNoError(b, err)
	memory := objectstoretest.New("memory")
	memory.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation != objectstoretest.AfterWrite {
			time.Sleep(requestDelay)
		}
		return nil
	}
	return &slowStore{Store: memory, sink: sink, undelayed: memory.Connect()}
}

func (s *slowStore) WriteObject(ctx context.Context, name string, data []byte) error {
	switch {
	case strings.HasPrefix(name, "blocks/"):
		s.chunkBytes.Add(int64(len(data)))
	case strings.HasPrefix(name, "chain/"):
		s.stateBytes.Add(int64(len(data)))
	default:
		return s.Store.WriteObject(ctx, name, data)
	}
	return errors.Join(s.sink.WriteObject(ctx, name, data), s.undelayed.WriteObject(ctx, name, data))
}

func (s *slowStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, err := s.Store.ReadObject(ctx, name)
	time.Sleep(time.Duration(len(data)/bytesPerMicrosecond) * time.Microsecond)
	return data, err
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNationalPeak uploads 1,000,000 transfers a second of 64 shards, from replicas and orderers that are 70 ms away.
// "live" makes them final at that rate, and "backlog" all at once. "takeover" is "live" with an uploader that stops after a third
// of the blocks. Run it with -benchtime 1x.
func BenchmarkNationalPeak(b *testing.B) {
	roundCount := int(*peakDuration / locationtest.RoundInterval)
	source := locationtest.NewPeakChain(b, peakShardCount, roundCount, peakBlockTransfers)
	const blockInterval = locationtest.RoundInterval / peakShardCount
	b.Run("live", func(b *testing.B) { measureUpload(b, source, blockInterval, len(source.Raw)) })
	b.Run("backlog", func(b *testing.B) { measureUpload(b, source, time.Nanosecond, len(source.Raw)) })
	b.Run("takeover", func(b *testing.B) { measureUpload(b, source, blockInterval, len(source.Raw)/3) })
}

// measureUpload makes one block of source final in each blockInterval. node-2 replaces the uploader once that has stopHeight.
func measureUpload(b *testing.B, source *locationtest.PeakChain, blockInterval time.Duration, stopHeight int) {
	objects := newSlowStore(b)
	ctx, stopUploader := context.WithCancel(b.Context())
	defer stopUploader()
	cluster := newRemoteCluster(source, eventloop.NewProcess(ctx).NewLoop("history"), objects)
	service := cluster.startService("node-1", objects)
	for service.GetStatus().Uploader == "" {
		time.Sleep(tickInterval)
	}
	time.Sleep(uploadInterval)
	var maxLag time.Duration
	start, startCPUTime := time.Now(), readCPUTime(b)
	for height := 0; height < len(source.Raw); height = max(height, int(service.GetStatus().UploadedHeight)) {
		if height >= stopHeight && ctx.Err() == nil {
			stopUploader()
			cluster = newRemoteCluster(source, eventloop.NewProcess(b.Context()).NewLoop("history"), objects)
			cluster.setHeight(height)
			service = cluster.startService("node-2", objects)
		}
		cluster.setHeight(min(int(time.Since(start)/blockInterval), len(source.Raw)))
		time.Sleep(10 * time.Millisecond)
		maxLag = max(maxLag, time.Since(start)-time.Duration(height)*blockInterval)
		requireNoError(b, service.GetStatus().Err)
	}
	transferCount := float64(len(source.Raw) * peakBlockTransfers)
	b.ReportMetric(transferCount/time.Since(start).Seconds(), "transfers/s")
	b.ReportMetric(maxLag.Seconds(), "max-lag-s")
	b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/transferCount, "cpu-ns/transfer")
	b.ReportMetric(float64(objects.chunkBytes.Load())/transferCount, "chunk-B/transfer")
	b.ReportMetric(float64(objects.stateBytes.Load())/transferCount, "state-B/transfer")
}
