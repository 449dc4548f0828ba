package chunked

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

// TestWindowFillsLinkWithShortQueue runs 32 downloads through one link, one of them from a source that never answers.
func TestWindowFillsLinkWithShortQueue(t *testing.T) {
	const duration, timeout = 20 * time.Second, 600 * time.Millisecond
	for _, link := range []struct{ chunkTime, roundTrip time.Duration }{
		{20 * time.Millisecond, time.Millisecond}, {time.Millisecond, time.Millisecond}, {4 * time.Millisecond, 60 * time.Millisecond},
	} {
		scheduler := simulator.NewScheduler(1)
		loop := scheduler.NewProcess().NewLoop("downloads")
		var window Window
		var idleTime time.Time
		var busyTime, maxQueueTime time.Duration
		var download func(source string)
		download = func(source string) {
			window.Start(loop, Foreground, source, timeout, func(finish func(bool)) {
				if source == "silent" {
					return
				}
				queueTime := max(0, idleTime.Sub(loop.Now()))
				idleTime, busyTime, maxQueueTime = loop.Now().Add(queueTime+link.chunkTime), busyTime+link.chunkTime, max(maxQueueTime, queueTime)
				loop.AfterFunc(queueTime+link.chunkTime+link.roundTrip, func() {
					finish(true)
					download(source)
				})
			})
		}
		for range 31 {
			download("peer")
		}
		download("silent")
		scheduler.RunFor(duration)
		if busyTime < duration*9/10 || maxQueueTime > targetDelay+link.roundTrip/jitterDivisor+3*link.chunkTime || window.total.activeCount+len(window.waiters) != 31 {
			t.Errorf("link %v was busy for %v of %v, with a queue of up to %v and %d chunks active", link, busyTime, duration, maxQueueTime, window.total.activeCount)
		}
	}
}

// TestAdmittedDownloadsAreNeverIdleForLong runs many downloads through a slow link. If all took turns, each would wait
// 25 s for its next chunk.
func TestAdmittedDownloadsAreNeverIdleForLong(t *testing.T) {
	const downloadCount, chunkCount, chunkTime, pollInterval = 256, 8, 100 * time.Millisecond, 100 * time.Millisecond
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("downloads")
	var window Window
	var idleTime time.Time
	var maxIdleTime time.Duration
	finishedCount := 0
	var requestChunks func(count int)
	requestChunks = func(count int) {
		if count == 0 {
			finishedCount++
			window.FinishDownload(Foreground, "peer", false)
			return
		}
		queueTime := loop.Now()
		window.Start(loop, Foreground, "peer", time.Second, func(finish func(bool)) {
			maxIdleTime = max(maxIdleTime, loop.Now().Sub(queueTime))
			idleTime = loop.Now().Add(max(0, idleTime.Sub(loop.Now())) + chunkTime)
			loop.AfterFunc(idleTime.Sub(loop.Now()), func() {
				finish(true)
				requestChunks(count - 1)
			})
		})
	}
	for range downloadCount {
		eventloop.Repeat(loop, pollInterval, func() bool {
			if _, isAdmitted := window.TryAdmitDownload(Foreground, []string{"peer"}, nil); !isAdmitted {
				return true
			}
			requestChunks(chunkCount)
			return false
		})
	}
	scheduler.RunFor(downloadCount * chunkCount * chunkTime * 11 / 10)
	if finishedCount != downloadCount || maxIdleTime > time.Second {
		t.Errorf("%d of %d downloads have finished, and one was idle for %v", finishedCount, downloadCount, maxIdleTime)
	}
}

