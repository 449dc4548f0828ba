package chunked

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestDownloadRetriesAndTimesOutOnlyWhileItWaits(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	var id uint64
	var requests []int
	timeoutCount := 0
	download := StartDownload(DownloadOptions[int]{
		Loop: scheduler.NewProcess().NewLoop(""), RetryInterval: time.Second, Timeout: 3 * time.Second,
		RequestChunk: func(downloadID uint64, cursor int) { id, requests = downloadID, append(requests, cursor) },
		OnTimeout:    func() { timeoutCount++ },
	})
	scheduler.RunFor(1500 * time.Millisecond)
	if download.AcceptChunk(id+1, 0) || download.AcceptChunk(id, 1) || !download.AcceptChunk(id, 0) || download.AcceptChunk(id, 0) {
		t.Error("expected the download to accept only its first chunk, once")
	}
	scheduler.RunFor(time.Minute)
	download.RequestNext(7)
	scheduler.RunFor(time.Minute)
	download.RequestNext(8)
	if expected := []int{0, 0, 7, 7, 7}; !slices.Equal(requests, expected) || timeoutCount != 1 || download.AcceptChunk(id, 8) {
		t.Errorf("requests are %v with %d timeouts, expected %v, 1 timeout and no further chunk", requests, timeoutCount, expected)
	}
}

func TestUploadsAreReleasedOnce(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	var released []string
	uploads := NewUploads(scheduler.NewProcess().NewLoop(""), 2*time.Second, func(content string) { released = append(released, content) })
	uploads.Add("a", 1, "replaced")
	uploads.Add("b", 1, "idle")
	uploads.Add("a", 2, "renewed")
	uploads.Add("a", 3, "also renewed")
	for range 5 {
		scheduler.RunFor(time.Second)
		uploads.Renew("a", 3)
		if content, _ := uploads.Renew("a", 2); content != "renewed" {
			t.Fatalf("upload 2 has content %q, expected \"renewed\"", content)
		}
	}
	uploads.ReleaseAll()
	scheduler.RunFor(time.Minute)
	if expected := []string{"replaced", "idle", "renewed", "also renewed"}; !slices.Equal(released, expected) {
		t.Errorf("released %q, expected %q", released, expected)
	}
}
