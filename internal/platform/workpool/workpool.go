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
	if next := current.takeJob(); next != nil {
		next.Loop.Go(func() { p.runJobs(current, next) }, nil)
	}
	return true
}

// takeJob gives a slot to the next job that can have one, or returns nil. It requires Pool.mutex.
func (c *class) takeJob() *Job {
	hasSlot := func(caller string) bool {
		count := 0
		for _, job := range c.running {
			if job.Caller == caller {
				count++
			}
		}
		return count < c.slotsPerCaller
	}
	for len(c.running) < 2*c.slotsPerCaller {
		job, exists := c.queue.Pop(hasSlot)
		if !exists {
			break
		}
		if !job.isCancelled.Load() {
			job.startTime, c.running = job.Loop.Now(), append(c.running, job)
			return job
		}
	}
	return nil
}

// runJobs runs job, and then each job that gets its slot. A goroutine for each would hold the slot while it waits for a core,
// which on a busy node can take longer than a cached read.
func (p *Pool) runJobs(current *class, job *Job) {
	for job != nil {
		job.Work()
		finished := job
		p.mutex.Lock()
		current.running = slices.DeleteFunc(current.running, func(other *Job) bool { return other == finished })
		job = current.takeJob()
		p.mutex.Unlock()
		finished.Loop.Post(finished.Done)
	}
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