// TestEachSourceFillsItsOwnLink lists the slow source first for every download. With one limit for both, the fast source's
// chunks would raise it, and the slow source's chunks would queue in front of its other messages.
func TestEachSourceFillsItsOwnLink(t *testing.T) {
	const downloadCount, chunkCount, roundTrip, pollInterval = 64, 200, 10 * time.Millisecond, 100 * time.Millisecond
	type link struct {
		chunkTime, busyTime, maxQueueTime time.Duration
		idleTime                          time.Time
	}
	links := map[string]*link{"slow": {chunkTime: 20 * time.Millisecond}, "fast": {chunkTime: 2 * time.Millisecond}}
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("downloads")
	var window Window
	var requestChunks func(source string, count int)
	requestChunks = func(source string, count int) {
		if count == 0 {
			window.FinishDownload(Foreground, source, false)
			return
		}
		window.Start(loop, Foreground, source, time.Second, func(finish func(bool)) {
			l := links[source]
			queueTime := max(0, l.idleTime.Sub(loop.Now()))
			l.idleTime, l.busyTime, l.maxQueueTime = loop.Now().Add(queueTime+l.chunkTime), l.busyTime+l.chunkTime, max(l.maxQueueTime, queueTime)
			loop.AfterFunc(queueTime+l.chunkTime+roundTrip, func() {
				finish(true)
				requestChunks(source, count-1)
			})
		})
	}
	for range downloadCount {
		eventloop.Repeat(loop, pollInterval, func() bool {
			source, isAdmitted := window.TryAdmitDownload(Foreground, []string{"slow", "fast"}, nil)
			if isAdmitted {
				requestChunks(source, chunkCount)
			}
			return !isAdmitted
		})
	}
	const duration = 15 * time.Second
	scheduler.RunFor(duration)
	for name, l := range links {
		if l.busyTime < duration*8/10 || l.maxQueueTime > targetDelay+roundTrip+2*l.chunkTime {
			t.Errorf("the %s link was busy for %v of %v, with a queue of up to %v", name, l.busyTime, duration, l.maxQueueTime)
		}
	}
}

// TestCopyYieldsToOtherMessages shares a link equally between a download and messages that need 70% of it.
func TestCopyYieldsToOtherMessages(t *testing.T) {
	const duration, step, chunkTime, burstInterval, burstTime = 20 * time.Second, time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 70 * time.Millisecond
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("downloads")
	var window Window
	// The backlogs are times on an idle link.
	var chunkBacklog, messageBacklog, maxMessageBacklog time.Duration
	var finishChunk func(isFull bool)
	chunkCount := 0
	requestChunk := func() {
		window.Start(loop, Foreground, "peer", time.Second, func(finish func(bool)) { chunkBacklog, finishChunk = chunkTime, finish })
	}
	requestChunk()
	eventloop.Repeat(loop, burstInterval, func() bool {
		messageBacklog += burstTime
		maxMessageBacklog = max(maxMessageBacklog, messageBacklog)
		return true
	})
	eventloop.Repeat(loop, step, func() bool {
		share := step
		if chunkBacklog > 0 && messageBacklog > 0 {
			share /= 2
		}
		chunkBacklog, messageBacklog = max(chunkBacklog-share, 0), max(messageBacklog-share, 0)
		if chunkBacklog == 0 && finishChunk != nil {
			finishChunk(true)
			finishChunk, chunkCount = nil, chunkCount+1
			requestChunk()
		}
		return true
	})
	scheduler.RunFor(duration)
	if copyTime := time.Duration(chunkCount) * chunkTime; maxMessageBacklog > 2*burstTime || copyTime < duration/10 {
		t.Errorf("messages queued for up to %v, and the download used the link for %v of %v", maxMessageBacklog, copyTime, duration)
	}
}

func TestFailedSourceLosesItsPreference(t *testing.T) {
	var window Window
	window.getSource("hung").extraChunks = 8
	candidates := []string{"healthy", "hung"}
	requireSource := func(failureCounts map[string]int, hasFailed bool, expected string) {
		t.Helper()
		source, isAdmitted := window.TryAdmitDownload(Foreground, candidates, failureCounts)
		if !isAdmitted || source != expected {
			t.Fatalf("got source %q and admission %t, expected %q", source, isAdmitted, expected)
		}
		window.FinishDownload(Foreground, source, hasFailed)
	}
	requireSource(map[string]int{"hung": 1}, false, "healthy")
	requireSource(map[string]int{"hung": 1, "healthy": 2}, false, "hung")
	requireSource(nil, true, "hung")
	requireSource(nil, false, "healthy")
}

