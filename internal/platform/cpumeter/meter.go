// Package cpumeter measures how much CPU time a process uses, and how much more it could get.
//
// The spare time is bounded by GOMAXPROCS, the CPU quota of the process's cgroups, and what other processes and a hypervisor
// leave of the cores on which it may run. Only the first is known on systems other than Linux.
package cpumeter

import (
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	// limitsInterval is the time between two readings of the quota and the affinity, which rarely change.
	limitsInterval = time.Second
	// The threads' statistics cost a file each, so they are read only for contentionMemory after a lack of idle time.
	contentionMemory = 5 * time.Second
)

// Usage has the means of an interval, in cores.
type Usage struct {
	UsedCores, SpareCores float64
	// DeniedCores is what runnable threads did not get from the kernel or the hypervisor. It may be too low while cores are idle.
	DeniedCores float64
}

// Meter is not safe for concurrent use.
type Meter struct {
	root       fs.FS
	limitsTime time.Time
	limitCores float64
	// coreIDs are the cores on which the process may run.
	coreIDs        map[int]bool
	previous       totals
	contentionTime time.Time
}

// totals are cumulative.
type totals struct {
	time        time.Time
	processTime time.Duration
	cores       coreTimes
	threads     threadTimes
}

// New returns a meter whose first interval starts now.
func New() *Meter {
	m := &Meter{root: os.DirFS("/")}
	m.previous = m.readTotals()
	return m
}

// Measure returns the usage since its previous call. It reads files of the kernel, so it must not run on a loop.
func (m *Meter) Measure() Usage {
	previous := m.previous
	m.previous = m.readTotals()
	usage, lacksIdleTime := computeUsage(previous, m.previous, m.limitCores)
	if lacksIdleTime {
		m.contentionTime = m.previous.time
	}
	return usage
}

func (m *Meter) readTotals() totals {
	now := time.Now()
	if now.Sub(m.limitsTime) >= limitsInterval {
		m.limitsTime, m.coreIDs = now, listAllowedCores()
		m.limitCores = min(float64(runtime.GOMAXPROCS(0)), readQuotaCores(m.root))
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	current := totals{time: now, processTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), cores: readCoreTimes(m.root, m.coreIDs)}
	if now.Sub(m.contentionTime) < contentionMemory {
		current.threads = readThreadTimes(m.root)
	}
	return current
}

// computeUsage also reports whether other work takes most of the time that limitCores leaves to the process.
func computeUsage(start, end totals, limitCores float64) (_ Usage, lacksIdleTime bool) {
	elapsed := max(end.time.Sub(start.time), time.Millisecond).Seconds()
	usedCores := (end.processTime - start.processTime).Seconds() / elapsed
	busyTime, idleTime, stolenTime := end.cores.busy-start.cores.busy, end.cores.idle-start.cores.idle, end.cores.stolen-start.cores.stolen
	if end.cores.count != start.cores.count || busyTime+idleTime+stolenTime <= 0 {
		return Usage{UsedCores: usedCores, SpareCores: max(0, limitCores-usedCores)}, false
	}
	// Some kernels count stolen time as the process's.
	unstolenCores := max(0, float64(end.cores.count)-stolenTime.Seconds()/elapsed)
	usedCores = min(usedCores, unstolenCores)
	// Time is stolen only from a core that has work, so idle time would lose the same share once it is used.
	spareCores := idleTime.Seconds() / elapsed
	grantedShare := computeShare(busyTime, stolenTime)
	lacksIdleTime = spareCores < (limitCores-usedCores)/2
	spareCores *= grantedShare
	deniedTime := stolenTime
	// Work of a lower priority leaves no idle time either, but the process's threads do not wait for it.
	if runningTime := end.threads.running - start.threads.running; start.threads.running > 0 && runningTime > 0 {
		waitingTime := max(0, end.threads.waiting-start.threads.waiting)
		deniedTime += waitingTime
		runningShare := computeShare(runningTime, waitingTime)
		spareCores = max(spareCores, min(limitCores, float64(end.cores.count))*grantedShare*runningShare-usedCores)
	}
	spareCores = max(0, min(limitCores-usedCores, spareCores))
	return Usage{UsedCores: usedCores, SpareCores: spareCores, DeniedCores: deniedTime.Seconds() / elapsed}, lacksIdleTime
}

// computeShare returns the share of grantedTime in the sum of both times, or 1 if deniedTime is not positive.
func computeShare(grantedTime, deniedTime time.Duration) float64 {
	if deniedTime <= 0 {
		return 1
	}
	return grantedTime.Seconds() / (grantedTime + deniedTime).Seconds()
}
