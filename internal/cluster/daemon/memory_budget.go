package daemon

import (
	"log/slog"
	"math"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

const (
	// defaultBudgetRatio leaves part of the container's or machine's memory to the kernel's buffers and mapped files.
	defaultBudgetRatio = 0.8
	// unknownMemoryBytes applies on a system that does not report its memory.
	unknownMemoryBytes = 16 << 30
	// Open calls get a quarter of the budget, within these bounds. The lower one holds a full batch of plain transfers.
	minCallBytes, maxCallBytes = 48 << 20, 4 << 30
	// connectionBytes covers the goroutines, TLS state and buffers of a connection.
	connectionBytes = 96 << 10
)

// memoryBudget is the memory, in bytes, that a node stays within.
type memoryBudget int64

// applyMemoryBudget returns GOMEMLIMIT, which it first sets to the default if the environment has not.
func applyMemoryBudget(logger *slog.Logger) memoryBudget {
	bytes := debug.SetMemoryLimit(-1)
	if bytes == math.MaxInt64 {
		available, err := memlimit.FromSystem()
		if err != nil {
			available = unknownMemoryBytes
		}
		// An error means that no container limits the process.
		if limit, err := memlimit.FromCgroup(); err == nil {
			available = min(available, limit)
		}
		bytes = int64(defaultBudgetRatio * float64(available))
		debug.SetMemoryLimit(bytes)
	}
	logger.Info("memory budget", "mib", bytes>>20)
	return memoryBudget(bytes)
}

// computeCallBytes returns what open calls may hold. It is less than a quarter when the heap is large.
func (b memoryBudget) computeCallBytes(liveHeapBytes int64) int64 {
	return max(min(int64(b)/4, int64(b)-liveHeapBytes, maxCallBytes), minCallBytes)
}

// computeMaxConnections gives connections another quarter of the budget.
func (b memoryBudget) computeMaxConnections() int {
	return int(max(b/4, minCallBytes) / connectionBytes)
}

// followLiveHeap calls setCallBytes periodically.
func (b memoryBudget) followLiveHeap(loop eventloop.Loop, setCallBytes func(int64)) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	eventloop.Repeat(loop, gcTuneInterval, func() bool {
		metrics.Read(sample)
		setCallBytes(b.computeCallBytes(int64(sample[0].Value.Uint64())))
		return true
	})
}
