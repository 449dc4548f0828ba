package admission

import (
	"context"
	"runtime"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
)

// Controller connects a node's Policy to the clock, the scheduler and the metrics.
type Controller struct {
	policy *Policy
	slots  nodeSlots
	// draining ends every delay.
	draining    context.Context
	limitCounts *prometheus.CounterVec
}

// NewController returns the controller of a node whose open calls may hold memoryBytes.
func NewController(draining context.Context, memoryBytes int64, metrics promauto.Factory) *Controller {
	coreCount := runtime.GOMAXPROCS(0)
	meter := startWaitMeter(draining, metrics)
	policy := NewPolicy(memoryBytes, coreCount, Meter{GetCoreWait: meter.getWait, GetProverWait: func() time.Duration { return 0 }})
	policy.saturation = &meter.saturation
	c := &Controller{
		policy: policy, slots: newNodeSlots(coreCount), draining: draining,
		limitCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "pollard_api_limited_total", Help: "Calls, batches, tasks and connections that a limit of the node refused or delayed.",
		}, []string{"cause"}),
	}
	for class, limits := range classes {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "pollard_api_capacity_used_ratio", Help: "Memory that a class of calls holds, as a share of the budget for all calls.",
			ConstLabels: prometheus.Labels{"class": limits.name},
		}, func() float64 {
			return float64(c.policy.memory.classBytes[class].Load()) / float64(c.policy.memory.limitBytes.Load())
		})
	}
	return c
}

// SetMemoryLimit changes the memory that open calls may hold. Those that are open keep theirs.
func (c *Controller) SetMemoryLimit(bytes int64) { c.policy.memory.limitBytes.Store(bytes) }

// SetProverMeter sets Meter.GetProverWait. It must precede the first call.
func (c *Controller) SetProverMeter(getWait func() time.Duration) {
	c.policy.meter.GetProverWait = getWait
}

// SetCongestionMeters sets the meters of the node's forwards and of its point reads. It must precede the first call.
func (c *Controller) SetCongestionMeters(forwards, reads *congestion.Meter, metrics promauto.Factory) {
	c.policy.forwards, c.policy.reads = forwards, reads
	for kind, meter := range map[string]*congestion.Meter{"operations": forwards, "reads": reads} {
		metrics.NewCounterFunc(prometheus.CounterOpts{
			Name: "pollard_api_congestions_total", Help: "Periods in which most admitted requests of a kind were late. A busy node then refuses the excess.",
			ConstLabels: prometheus.Labels{"kind": kind},
		}, func() float64 { return float64(meter.CountPeriods()) })
	}
}

// ErrOverload is the error of a call that ShouldShed refuses.
var ErrOverload = connect.NewError(connect.CodeResourceExhausted, "this node is short of CPU: retry later")

// ObserveStandingQueue records that the input of a server's loop is a standing queue.
func (c *Controller) ObserveStandingQueue(now time.Time) { c.policy.saturation.extend(now) }

// ObserveCancellations is Policy.ObserveCancellations.
func (c *Controller) ObserveCancellations(now time.Time, queueDelay time.Duration) {
	c.policy.ObserveCancellations(now, queueDelay)
}

// ShouldShed is Policy.ShouldShed. It must precede AdmitInline, and a call that it refuses holds nothing.
func (c *Controller) ShouldShed(now time.Time, token Token, class Class, queueDelay time.Duration) bool {
	return c.policy.ShouldShed(now, token, class, queueDelay)
}

// CountShedCalls records that count calls have been refused after ShouldShed.
func (c *Controller) CountShedCalls(count int) {
	c.policy.saturation.shedCount.Add(int64(count))
	c.limitCounts.WithLabelValues(string(CauseCPU)).Add(float64(count))
}

// CountLimit records that a limit has applied.
func (c *Controller) CountLimit(cause Cause) { c.limitCounts.WithLabelValues(string(cause)).Inc() }

func startWaitMeter(ctx context.Context, metrics promauto.Factory) *waitMeter {
	meter := new(waitMeter)
	go meter.runProbes(ctx)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_api_scheduler_wait_seconds", Help: "Mean wait of a goroutine for a core. While no core is idle, the node sheds reads from 3 ms and payments from 6 ms.",
	}, func() float64 { return meter.getWait().Seconds() })
	return meter
}
