package cpumeter

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of /proc/stat.
const clockTick = 10 * time.Millisecond

// These are the indexes of the fields of a core's line in /proc/stat.
const (
	userField = iota + 1
	niceField
	systemField
	idleField
	ioWaitField
	interruptField
	softInterruptField
	stealField
)

// coreTimes are the sums of count cores.
type coreTimes struct {
	count              int
	busy, idle, stolen time.Duration
}

// readCoreTimes returns the zero value without /proc/stat.
func readCoreTimes(root fs.FS, coreIDs map[int]bool) (times coreTimes) {
	content, _ := fs.ReadFile(root, "proc/stat")
	for line := range strings.Lines(string(content)) {
		name, _, _ := strings.Cut(line, " ")
		if id, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !coreIDs[id] {
			continue
		}
		fields := strings.Fields(line)
		if len(fields) <= stealField {
			continue
		}
		sumFields := func(indexes ...int) (sum time.Duration) {
			for _, index := range indexes {
				ticks, _ := strconv.ParseInt(fields[index], 10, 64)
				sum += time.Duration(ticks) * clockTick
			}
			return sum
		}
		times.count++
		times.busy += sumFields(userField, niceField, systemField, interruptField, softInterruptField)
		times.idle += sumFields(idleField, ioWaitField)
		times.stolen += sumFields(stealField)
	}
	return times
}

// threadTimes are the sums of the process's threads: the time on a core, and the time in a run queue of the kernel.
type threadTimes struct{ running, waiting time.Duration }

// readThreadTimes returns the zero value if the kernel keeps no such statistics.
func readThreadTimes(root fs.FS) (times threadTimes) {
	threads, _ := fs.ReadDir(root, "proc/self/task")
	for _, thread := range threads {
		content, _ := fs.ReadFile(root, path.Join("proc/self/task", thread.Name(), "schedstat")) // The thread may have exited.
		if fields := strings.Fields(string(content)); len(fields) >= 2 {
			running, _ := strconv.ParseInt(fields[0], 10, 64)
			waiting, _ := strconv.ParseInt(fields[1], 10, 64)
			times.running += time.Duration(running)
			times.waiting += time.Duration(waiting)
		}
	}
	return times
}

// readQuotaCores returns the lowest CPU quota of the process's cgroup and its ancestors, or infinity.
func readQuotaCores(root fs.FS) float64 {
	readText := func(directory, name string) string {
		content, _ := fs.ReadFile(root, path.Join(directory, name)) // A container sees only a part of the hierarchy.
		return strings.TrimSpace(string(content))
	}
	quotaCores := math.Inf(1)
	for line := range strings.SplitSeq(readText("proc/self", "cgroup"), "\n") {
		fields := strings.SplitN(line, ":", 3)
		if len(fields) < 3 || !path.IsAbs(fields[2]) {
			continue
		}
		isVersion2, isVersion1 := fields[1] == "", slices.Contains(strings.Split(fields[1], ","), "cpu")
		for group := path.Clean(fields[2]); isVersion1 || isVersion2; group = path.Dir(group) {
			if isVersion2 {
				quota, period, _ := strings.Cut(readText(path.Join("sys/fs/cgroup", group), "cpu.max"), " ")
				quotaCores = min(quotaCores, parseQuota(quota, period))
			} else {
				directory := path.Join("sys/fs/cgroup/cpu", group)
				quotaCores = min(quotaCores, parseQuota(readText(directory, "cpu.cfs_quota_us"), readText(directory, "cpu.cfs_period_us")))
			}
			if group == "/" {
				break
			}
		}
	}
	return quotaCores
}

// parseQuota returns infinity for "max" and "-1", which mean that there is no quota.
func parseQuota(quota, period string) float64 {
	quotaMicros, _ := strconv.ParseFloat(quota, 64)
	periodMicros, _ := strconv.ParseFloat(period, 64)
	if quotaMicros <= 0 || periodMicros <= 0 {
		return math.Inf(1)
	}
	return quotaMicros / periodMicros
}
