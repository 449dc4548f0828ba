// Package workpool runs the disk reads of a node off its event loops, within bounds.
//
// Each class has its own slots, so history reads never delay the reads that a payment needs. Within a class the
// callers take turns, and one caller can occupy only half of the slots.
package workpool

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/fairqueue"
)

// Class is the kind of a job.
type Class int

// The classes, from the most urgent.
const (
	// ClassPayment reads what the execution or the commit of a block needs.
	ClassPayment Class = iota
	// ClassPoint reads a bounded number of records for a caller.
	ClassPoint
	// ClassHistory reads statements, blocks and evidence.
	ClassHistory
	// ClassBackground reads whole states, or serves a peer that catches up.
	ClassBackground
	// ClassColdPoint and ClassColdHistory are ClassPoint and ClassHistory for jobs that wait for the history location.
	ClassColdPoint
	ClassColdHistory
	classCount
)

// slotFactors give more slots to the classes whose jobs mostly wait for the network.
var slotFactors = [classCount]int{1, 1, 1, 1, ClassColdPoint: 16, ClassColdHistory: 4}

// MaxQueuedJobs limits the jobs of one caller and class that wait for a slot.
const MaxQueuedJobs = 16384

// Job is one piece of work.
type Job struct {
	Class  Class
	Caller string
	// Timeout is the longest time that Work takes on a healthy disk. The pool only reports an excess. 0 means that
	// the time does not depend on the disk.
	Timeout time.Duration
	Loop    eventloop.Loop
	// Work runs off the loop, and then Done on Loop. Neither runs if the job is cancelled before it starts.
	Work, Done func()

	isCancelled atomic.Bool
	startTime   time.Time
}

// Cancel keeps the job from starting.
func (j *Job) Cancel() { j.isCancelled.Store(true) }

// Pool is safe for concurrent use.
type Pool struct {
	mutex   sync.Mutex
	classes [classCount]class
}

type class struct {
	slotsPerCaller int
	queue          fairqueue.Queue[*Job]
	running        []*Job
}

// New returns a pool for a machine with coreCount cores.
func New(coreCount int) *Pool {
	p := new(Pool)
	for index, factor := range slotFactors {
		p.classes[index].slotsPerCaller = factor * max(2, coreCount/4)
	}
	return p
}

// Submit queues job. It returns false at MaxQueuedJobs.
func (p *Pool) Submit(job *Job) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := &p.classes[job.Class]
	if current.queue.GetCost(job.Caller) >= MaxQueuedJobs {
		return false
	}
	current.queue.Push(job.Caller, job, 1)
	p.startJobs(current)
	return true
}

// startJobs requires the mutex.
func (p *Pool) startJobs(current *class) {
	hasSlot := func(caller string) bool {
		count := 0
		for _, job := range current.running {
			if job.Caller == caller {
				count++
			}
		}
		return count < current.slotsPerCaller
	}
	for len(current.running) < 2*current.slotsPerCaller {
		job, exists := current.queue.Pop(hasSlot)
		if !exists {
			return
		}
		if !job.isCancelled.Load() {
			job.startTime, current.running = job.Loop.Now(), append(current.running, job)
			job.Loop.Go(func() { p.runJob(current, job) }, job.Done)
		}
	}
}

func (p *Pool) runJob(current *class, job *Job) {
	job.Work()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current.running = slices.DeleteFunc(current.running, func(other *Job) bool { return other == job })
	p.startJobs(current)
}

// GetStallTime returns the age of the oldest job that has exceeded its Timeout, or 0.
func (p *Pool) GetStallTime(now time.Time) (stallTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.classes {
		for _, job := range p.classes[index].running {
			if age := now.Sub(job.startTime); job.Timeout > 0 && age > job.Timeout {
				stallTime = max(stallTime, age)
			}
		}
	}
	return stallTime
}
