package node

import (
	"sync"
	"time"
)

const (
	// The trend covers up to maxTrendSamples intervals, which span several merges and expiries.
	trendSampleInterval = time.Minute
	maxTrendSamples     = 60
	minTrendDuration    = 5 * time.Second
)

type diskSample struct {
	time      time.Time
	freeBytes uint64
}

// diskTrend estimates how fast the data directory's file system fills. It is safe for concurrent use.
type diskTrend struct {
	mutex   sync.Mutex
	samples []diskSample
	newest  diskSample
}

func (d *diskTrend) add(now time.Time, freeBytes uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.newest = diskSample{now, freeBytes}
	if count := len(d.samples); count == 0 || now.Sub(d.samples[count-1].time) >= trendSampleInterval {
		d.samples = append(d.samples[max(count-maxTrendSamples, 0):], d.newest)
	}
}

// get returns a rate of 0 if the free space does not shrink.
func (d *diskTrend) get() (freeBytes uint64, usedBytesPerSecond float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.samples) > 0 {
		if oldest := d.samples[0]; d.newest.time.Sub(oldest.time) >= minTrendDuration && oldest.freeBytes > d.newest.freeBytes {
			usedBytesPerSecond = float64(oldest.freeBytes-d.newest.freeBytes) / d.newest.time.Sub(oldest.time).Seconds()
		}
	}
	return d.newest.freeBytes, usedBytesPerSecond
}
