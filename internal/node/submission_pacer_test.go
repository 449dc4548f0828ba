package node

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

func TestOnlyCallsBesideOpenOnesWaitForTheInterval(t *testing.T) {
	for _, test := range []struct {
		name string
		// updates answer each call of two operations before the next one arrives.
		updates  []receipt.Update
		expected []int
	}{
		{"finished calls", []receipt.Update{{}, {Last: true}, {Last: true}}, []int{0, 1, 2, 3, 4, 5, 6, 40}},
		{"open calls", []receipt.Update{{}, {Last: true}}, []int{0, 1, 3, 13, 40}},
	} {
		scheduler := simulator.NewScheduler(1)
		loop := scheduler.NewProcess().NewLoop("")
		startTime := loop.Now()
		var releaseSeconds []int
		p := &submissionPacer{loop: loop, release: func() {
			releaseSeconds = append(releaseSeconds, int(loop.Now().Sub(startTime).Round(time.Second).Seconds()))
		}}
		for _, pauseSeconds := range []int{1, 1, 1, 1, 1, 1, 34, 20} {
			deliver := p.trackCall(2, func([]receipt.Update) {})
			p.requestRelease(loop.Now(), 10*time.Second)
			for update := range slices.Chunk(test.updates, 1) {
				deliver(update)
			}
			scheduler.RunFor(time.Duration(pauseSeconds) * time.Second)
		}
		if !slices.Equal(releaseSeconds, test.expected) {
			t.Errorf("%s were released after %v s, expected %v s", test.name, releaseSeconds, test.expected)
		}
	}
}

func TestShortestIntervalOfABatchReleasesIt(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	loop := scheduler.NewProcess().NewLoop("")
	releaseCount := 0
	p := &submissionPacer{loop: loop, release: func() { releaseCount++ }}
	// These calls stay open. The last release leaves no call queued, and expects eight.
	for range 8 {
		p.requestRelease(loop.Now(), 0)
	}
	releaseCount = 0
	p.requestRelease(loop.Now(), 8*time.Second)
	p.requestRelease(loop.Now(), 2*time.Second)
	p.requestRelease(loop.Now(), 8*time.Second)
	for _, expectedCount := range []int{0, 1, 1, 1, 1, 1, 1} {
		scheduler.RunFor(1500 * time.Millisecond)
		if releaseCount != expectedCount {
			t.Fatalf("releaseCount is %d, expected %d", releaseCount, expectedCount)
		}
	}
}

func TestRoutingIntervalFollowsTheFanOutAndTheAwaitedReceipt(t *testing.T) {
	for _, test := range []struct {
		operationCount, shardCount int
		wait                       receipt.Wait
		expected                   time.Duration
	}{
		{1, 64, receipt.WaitAccepted, pendingRoutingInterval},
		{2, 64, receipt.WaitOutcome, 0},
		{1, 1, receipt.WaitFinal, minFinalRoutingInterval},
		{100, 1, receipt.WaitFinal, 0},
		{100, 64, receipt.WaitFinal, maxFinalRoutingInterval},
		{8192, 64, receipt.WaitFinal, 0},
	} {
		if interval := new(submissionPacer).chooseInterval(time.Unix(1, 0), test.operationCount, test.shardCount, &receipt.Options{Wait: test.wait, Timeout: time.Second}); interval != test.expected {
			t.Errorf("the interval of %+v is %v", test, interval)
		}
	}
}

func TestBatchThatAwaitsPendingReceiptsWaitsOnlyOnABusyNode(t *testing.T) {
	p, now := new(submissionPacer), time.Unix(1, 0)
	for _, phase := range []struct {
		operationsPerMillisecond int
		expected                 time.Duration
	}{{20, 0}, {100, 5 * time.Millisecond}, {1000, maxFinalRoutingInterval}, {20, 0}} {
		var interval time.Duration
		for range 3 * rateWindow / time.Millisecond {
			now = now.Add(time.Millisecond)
			interval = p.chooseInterval(now, phase.operationsPerMillisecond, 64, &receipt.Options{Wait: receipt.WaitOutcome, Timeout: time.Second})
		}
		if interval != phase.expected {
			t.Errorf("the interval at %d operations a millisecond is %v, expected %v", phase.operationsPerMillisecond, interval, phase.expected)
		}
	}
}

func TestCallWithAShortTimeoutDoesNotWait(t *testing.T) {
	if interval := new(submissionPacer).chooseInterval(time.Unix(1, 0), 1, 64, &receipt.Options{Timeout: 30 * time.Millisecond}); interval != 0 {
		t.Errorf("the interval is %v, expected 0", interval)
	}
}
