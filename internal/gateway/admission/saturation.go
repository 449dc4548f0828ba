package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// saturationTime is how long saturation outlasts its last evidence. It is also the time constant of the CPU usage.
	saturationTime = 500 * time.Millisecond
	// saturatedUsageRatio is the least share of its cores that a node with a real excess would use if it served every call.
	// maxUsageRatio limits that estimate, so that the average soon follows the end of a flood.
	saturatedUsageRatio, maxUsageRatio = 0.8, 1.5
	// servedCallCost is the CPU time of a single read, which is the cheapest call.
	servedCallCost = 10 * time.Microsecond
)

// saturation tells whether delays mean that the node has too much work. Stalls of the host cause the same delays while cores are idle.
//
// It begins with a standing queue, in the sockets of a loop or before the cores. Refusals then keep the queues short, so it lasts for as
// long as the cores would be busy without them. See journal/shedding-beside-idle-cores.md.
type saturation struct {
	// end is nil before the first standing queue.
	end atomic.Pointer[time.Time]
	// shedCount is the number of calls that were refused since the last observeUsage.
	shedCount atomic.Int64
	// usageRatio is a moving average. It belongs to the caller of observeUsage.
	usageRatio float64
}

// isActive is true for a nil saturation.
func (s *saturation) isActive(now time.Time) bool {
	if s == nil {
		return true
	}
	end := s.end.Load()
	return end != nil && now.Before(*end)
}

// extend records evidence at now. It is safe for concurrent use.
func (s *saturation) extend(now time.Time) {
	if !s.isActive(now.Add(saturationTime - measurementInterval)) {
		s.end.Store(new(now.Add(saturationTime)))
	}
}

// observeUsage takes the CPU time that the process has used in the interval before now.
func (s *saturation) observeUsage(now time.Time, interval, cpuTime time.Duration, coreCount int) {
	demand := cpuTime + time.Duration(s.shedCount.Swap(0))*servedCallCost
	ratio := min(float64(demand)/float64(interval)/float64(coreCount), maxUsageRatio)
	s.usageRatio = ratio + (s.usageRatio-ratio)*math.Exp(-float64(interval)/float64(saturationTime))
	if s.usageRatio >= saturatedUsageRatio && s.isActive(now) {
		s.extend(now)
	}
}
