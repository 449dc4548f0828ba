package daemon

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// minGCPercent applies to a large heap, which is mostly account arrays that the collector does not scan.
	minGCPercent = 50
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
	sample, currentPercent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	eventloop.Repeat(loop, gcTuneInterval, func() bool {
		metrics.Read(sample)
		percent := max(minGCPercent, int(100*gcHeadroomBytes[role]/max(sample[0].Value.Uint64(), minLiveBytes)))
		// SetGCPercent stops the world, so a change below a quarter is skipped.
		if 4*max(percent-currentPercent, currentPercent-percent) > percent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		return true
	})
}
