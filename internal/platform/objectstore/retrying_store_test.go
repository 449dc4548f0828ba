package objectstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestCommandOutlastsThrottlingAndBrokenConnections(t *testing.T) {
	var requestCounts sync.Map
	openTestBucket(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		count, _ := requestCounts.LoadOrStore(request.URL.String(), new(atomic.Int64))
		isFailing := count.(*atomic.Int64).Add(1) <= maxAttempts && request.URL.Path != "/bucket/first"
		switch {
		case isFailing && request.URL.Path == "/bucket/truncated":
			setObjectHeaders(writer, 1)
		case isFailing:
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case request.URL.Query().Has("list-type"):
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
		default:
			setObjectHeaders(writer, 1)
			_, _ = io.WriteString(writer, "a")
		}
	})
	warningCount, ctx := 0, t.Context()
	bucket, err := OpenWithRetries("s3://bucket", time.Minute, func(string) { warningCount++ })
	if err = errors.Join(err, bucket.WriteObject(ctx, "first", nil)); err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	for name, request := range map[string]func() error{
		"write":     func() error { return bucket.WriteObject(ctx, "write", []byte("a")) },
		"create":    func() error { return bucket.CreateObject(ctx, "create", []byte("a")) },
		"read":      func() error { _, err := bucket.ReadObject(ctx, "read"); return err },
		"truncated": func() error { _, err := bucket.ReadObject(ctx, "truncated"); return err },
		"range":     func() error { _, err := bucket.ReadRange(ctx, "range", 0, 1); return err },
		"list":      func() error { _, err := bucket.ListChildren(ctx, "list"); return err },
	} {
		group.Go(func() {
			if err := request(); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	group.Wait()
	if warningCount == 0 {
		t.Error("the retries gave no warning")
	}
}

func TestOnlyTemporaryFailuresAreRepeated(t *testing.T) {
	refused := &url.Error{Err: syscall.ECONNREFUSED}
	for name, test := range map[string]struct {
		err                     error
		hasAnswered, isRepeated bool
	}{
		"throttling":     {minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, false, true},
		"outage":         {refused, true, true},
		"wrong address":  {refused, false, false},
		"wrong key":      {minio.ErrorResponse{StatusCode: http.StatusForbidden}, true, false},
		"missing object": {ErrNotFound, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			objects, startTime := newRetryingStore(directoryStore("unused"), func(string) {}), time.Now()
			objects.hasAnswered.Store(test.hasAnswered)
			request := func() (int, error) { return 0, test.err }
			_, err := retryRequest(t.Context(), objects, request)
			if elapsed := time.Since(startTime); !errors.Is(err, test.err) || (elapsed >= retryTimeout) != test.isRepeated || (elapsed > 0) != test.isRepeated {
				t.Errorf("%s: the error is %v after %v, expected retries: %t", name, err, elapsed, test.isRepeated)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := retryRequest(ctx, objects, request); errors.Is(err, context.DeadlineExceeded) != test.isRepeated {
				t.Errorf("%s: with a deadline, the error is %v", name, err)
			}
		})
	}
}
