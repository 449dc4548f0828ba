package detector

import (
	"testing"
	"time"
)

const tick = 25 * time.Millisecond

func advance(target interface{ Tick(time.Duration) }, duration time.Duration) {
	for range duration / tick {
		target.Tick(tick)
	}
}

func TestTimeoutFollowsGapsButNotOutages(t *testing.T) {
	silence := &Silence{MinTimeout: 100 * time.Millisecond, MaxTimeout: time.Second}
	if !silence.IsSilent() {
		t.Error("a peer that was never observed is not silent")
	}
	silence.Observe()
	for _, step := range []struct {
		gap      time.Duration
		count    int
		isSilent bool
		timeout  time.Duration
	}{
		{gap: tick, count: 10, timeout: 100 * time.Millisecond},
		{gap: 5 * time.Second, count: 1, isSilent: true, timeout: 100 * time.Millisecond},
		{gap: 0, count: 3, timeout: 100 * time.Millisecond},
		{gap: 600 * time.Millisecond, count: 1, isSilent: true, timeout: 100 * time.Millisecond},
		{gap: tick, count: 16, timeout: 100 * time.Millisecond},
		{gap: 200 * time.Millisecond, count: 1, isSilent: true, timeout: 400 * time.Millisecond},
		{gap: 300 * time.Millisecond, count: 1, timeout: 600 * time.Millisecond},
		{gap: 900 * time.Millisecond, count: 1, isSilent: true, timeout: time.Second},
		{gap: tick, count: 3000, timeout: 100 * time.Millisecond},
	} {
		for range step.count {
			advance(silence, step.gap)
			if silence.IsSilent() != step.isSilent {
				t.Fatalf("after a gap of %v, IsSilent is %t", step.gap, !step.isSilent)
			}
			silence.Observe()
		}
		if timeout := silence.GetTimeout(); timeout != step.timeout {
			t.Errorf("after a gap of %v, the timeout is %v, expected %v", step.gap, timeout, step.timeout)
		}
	}
	silence.Expire()
	if !silence.IsSilent() {
		t.Error("an expired peer is not silent")
	}
}

func TestLatencyRisesOnlyWhenItLasts(t *testing.T) {
	var latency Latency
	for _, step := range []struct{ sample, duration, expected time.Duration }{
		{time.Millisecond, time.Second, time.Millisecond},
		{time.Second, latencyWindow / 2, time.Millisecond},
		{time.Second, 2 * latencyWindow, time.Second},
		{2 * time.Millisecond, tick, 2 * time.Millisecond},
	} {
		for range step.duration / tick {
			latency.Observe(step.sample)
			latency.Tick(tick)
		}
		if latency.Get() != step.expected {
			t.Errorf("after %v of samples of %v, the latency is %v, expected %v", step.duration, step.sample, latency.Get(), step.expected)
		}
	}
}

func TestOutlierNeedsBothRatioAndMargin(t *testing.T) {
	for _, example := range []struct {
		latency, other time.Duration
		expected       bool
	}{
		{40 * time.Millisecond, time.Millisecond, false},
		{60 * time.Millisecond, time.Millisecond, true},
		{4 * time.Second, 2 * time.Second, false},
		{5 * time.Second, 2 * time.Second, true},
	} {
		if IsOutlier(example.latency, example.other) != example.expected {
			t.Errorf("IsOutlier(%v, %v) is %t", example.latency, example.other, !example.expected)
		}
	}
}

func TestTimeoutsWidenOnlyWhileMostPeersHaveRepeatedOutages(t *testing.T) {
	var peers []*Silence
	for range 3 {
		peers = append(peers, &Silence{MinTimeout: 100 * time.Millisecond, MaxTimeout: 400 * time.Millisecond})
	}
	// In each round, the first stalledCount peers send one message, and the others one on each tick.
	for _, step := range []struct {
		stalledCount, roundCount int
		roundTime, expected      time.Duration
	}{
		{0, 1, time.Second, 0},
		{1, 20, time.Second, 0},
		{3, 1, time.Second, 0},
		{2, 20, time.Second, 3200 * time.Millisecond},
		{3, 20, 9 * time.Second, 6400 * time.Millisecond},
		{0, 9, time.Second, 6400 * time.Millisecond},
		{0, 2, time.Second, 0},
	} {
		for range step.roundCount {
			for index, peer := range peers {
				for range step.roundTime / tick {
					peer.Tick(tick)
					if index >= step.stalledCount {
						peer.Observe()
					}
				}
				peer.Observe()
			}
		}
		widened := WidenTimeouts(peers, func(peer *Silence) *Silence { return peer })
		if timeout := peers[2].GetTimeout(); widened != step.expected || timeout != max(widened, peers[2].MinTimeout) {
			t.Errorf("after %+v, WidenTimeouts returns %v and the last peer's timeout is %v", step, widened, timeout)
		}
	}
}

func TestSecondFalseTimeoutDoublesTheMargin(t *testing.T) {
	s := Silence{MinTimeout: 125 * time.Millisecond, MaxTimeout: 2 * time.Second}
	s.Observe()
	for _, step := range []struct{ gap, expected time.Duration }{{150 * time.Millisecond, 300 * time.Millisecond}, {400 * time.Millisecond, 1600 * time.Millisecond}} {
		s.Tick(step.gap)
		s.Observe()
		if s.GetTimeout() != step.expected {
			t.Errorf("after a gap of %v the timeout is %v, expected %v", step.gap, s.GetTimeout(), step.expected)
		}
	}
}
