package chunked

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestDownloadRetriesAndTimesOutOnlyWhileItWaits(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	var id uint64
	var requests []int
	timeoutCount := 0
	download := StartDownload(DownloadOptions[int]{
		Loop: scheduler.NewProcess().NewLoop(""), RetryInterval: time.Second, Timeout: 3 * time.Second, Timer: new(detector.ProgressTimer),
		RequestChunk: func(downloadID uint64, cursor int, _ uint64) { id, requests = downloadID, append(requests, cursor) },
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

func TestOnlyAnOvertakingProbeRepeatsARequest(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	var id, lastProbe uint64
	requestCount := 0
	download := StartDownload(DownloadOptions[int]{
		Loop: scheduler.NewProcess().NewLoop(""), RetryInterval: time.Second, Timeout: time.Hour, Timer: new(detector.ProgressTimer),
		RequestChunk: func(downloadID uint64, _ int, probeNumber uint64) {
			id = downloadID
			if probeNumber == 0 {
				requestCount++
			} else {
				lastProbe = probeNumber
			}
		},
	})
	scheduler.RunFor(time.Minute)
	if requestCount != 1 {
		t.Errorf("requestCount is %d before any reply, expected 1", requestCount)
	}
	download.HandleProbeReply(id, lastProbe)
	download.HandleProbeReply(id, lastProbe)
	if requestCount != 2 {
		t.Errorf("requestCount is %d after two replies for one request, expected 2", requestCount)
	}
}

func TestTransferCompletesWhenEachStepOutlastsBothTimeouts(t *testing.T) {
	const timeout, stepTime, chunkCount = time.Second, 3 * time.Second, 3
	scheduler := simulator.NewScheduler(1)
	loop, timer := scheduler.NewProcess().NewLoop(""), new(detector.ProgressTimer)
	uploads, isComplete := NewUploads[bool](loop, timeout, nil), false
	var download *Download[int]
	options := DownloadOptions[int]{Loop: loop, RetryInterval: timeout / 2, Timeout: timeout, Timer: timer}
	options.OnTimeout = func() { download = StartDownload(options) }
	// A chunk travels for stepTime, and its receiver then writes it for as long.
	options.RequestChunk = func(id uint64, cursor int, probeNumber uint64) {
		if _, exists := uploads.Renew("peer", id); probeNumber != 0 || !exists && cursor > 0 {
			return
		} else if !exists {
			uploads.Add("peer", id, true)
		}
		loop.AfterFunc(stepTime, func() {
			if download.AcceptChunk(id, cursor) {
				isComplete = cursor == chunkCount-1
				loop.AfterFunc(stepTime, func() { download.RequestNext(cursor + 1) })
			}
		})
	}
	download = StartDownload(options)
	if !scheduler.RunUntil(5*time.Minute, func() bool { return isComplete }) {
		t.Error("the transfer is incomplete after 5 minutes")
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
