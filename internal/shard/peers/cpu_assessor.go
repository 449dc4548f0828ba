package peers

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// waitsPerLatency is about the number of times that the operation behind a Latency waits for a core.
const waitsPerLatency = 6

// cpuAssessor holds the measurements behind Condition.IsStarved.
type cpuAssessor struct {
	sampler     loadSampler
	starvation  starvation
	isMeasuring bool
	// report is what the heartbeats carry. It is immutable, and nil before the first sample.
	report *wire.CpuLoad
}

func computeCPUDelay(report *wire.CpuLoad) time.Duration {
	return waitsPerLatency * decodeLoad(report).wait
}

// assessCPU is called at each tick.
func (m *Monitor) assessCPU() {
	a, now := &m.cpu, m.options.Loop.Now()
	a.sampler.recordTick(now, eventloop.ComputeTickDelay(now, heartbeatInterval))
	switch {
	case a.isMeasuring || !a.sampler.isSampleDue():
	case m.options.MeasureCPU == nil:
		m.recordUsage(cpumeter.Usage{SpareCores: 1})
	default:
		var usage cpumeter.Usage
		a.isMeasuring = true
		m.options.Loop.Go(func() { usage = m.options.MeasureCPU() }, func() {
			a.isMeasuring = false
			m.recordUsage(usage)
		})
	}
}

func (m *Monitor) recordUsage(usage cpumeter.Usage) {
	a := &m.cpu
	var peers []peerLoad
	for _, current := range *m.remotes.Load() {
		if state := current.state.Load(); state.isConnected && len(current.shards) > 0 && !state.heartbeat.GetIsStopping() {
			peers = append(peers, decodePeerLoad(state.heartbeat.GetCpuLoad()))
		}
	}
	wasStarved := a.starvation.isStarved
	sample := a.sampler.finishSample(m.options.Loop.Now(), usage, wasStarved)
	a.starvation.observe(m.readClock(), sample, a.sampler.mean, peers)
	a.report = a.sampler.encodeMeans(a.starvation.isStarved)
	switch {
	case a.starvation.isStarved && !wasStarved:
		m.options.Logger.Warn("this node is starved of CPU time; its shards and callers move to its peers",
			"wait", sample.wait.Round(time.Millisecond), "used_millicores", int(1000*sample.UsedCores))
	case wasStarved && !a.starvation.isStarved:
		m.options.Logger.Info("this node is no longer starved of CPU time", "return_delay", a.starvation.returnDelay)
	}
}
