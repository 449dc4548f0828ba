package simulator

import "time"

// cpuState is a process's use of its shared cores, and its stall cycle.
type cpuState struct {
	busyCoreCount int
	// runQueue has the loops that wait for a core.
	runQueue []*loop
	// usedTime is the total time of the tasks.
	usedTime time.Duration

	isStalled bool
	// cycleNumber identifies the newest call of SetStallCycle.
	cycleNumber int
}

// SetStallCycle makes the process alternate between a stall of stallTime, which starts now, and a run of runTime, as under a
// CPU quota or on a host that withholds CPU time. A stallTime of 0 ends the cycle.
func (p *Process) SetStallCycle(stallTime, runTime time.Duration) {
	p.cpu.cycleNumber++
	cycleNumber := p.cpu.cycleNumber
	var setStalled func(isStalled bool)
	setStalled = func(isStalled bool) {
		if p.cpu.cycleNumber != cycleNumber || p.isStopped {
			return
		}
		p.cpu.isStalled = isStalled
		if isStalled {
			p.scheduler.AfterFunc(stallTime, func() { setStalled(false) })
			return
		}
		p.releaseDeferred(0)
		if stallTime > 0 {
			p.scheduler.AfterFunc(runTime, func() { setStalled(true) })
		}
	}
	setStalled(stallTime > 0)
}

// GetCPUTime returns the total time for which tasks have kept the process's loops busy.
func (p *Process) GetCPUTime() time.Duration { return p.cpu.usedTime }

// waitForCore reports whether a core is free. If none is, the loop runs after the loops that are already waiting.
func (p *Process) waitForCore(l *loop) bool {
	if p.hasFreeCore() {
		return true
	}
	p.cpu.runQueue = append(p.cpu.runQueue, l)
	return false
}

func (p *Process) hasFreeCore() bool { return p.CoreCount == 0 || p.cpu.busyCoreCount < p.CoreCount }

// occupyCore keeps a shared core from the other loops for busyTime.
func (p *Process) occupyCore(busyTime time.Duration) {
	p.cpu.usedTime += busyTime
	if p.CoreCount == 0 || busyTime == 0 {
		return
	}
	p.cpu.busyCoreCount++
	p.AfterFunc(busyTime, func() {
		p.cpu.busyCoreCount--
		for len(p.cpu.runQueue) > 0 && p.hasFreeCore() {
			next := p.cpu.runQueue[0]
			p.cpu.runQueue = p.cpu.runQueue[1:]
			next.runTasks()
		}
	})
}
