package workpool

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// manualLoop runs started work when the test says so.
type manualLoop struct {
	eventloop.Loop
	started   []func()
	postCount int
}

func (l *manualLoop) Now() time.Time    { return time.Time{} }
func (l *manualLoop) Go(work, _ func()) { l.started = append(l.started, work) }
func (l *manualLoop) Post(func())       { l.postCount++ }

func TestQueuedJobsDoNotEachWaitForACore(t *testing.T) {
	const jobCount = 1000
	pool, loop, runCount := New(8), new(manualLoop), 0
	for range jobCount {
		pool.Submit(&Job{Class: ClassPayment, Loop: loop, Work: func() { runCount++ }})
	}
	loop.started[0]()
	// The other goroutine holds one job.
	if len(loop.started) != 2 || runCount != jobCount-1 || loop.postCount != runCount {
		t.Errorf("the first of %d goroutines has run %d jobs and posted %d results, expected 2 goroutines and %d of each",
			len(loop.started), runCount, loop.postCount, jobCount-1)
	}
}

func TestHungCallerDelaysNoOtherCallerOrClass(t *testing.T) {
	pool, loop, runCounts := New(4), new(manualLoop), map[string]int{}
	submit := func(class Class, caller string) (*Job, bool) {
		job := &Job{Class: class, Caller: caller, Timeout: time.Second, Loop: loop, Work: func() { runCounts[caller]++ }}
		return job, pool.Submit(job)
	}
	var jobs []*Job
	for job, isQueued := submit(ClassHistory, "noisy"); isQueued && len(jobs) <= 2*MaxQueuedJobs; job, isQueued = submit(ClassHistory, "noisy") {
		jobs = append(jobs, job)
	}
	if len(loop.started) != 2 || len(jobs) != MaxQueuedJobs+2 {
		t.Fatalf("%d of %d accepted jobs have started, expected 2 of %d", len(loop.started), len(jobs), MaxQueuedJobs+2)
	}
	for _, caller := range []string{"first", "second", "third"} {
		submit(ClassHistory, caller)
	}
	submit(ClassPayment, "noisy")
	if len(loop.started) != 5 {
		t.Fatalf("%d jobs have started, expected 4 history reads and a payment's", len(loop.started))
	}
	if early, late := pool.GetStallTime(time.Time{}.Add(time.Second)), pool.GetStallTime(time.Time{}.Add(time.Minute)); early != 0 || late != time.Minute {
		t.Errorf("the stall times are %v and %v, expected 0 and a minute", early, late)
	}
	for _, job := range jobs {
		job.Cancel()
	}
	for index := 0; index < len(loop.started); index++ {
		loop.started[index]()
	}
	if runCounts["noisy"] != 3 || runCounts["third"] != 1 {
		t.Errorf("the run counts are %v, expected no cancelled job and every other", runCounts)
	}
}
