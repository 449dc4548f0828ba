package objectstore

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

func TestTruncatedDownloadIsRepeatedOrFails(t *testing.T) {
	expected := bytes.Repeat([]byte("abc"), downloadChunkBytes)
	var truncationCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(expected)))
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		body := expected
		if truncationCount.Add(-1) >= 0 {
			body = body[:downloadChunkBytes]
		}
		_, _ = writer.Write(body)
	}))
	defer server.Close()
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
		t.Setenv(name, value)
	}
	bucket, err := Open("s3://bucket")
	if err != nil {
		t.Fatal(err)
	}
	for count := range int64(maxDownloadAttempts + 1) {
		truncationCount.Store(count)
		actual, err := bucket.ReadObject(t.Context(), "group/name")
		if (err == nil) != (count < maxDownloadAttempts) || err == nil && !bytes.Equal(actual, expected) {
			t.Errorf("after %d truncations, got %d of %d bytes and error %v", count, len(actual), len(expected), err)
		}
	}
}
