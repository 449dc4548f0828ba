package admission

import (
	"testing"
	"time"
)

// countShedReads offers 4 cores 60,000 reads a second for 5 s, while calls wait 10 ms in their sockets and for a core. Of each four probes,
// quickCount find an idle core.
func countShedReads(quickCount int) (shedCount int) {
	const meanWait, readsPerMillisecond = 10 * time.Millisecond, 60
	meter, now := new(waitMeter), testStart
	p := newMeteredPolicy(func() time.Duration { return meanWait }, getNoWait)
	p.saturation = &meter.saturation
	for probeIndex := 0; now.Sub(testStart) < 5*time.Second; probeIndex++ {
		probeWait := 2 * meanWait
		if probeIndex%4 < quickCount {
			probeWait = 0
		}
		for range (probeInterval + probeWait) / time.Millisecond {
			now = now.Add(time.Millisecond)
			for range readsPerMillisecond {
				if p.ShouldShed(now, Token{}, ClassLookup, meanWait) {
					shedCount++
				}
			}
		}
		meter.recordProbe(now.Add(-probeWait), now)
	}
	return shedCount
}

func TestShortWaitsShedNoReadWhileCoresAreOftenIdle(t *testing.T) {
	if count := countShedReads(3); count > 0 {
		t.Errorf("%d reads are shed although three of four probes find an idle core, expected none", count)
	}
	if count := countShedReads(0); count < 150_000 {
		t.Errorf("%d of 300,000 reads are shed although no probe finds an idle core, expected most", count)
	}
}

func TestSaturationLastsFromAStandingQueueUntilCoresAreIdle(t *testing.T) {
	s, now := new(saturation), testStart
	for _, step := range []struct {
		name             string
		hasStandingQueue bool
		usageRatio       float64
		// shedRate is in calls per second, on 4 cores.
		shedRate float64
		isActive bool
	}{
		{"busy cores that keep up", false, 0.95, 0, false},
		{"a standing queue", true, 1, 0, true},
		{"refusals that keep the queue short", false, 0.9, 1000, true},
		{"so many refusals that cores are idle", false, 0.65, 500_000, true},
		{"a quarter of the cores idle, and few refusals", false, 0.75, 5000, false},
		{"a standing queue on a node that is granted little CPU time", true, 0.3, 0, true},
		{"its end", false, 0.3, 0, false},
	} {
		for range 2 * time.Second / measurementInterval {
			now = now.Add(measurementInterval)
			s.shedCount.Add(int64(step.shedRate * measurementInterval.Seconds()))
			s.observeUsage(now, measurementInterval, time.Duration(4*step.usageRatio*float64(measurementInterval)), 4)
			if step.hasStandingQueue {
				s.extend(now)
			}
		}
		if s.isActive(now) != step.isActive {
			t.Errorf("after 2 s of %s, isActive is %t, expected %t", step.name, s.isActive(now), step.isActive)
		}
	}
}