func TestBackgroundDownloadsDelayNoForegroundOne(t *testing.T) {
	window := new(Window)
	admitAll := func(priority Priority) (count int) {
		for {
			if _, isAdmitted := window.TryAdmitDownload(priority, []string{"peer"}, nil); !isAdmitted {
				return count
			}
			count++
		}
	}
	backgroundCount := admitAll(Background)
	if foregroundCount := admitAll(Foreground); foregroundCount != backgroundCount || foregroundCount == 0 {
		t.Fatalf("%d foreground downloads were admitted, expected %d as in an empty window", foregroundCount, backgroundCount)
	}
	window.FinishDownload(Background, "peer", false)
	if count := admitAll(Background); count != 0 {
		t.Errorf("%d background downloads were admitted, expected none while the foreground ones fill the window", count)
	}
	window = new(Window)
	window.TryAdmitDownload(Foreground, []string{"peer"}, nil)
	if count := admitAll(Background); count != 0 {
		t.Errorf("%d background downloads were admitted beside one foreground download, expected none", count)
	}
}

func TestBackgroundChunksWaitForForegroundOnes(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("downloads")
	var window Window
	var actual [4]Priority
	startedCount := 0
	for _, priority := range []Priority{Background, Background, Foreground, Foreground} {
		window.Start(loop, priority, "peer", time.Second, func(func(bool)) {
			actual[startedCount] = priority
			startedCount++
		})
	}
	scheduler.RunFor(time.Minute)
	if expected := [...]Priority{Background, Foreground, Foreground, Background}; actual != expected {
		t.Errorf("the chunks started with the priorities %v, expected %v", actual, expected)
	}
}

func TestOneDownloadScalesItsChunksToALongLink(t *testing.T) {
	const duration, roundTrip = 20 * time.Second, 60 * time.Millisecond
	for _, link := range []struct {
		// chunkTime is that of the usual size, and laterChunkTime replaces it after the first second.
		chunkTime, laterChunkTime time.Duration
		expectedScale             int
	}{
		{400 * time.Microsecond, 400 * time.Microsecond, MaxChunkScale}, {4 * time.Millisecond, 4 * time.Millisecond, 5},
		{40 * time.Millisecond, 40 * time.Millisecond, 1}, {time.Millisecond, 40 * time.Millisecond, 1},
	} {
		scheduler := simulator.NewScheduler(1)
		loop := scheduler.NewProcess().NewLoop("downloads")
		var window Window
		window.SetRoundTrip("peer", roundTrip)
		scaleCounts := map[int]int{}
		var download func()
		download = func() {
			window.Start(loop, Foreground, "peer", time.Second, func(finish func(bool)) {
				scale, chunkTime := window.ComputeChunkScale("peer"), link.chunkTime
				if scheduler.Now() > time.Second {
					scaleCounts[scale]++
					chunkTime = link.laterChunkTime
				}
				loop.AfterFunc(roundTrip+time.Duration(scale)*chunkTime, func() {
					finish(true)
					download()
				})
			})
		}
		download()
		scheduler.RunFor(duration)
		expectedCount := scaleCounts[link.expectedScale]
		delete(scaleCounts, link.expectedScale)
		if expectedCount == 0 || len(scaleCounts) > 1 || scaleCounts[MaxChunkScale] > 1 {
			t.Errorf("link %v had %d chunks of the expected scale, and these others: %v", link, expectedCount, scaleCounts)
		}
		window.SetRoundTrip("peer", 0)
		if scale := window.ComputeChunkScale("peer"); scale != 1 {
			t.Errorf("a short link has the scale %d, expected 1", scale)
		}
	}
}

func TestDownloadsComeFromTheNearestSourceWithRoom(t *testing.T) {
	var window Window
	window.SetRoundTrip("near", 30*time.Millisecond)
	window.SetRoundTrip("distant", 70*time.Millisecond)
	var actual []string
	for {
		source, isAdmitted := window.TryAdmitDownload(Foreground, []string{"distant", "near"}, nil)
		if !isAdmitted {
			break
		}
		actual = append(actual, source)
	}
	if expected := []string{"near", "near", "distant", "distant"}; !slices.Equal(actual, expected) {
		t.Errorf("the sources are %v, expected %v", actual, expected)
	}
}

