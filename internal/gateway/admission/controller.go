package admission

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
	c := &Controller{
		policy: NewPolicy(memoryBytes, coreCount, startWaitMeter(draining, metrics)), slots: newNodeSlots(coreCount), draining: draining,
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

// CountLimit records that a limit has applied.
func (c *Controller) CountLimit(cause Cause) { c.limitCounts.WithLabelValues(string(cause)).Inc() }

// startWaitMeter returns a function that returns the mean wait of a goroutine for a core since its previous call.
func startWaitMeter(ctx context.Context, metrics promauto.Factory) func() time.Duration {
	waitSeconds := metrics.NewGauge(prometheus.GaugeOpts{
		Name: "pollard_api_scheduler_wait_seconds", Help: "Mean wait of a goroutine for a core. From 6 ms, the node sheds load.",
	})
	meter := new(waitMeter)
	go meter.runProbes(ctx)
	return func() time.Duration {
		wait := meter.measureWait()
		waitSeconds.Set(wait.Seconds())
		return wait
	}
}
