package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
)

const (
	probeInterval = 5 * time.Millisecond
	// measurementInterval is the least time over which the waits are averaged.
	measurementInterval = 20 * time.Millisecond
	// A probe that waits for targetProbeWait has found no spare core. The mean goroutine waits half as long.
	targetProbeWait = 2 * spareCoreWait
)

// waitMeter measures how long goroutines wait for a core, in two ways.
//
// The runtime's histogram includes the wait of a thread for the operating system. But most of its samples are handoffs,
// which skip the run queue, so its mean stays low while the goroutines that read the network wait for 50 ms. A probe
// therefore waits in the global run queue, as those do. See journal/overload.md.
type waitMeter struct {
	// wait is the newest measurement, as a time.Duration. The fields below saturation belong to runProbes.
	wait atomic.Int64
	// saturation gets the run queue's state and the CPU usage.
	saturation saturation
	// runQueue follows the probes. A host that withholds CPU time raises the mean wait, but leaves many probes quick while cores are idle.
	runQueue congestion.QueueDetector
	// probeSum is the total wait of probeCount probes since the last measurement.
	probeSum   time.Duration
	probeCount int
	// previousSum, in seconds, and previousCount are the histogram's totals at the last measurement.
	previousSum, previousCount float64
}

func (m *waitMeter) runProbes(ctx context.Context) {
	measuredAt, previousCPUTime := time.Now(), readCPUTime()
	for ticks := time.Tick(probeInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		runtime.Gosched()
		m.recordProbe(start, time.Now())
		if time.Since(measuredAt) >= measurementInterval {
			m.wait.Store(int64(m.measureWait()))
			now, cpuTime := time.Now(), readCPUTime()
			m.saturation.observeUsage(now, now.Sub(measuredAt), cpuTime-previousCPUTime, runtime.GOMAXPROCS(0))
			measuredAt, previousCPUTime = now, cpuTime
		}
	}
}

func (m *waitMeter) recordProbe(start, end time.Time) {
	m.probeSum += end.Sub(start)
	m.probeCount++
	m.runQueue.ObserveQueue(end, end.Sub(start) >= targetProbeWait)
	if m.runQueue.IsStanding() {
		m.saturation.extend(end)
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (m *waitMeter) getWait() time.Duration { return time.Duration(m.wait.Load()) }

// measureWait returns the mean wait since its previous call.
func (m *waitMeter) measureWait() time.Duration {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	histogram := sample[0].Value.Float64Histogram()
	var count, sum float64
	for bucket, bucketCount := range histogram.Counts {
		count += float64(bucketCount)
		sum += float64(bucketCount) * max(histogram.Buckets[bucket], 0)
	}
	meanSeconds := (sum - m.previousSum) / max(count-m.previousCount, 1)
	m.previousCount, m.previousSum = count, sum
	// A probe waits for the whole queue, and the mean goroutine in it for half.
	probeWait := m.probeSum / time.Duration(max(m.probeCount, 1))
	m.probeSum, m.probeCount = 0, 0
	return max(time.Duration(meanSeconds*float64(time.Second)), probeWait/2)
}