// stateCopyModel is an emptied node of the national target. Its 8 states of 250 MB come from other regions through one link.
type stateCopyModel struct {
	// linkTime is a usual chunk's time on the node's link. Busy machines add fixedTime and up to maxJitter to each request.
	linkTime, fixedTime, maxJitter time.Duration
}

// run returns the time of all copies, and the longest queue before the link.
func (m stateCopyModel) run() (duration, maxQueueTime time.Duration) {
	const stateCount, chunkCount, snapshotTime, diskTime, pollInterval = 8, 477, 5 * time.Second, 3 * time.Millisecond, 100 * time.Millisecond
	roundTrips := map[string]time.Duration{}
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("downloads")
	var window Window
	var idleTime time.Duration
	var requestChunks func(source string, count int)
	requestChunks = func(source string, count int) {
		if count <= 0 {
			window.FinishDownload(Foreground, source, false)
			duration = scheduler.Now()
			return
		}
		window.Start(loop, Foreground, source, time.Second, func(finish func(bool)) {
			scale := window.ComputeChunkScale(source)
			loop.AfterFunc(roundTrips[source]+m.fixedTime+scheduler.DrawDuration(0, m.maxJitter), func() {
				queueTime := max(0, idleTime-scheduler.Now())
				idleTime, maxQueueTime = scheduler.Now()+queueTime+time.Duration(scale)*m.linkTime, max(maxQueueTime, queueTime)
				loop.AfterFunc(idleTime-scheduler.Now()+time.Duration(scale)*diskTime, func() {
					finish(true)
					requestChunks(source, count-scale)
				})
			})
		})
	}
	for index := range stateCount {
		near, distant := fmt.Sprint("near-", index%4), fmt.Sprint("distant-", index%4)
		roundTrips[near], roundTrips[distant] = 60*time.Millisecond, 70*time.Millisecond
		window.SetRoundTrip(near, roundTrips[near])
		window.SetRoundTrip(distant, roundTrips[distant])
		eventloop.Repeat(loop, pollInterval, func() bool {
			source, isAdmitted := window.TryAdmitDownload(Foreground, []string{distant, near}, nil)
			if isAdmitted {
				loop.AfterFunc(snapshotTime, func() { requestChunks(source, chunkCount) })
			}
			return !isAdmitted
		})
	}
	scheduler.RunFor(time.Hour)
	return duration, maxQueueTime
}

// TestBusyMachinesDoNotSlowTheCopyOfStates leaves 20 of the 60 s of a repair to the start of the node and to the replay.
func TestBusyMachinesDoNotSlowTheCopyOfStates(t *testing.T) {
	const linkTime, maxDuration = 4 * time.Millisecond, 40 * time.Second
	for _, model := range []stateCopyModel{
		{linkTime, 0, 0}, {linkTime, 0, 40 * time.Millisecond}, {linkTime, 0, 80 * time.Millisecond},
		{linkTime, 20 * time.Millisecond, 0}, {linkTime, 20 * time.Millisecond, 40 * time.Millisecond},
	} {
		duration, maxQueueTime := model.run()
		t.Logf("a fixed time of %v and a jitter of %v: %v, and a queue of up to %v", model.fixedTime, model.maxJitter, duration, maxQueueTime)
		if duration > maxDuration {
			t.Errorf("the copies took %v, expected at most %v", duration, maxDuration)
		}
	}
}

func TestJitterAllowsOnlyAShortQueueBeforeASlowLink(t *testing.T) {
	const linkTime, queueTimeLimit = 40 * time.Millisecond, 200 * time.Millisecond
	for _, maxJitter := range []time.Duration{0, 80 * time.Millisecond} {
		duration, maxQueueTime := stateCopyModel{linkTime, 0, maxJitter}.run()
		t.Logf("with a jitter of %v: %v, and a queue of up to %v", maxJitter, duration, maxQueueTime)
		if maxQueueTime > queueTimeLimit {
			t.Errorf("with a jitter of %v the queue reached %v, expected at most %v", maxJitter, maxQueueTime, queueTimeLimit)
		}
	}
}
