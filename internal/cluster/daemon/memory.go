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
	// minLiveBytes is the heap size below which the runtime's goal no longer shrinks.
	minLiveBytes   = 4 << 20
	gcTuneInterval = 100 * time.Millisecond
)

// gcHeadroomBytes is the least allocation between two collections. With the default of GOGC=100, a
// process with a small heap that receives blocks would collect many times a second.
var gcHeadroomBytes = map[wire.Role]uint64{wire.RoleOrderer: 64 << 20, wire.RoleNode: 256 << 20, wire.RoleProver: 64 << 20}

// tuneGarbageCollector adapts the collector's percentage to the live heap, unless GOGC is set.
func tuneGarbageCollector(loop eventloop.Loop, role wire.Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample, currentPercent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}, 0
	eventloop.Repeat(loop, gcTuneInterval, func() bool {
		metrics.Read(sample)
		liveBytes, scannedBytes := max(sample[0].Value.Uint64(), minLiveBytes), sample[1].Value.Uint64()
		headroomBytes := max(gcHeadroomBytes[role], min(liveBytes/2, maxUnscannedHeadroomBytes), scannedBytes/2)
		percent := max(1, int(100*headroomBytes/liveBytes))
		// SetGCPercent stops the world, so a change below a quarter is skipped.
		if 4*max(percent-currentPercent, currentPercent-percent) > percent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		return true
	})
}
