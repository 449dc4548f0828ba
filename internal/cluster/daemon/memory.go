package daemon

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxUnscannedHeadroomBytes limits the headroom that account arrays and indexes earn. The collector does
	// not scan them, so more would only cost memory and page faults. See journal/memory.md.
	maxUnscannedHeadroomBytes = 512 << 20
	// A process that allocates quickly gets the headroom for targetGCInterval, up to half of its live heap. Its rate is a moving
	// average over that time too.
	targetGCInterval = 4 * time.Second
	// A collection's CPU time is proportional to the live memory with pointers, which in a node is mostly that of open calls. Each such
	// byte earns markingHeadroomFactor more, up to 1 / markingBudgetDivisor of the budget. See journal/cost-of-a-waiting-call.md.
	markingHeadroomFactor, markingBudgetDivisor = 8, 8
	// minLiveBytes is the heap size below which the runtime's goal no longer shrinks.
	minLiveBytes   = 4 << 20
	gcTuneInterval = 100 * time.Millisecond
)

// gcHeadroomBytes is the least allocation between two collections. With the default of GOGC=100, a
// process with a small heap that receives blocks would collect many times a second.
var gcHeadroomBytes = map[wire.Role]uint64{wire.RoleOrderer: 64 << 20, wire.RoleNode: 256 << 20, wire.RoleProver: 64 << 20}

// computeGCHeadroom returns the bytes that a process may allocate between two collections.
func computeGCHeadroom(role wire.Role, liveBytes, scannedBytes uint64, allocatedBytesPerSecond float64) uint64 {
	unscannedLimit := max(maxUnscannedHeadroomBytes, uint64(allocatedBytesPerSecond*targetGCInterval.Seconds()))
	return max(gcHeadroomBytes[role], min(liveBytes/2, unscannedLimit), scannedBytes/2)
}

// computeMarkingHeadroom returns the least headroom at which a collection that scans markedBytes has a constant cost for each call,
// however long calls wait.
func computeMarkingHeadroom(role wire.Role, markedBytes, budgetBytes uint64) uint64 {
	if role != wire.RoleNode {
		return 0
	}
	return min(markingHeadroomFactor*markedBytes, budgetBytes/markingBudgetDivisor, maxCallBytes)
}

// tuneGarbageCollector adapts the collector's percentage to the live heap and the rate of allocation, unless GOGC is set.
func tuneGarbageCollector(loop eventloop.Loop, role wire.Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gomemlimit:bytes"},
	}
	var currentPercent int
	var allocatedBytes, cycleCount, markedBytes uint64
	var allocatedBytesPerSecond float64
	eventloop.Repeat(loop, gcTuneInterval, func() bool {
		metrics.Read(sample)
		newBytes := sample[2].Value.Uint64() - allocatedBytes
		allocatedBytes += newBytes
		allocatedBytesPerSecond += (float64(newBytes) - allocatedBytesPerSecond*gcTuneInterval.Seconds()) / targetGCInterval.Seconds()
		liveBytes := max(sample[0].Value.Uint64(), minLiveBytes)
		headroomBytes := computeGCHeadroom(role, liveBytes, sample[1].Value.Uint64(), allocatedBytesPerSecond)
		// The scanned heap includes the garbage since the last collection.
		if count := sample[3].Value.Uint64(); count != cycleCount {
			cycleCount, markedBytes = count, sample[1].Value.Uint64()
		}
		headroomBytes = max(headroomBytes, computeMarkingHeadroom(role, markedBytes, sample[4].Value.Uint64()))
		percent := max(1, int(100*headroomBytes/liveBytes))
		// SetGCPercent stops the world, so a change below a quarter is skipped.
		if 4*max(percent-currentPercent, currentPercent-percent) > percent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		return true
	})
}
