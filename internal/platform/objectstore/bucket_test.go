package objectstore

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// openTestBucket returns a bucket that handler serves. AWS_ENDPOINT_URL names a server that must stay unused.
func openTestBucket(t *testing.T, stallTimeout time.Duration, handler http.HandlerFunc) Store {
	server := httptest.NewServer(handler)
	unused := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("AWS_ENDPOINT_URL overrides AWS_ENDPOINT_URL_S3") }))
	t.Cleanup(server.Close)
	t.Cleanup(unused.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ENDPOINT_URL": unused.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test",
	} {
		t.Setenv(name, value)
	}
	bucket, err := Open("s3://bucket", stallTimeout)
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func setObjectHeaders(writer http.ResponseWriter, size int) {
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

func TestTruncatedDownloadIsRepeatedOrFails(t *testing.T) {
	expected := bytes.Repeat([]byte("abc"), 1<<16)
	var truncationCount, truncatedSize atomic.Int64
	bucket := openTestBucket(t, time.Minute, func(writer http.ResponseWriter, _ *http.Request) {
		setObjectHeaders(writer, len(expected))
		body := expected
		if truncationCount.Add(-1) >= 0 {
			body = body[:truncatedSize.Load()]
		}
		_, _ = writer.Write(body)
	})
	for _, size := range []int64{0, 1, 1 << 16} {
		for count := range int64(maxAttempts + 1) {
			truncationCount.Store(count)
			truncatedSize.Store(size)
			actual, err := bucket.ReadObject(t.Context(), "group/name")
			if (err == nil) != (count < maxAttempts) || err == nil && !bytes.Equal(actual, expected) {
				t.Errorf("after %d truncations at byte %d, got %d of %d bytes and error %v", count, size, len(actual), len(expected), err)
			}
		}
	}
}

func TestStalledRequestFails(t *testing.T) {
	released := make(chan struct{})
	defer close(released)
	bucket := openTestBucket(t, 50*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && request.URL.Path != "/bucket/no-response" {
			setObjectHeaders(writer, 1000)
			_, _ = io.WriteString(writer, "<ListBucketResult>")
			_ = http.NewResponseController(writer).Flush()
		}
		<-released
	})
	_, listErr := bucket.ListChildren(t.Context(), "group")
	_, bodyErr := bucket.ReadObject(t.Context(), "stalled-body")
	_, responseErr := bucket.ReadRange(t.Context(), "no-response", 1, 2)
	uploadErr := bucket.WriteObject(t.Context(), "unread-body", make([]byte, 16<<20))
	for name, err := range map[string]error{"listing": listErr, "download": bodyErr, "response": responseErr, "upload": uploadErr} {
		if err == nil {
			t.Errorf("a stalled %s succeeded", name)
		}
	}
}

func TestConflictingCreationIsRepeated(t *testing.T) {
	var conflictCount, finalStatus atomic.Int64
	bucket := openTestBucket(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err != nil || request.Header.Get("If-None-Match") != "*" {
			t.Errorf("If-None-Match is %q and the body's error is %v, expected * and none", request.Header.Get("If-None-Match"), err)
		}
		if conflictCount.Add(-1) < 0 {
			writer.WriteHeader(int(finalStatus.Load()))
			return
		}
		writer.WriteHeader(http.StatusConflict)
		_, _ = io.WriteString(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>")
	})
	for status, expected := range map[int64]error{http.StatusOK: nil, http.StatusPreconditionFailed: ErrExists} {
		conflictCount.Store(maxAttempts - 1)
		finalStatus.Store(status)
		if err := bucket.CreateObject(t.Context(), "name", []byte("data")); !errors.Is(err, expected) {
			t.Errorf("after conflicts and status %d, the error is %v, expected %v", status, err, expected)
		}
	}
	conflictCount.Store(maxAttempts)
	if err := bucket.CreateObject(t.Context(), "name", []byte("data")); err == nil || errors.Is(err, ErrExists) {
		t.Errorf("after %d conflicts the error is %v, expected the last conflict", maxAttempts, err)
	}
}

func TestOnlyAnErrorDocumentDescribesAnObject(t *testing.T) {
	for status, test := range map[int]struct {
		code       string
		isDefinite func(error) bool
	}{
		http.StatusNotFound:                     {"NoSuchKey", func(err error) bool { return errors.Is(err, ErrNotFound) }},
		http.StatusRequestedRangeNotSatisfiable: {"InvalidRange", func(err error) bool { return errors.Is(err, ErrTruncated) }},
		http.StatusForbidden:                    {"AccessDenied", IsWriteProtected},
	} {
		for body, expected := range map[string]bool{"": false, "<html><body>proxy</body></html>": false, "<Error><Code>" + test.code + "</Code></Error>": true} {
			bucket := openTestBucket(t, time.Minute, func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(status)
				_, _ = io.WriteString(writer, body)
			})
			if _, err := bucket.ReadRange(t.Context(), "name", 1, 2); err == nil || test.isDefinite(err) != expected {
				t.Errorf("status %d with body %q gives the error %v, expected a definite one: %t", status, body, err, expected)
			}
		}
	}
}

func TestBucketTellsAForbiddenRemovalAndAFullQuotaFromOtherErrors(t *testing.T) {
	bucket := openTestBucket(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		code := path.Base(request.URL.Path)
		if code == "allowed" && request.Method == http.MethodDelete {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(writer, "<Error><Code>"+code+"</Code></Error>")
	})
	if err := bucket.RemoveObject(t.Context(), "allowed"); err != nil {
		t.Error(err)
	}
	if err := bucket.RemoveObject(t.Context(), "AccessDenied"); !IsWriteProtected(err) || IsFull(err) {
		t.Errorf("the removal has the error %v, expected only write protection", err)
	}
	if err := bucket.WriteObject(t.Context(), "QuotaExceeded", []byte("data")); !IsFull(err) || IsWriteProtected(err) {
		t.Errorf("the write has the error %v, expected only a full store", err)
	}
}
