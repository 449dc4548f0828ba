package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const metricsTimeout = 20 * time.Second

// sample has one machine's counters at one time or, after subtract, their increase over an interval.
type sample struct {
	name      string
	Role      string
	CoreCount int
	// Counters are in seconds, except for sent_bytes.
	Counters   map[string]float64
	Histograms map[string]histogram
}

func readSample(pid int, metricsURL string) (*sample, error) {
	s := &sample{Counters: map[string]float64{"elapsed": float64(time.Now().UnixMicro()) / 1e6}, Histograms: map[string]histogram{}}
	return s, errors.Join(s.readMachine(), s.readDisks(), s.readProcess(pid), s.readMetrics(metricsURL))
}

func (s *sample) readMachine() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statError := proc.Stat()
	cpu := stat.CPUTotal
	s.CoreCount = len(stat.CPU)
	s.Counters["busy"] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	s.Counters["iowait"], s.Counters["steal"], s.Counters["idle"] = cpu.Iowait, cpu.Steal, cpu.Idle
	devices, err := proc.NetDev()
	delete(devices, "lo")
	// A tunnel's bytes also pass the device below it, so a sum would count them twice.
	for _, device := range devices {
		s.Counters["sent_bytes"] = max(s.Counters["sent_bytes"], float64(device.TxBytes))
	}
	return errors.Join(statError, err)
}

func (s *sample) readDisks() error {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		s.Counters["disk_busy"] = max(s.Counters["disk_busy"], float64(disk.IOsTotalTicks)/1e3)
	}
	return err
}

func (s *sample) readProcess(pid int) error {
	const ticksPerSecond = 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, statError := process.Stat()
	s.Counters["user"], s.Counters["system"] = float64(stat.UTime)/ticksPerSecond, float64(stat.STime)/ticksPerSecond
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		schedule, threadError := thread.Schedstat()
		s.Counters["run_queue"] += float64(schedule.WaitingNanoseconds) / 1e9
		if !errors.Is(threadError, fs.ErrNotExist) { // A thread may have ended since it was listed.
			err = errors.Join(err, threadError)
		}
	}
	return errors.Join(statError, err)
}

func (s *sample) readMetrics(url string) error {
	if url == "" {
		return nil
	}
	response, err := (&http.Client{Timeout: metricsTimeout}).Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers with status %d", url, response.StatusCode)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for familyName, family := range families {
		for _, metric := range family.GetMetric() {
			name, isOurs := strings.CutPrefix(strings.TrimSuffix(familyName, "_seconds"), "pollard_")
			if !isOurs || metric.GetHistogram() == nil {
				continue
			}
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			for _, source := range metric.GetHistogram().GetBucket() {
				s.Histograms[name] = append(s.Histograms[name], bucket{min(source.GetUpperBound(), overflowBound), float64(source.GetCumulativeCount())})
			}
		}
	}
	return err
}

func (s *sample) subtract(earlier *sample) {
	for name, value := range earlier.Counters {
		s.Counters[name] -= value
	}
	for name, buckets := range earlier.Histograms {
		s.Histograms[name] = s.Histograms[name].add(buckets, -1)
	}
}
