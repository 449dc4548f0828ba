package daemon

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/platform/disk"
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

// startDiskMonitor measures the disk of the data directory on goroutines of its own, since any loop may wait for that disk.
func (d *daemon) startDiskMonitor() {
	// d.data would fail each sync of the probe's file, which has no directory entry.
	fs := d.diskMonitor.WrapFS(vfs.Default)
	probe := disk.NewProbe(fs, d.DataDirectory)
	// A scrape reads this copy, so that a hung disk cannot block it. It is nil after an error.
	var usage atomic.Pointer[vfs.DiskUsage]
	measureUsage := func() {
		if current, err := fs.GetDiskUsage(d.DataDirectory); err == nil {
			usage.Store(&current)
		} else {
			usage.Store(nil)
		}
	}
	measureUsage()
	d.registerDiskMetrics(usage.Load)
	go d.tickDiskMonitor()
	go func() {
		for range time.Tick(disk.ProbeInterval) {
			measureUsage()
			// Only the duration matters. The stores handle a full or failing disk at their own writes.
			if err := probe.Run(); err != nil {
				d.Logger.Debug("cannot probe the disk", "error", err)
			}
		}
	}()
}

// tickDiskMonitor never returns. It sleeps, since a ticker would deliver two ticks at once after a pause of the process.
func (d *daemon) tickDiskMonitor() {
	for {
		time.Sleep(disk.MonitorInterval)
		previous := d.diskMonitor.GetHealth().Overdue
		d.diskMonitor.Tick()
		switch current := d.diskMonitor.GetHealth().Overdue; {
		case previous == nil && current != nil:
			d.Logger.Error("the disk hangs", "operation", current.Kind, "path", current.Path, "age", current.Age)
		case previous != nil && current == nil:
			d.Logger.Info("the disk no longer hangs")
		}
	}
}

// describeDiskHang returns the operation for which the disk counts as hung, or "".
func (d *daemon) describeDiskHang() string {
	overdue := d.diskMonitor.GetHealth().Overdue
	if overdue == nil {
		return ""
	}
	return strings.ToValidUTF8(fmt.Sprintf("the %s of %s has taken at least %v", overdue.Kind, overdue.Path, overdue.Age), "?")
}

func (d *daemon) registerDiskMetrics(getUsage func() *vfs.DiskUsage) {
	factory := promauto.With(d.metrics)
	addUsageGauge := func(name, help string, getBytes func(*vfs.DiskUsage) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if usage := getUsage(); usage != nil {
				return float64(getBytes(usage))
			}
			return math.NaN()
		})
	}
	addUsageGauge("pollard_disk_free_bytes", "Free space on the data directory's file system.", func(usage *vfs.DiskUsage) uint64 { return usage.AvailBytes })
	addUsageGauge("pollard_disk_total_bytes", "Size of the data directory's file system.", func(usage *vfs.DiskUsage) uint64 { return usage.TotalBytes })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_disk_oldest_operation_seconds", Help: "Age of the oldest unfinished operation in the data directory, rounded up to half a second.",
	}, func() float64 { return d.diskMonitor.GetHealth().Oldest.Age.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "pollard_disk_hung", Help: "1 while an operation in the data directory has taken 5 s, and for 6 s afterwards.",
		ConstLabels: prometheus.Labels{"directory": strings.ToValidUTF8(d.DataDirectory, "?")},
	}, func() float64 {
		if d.diskMonitor.GetHealth().Overdue != nil {
			return 1
		}
		return 0
	})
}
