package daemon

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const dataDirectoryPollInterval = 500 * time.Millisecond

// watchDataDirectory fails a process that has lost its data directory, even if it writes nothing. It never returns, which
// keeps the garbage collector from closing the directory's lock.
func (d *daemon) watchDataDirectory() {
	for range time.Tick(dataDirectoryPollInterval) {
		if err := d.data.CheckPresent(); err != nil {
			d.loop.Fail(err)
		}
	}
}

func (d *daemon) registerDiskMetrics() {
	addGauge := func(name, help string, getBytes func(vfs.DiskUsage) uint64) {
		promauto.With(d.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			usage, err := vfs.Default.GetDiskUsage(d.DataDirectory)
			if err != nil {
				return math.NaN()
			}
			return float64(getBytes(usage))
		})
	}
	addGauge("pollard_disk_free_bytes", "Free space on the data directory's file system.", func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes })
	addGauge("pollard_disk_total_bytes", "Size of the data directory's file system.", func(usage vfs.DiskUsage) uint64 { return usage.TotalBytes })
}
