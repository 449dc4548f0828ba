package worker

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// runningJob occupies one worker of a Server, or waits for one.
type runningJob struct {
	record     *wire.ProofJobRecord
	evaluation proof.Evaluation
	// verifyBlocks re-executes the blocks.
	verifyBlocks func() error
	// startTime is zero while the job is queued. resumedTime is what earlier provers took for its first steps.
	startTime   time.Time
	resumedTime time.Duration
	// workerIndex is unique among the running jobs, and below Options.Workers.
	workerIndex int
	subscribers []*subscriber
	reportTicks int
	speed       speedMeter

	// progress and isStopped are shared with the work that runs off the loop.
	progress  atomic.Pointer[proof.Progress]
	isStopped atomic.Bool
}

func (j *runningJob) isQueued() bool { return j.startTime.IsZero() }

// getWorkTime returns the time that all provers together have worked on the job.
func (j *runningJob) getWorkTime(now time.Time) time.Duration {
	if j.isQueued() {
		return j.resumedTime
	}
	return j.resumedTime + now.Sub(j.startTime)
}

func (j *runningJob) hasNextStep() bool { return j.progress.Load().Fraction < 1 && !j.isStopped.Load() }

func (j *runningJob) runStep() {
	j.evaluation.Step()
	j.progress.Store(new(j.evaluation.GetProgress()))
}

// buildProgress returns the job's state with the log from logOffset on.
func (j *runningJob) buildProgress(logOffset int, now time.Time) *wire.ProofProgress {
	progress := j.progress.Load()
	update := prover.SliceProgress(&wire.ProofProgress{
		JobId: j.record.GetId(), Fraction: progress.Fraction, Log: progress.Log, Head: progress.Head,
		ElapsedMicros: uint64(j.getWorkTime(now).Microseconds()),
	}, logOffset)
	update.IsQueued = j.isQueued()
	if !j.isQueued() {
		update.IterationsPerSecond = j.speed.getSpeed(progress.Fraction, now)
	}
	return update
}

// resumeJob skips the steps that earlier provers have reported. With unusable values the job starts from its first step.
func (s *Server) resumeJob(job *runningJob, progress *wire.ProofProgress) {
	if err := job.evaluation.Resume(proof.Progress{Fraction: progress.GetFraction(), Log: progress.GetLog(), Head: progress.GetHead()}); err != nil {
		s.options.Logger.Warn("cannot resume a job from its intermediate values", "error", err)
		return
	}
	job.resumedTime = time.Duration(progress.GetElapsedMicros()) * time.Microsecond
}

func (s *Server) addJob(node string, request *wire.ProofJob) error {
	headers, hashes, err := decodeHeaders(request, s.options.ChainID)
	if err != nil {
		return err
	}
	job := &runningJob{
		record:       prover.NewJobRecord(headers[0].Shard, hashes, request.GetIterations()),
		verifyBlocks: func() error { return verifyBlocks(request, headers) },
		evaluation:   s.options.Prover.Begin(hashes, request.GetIterations()),
		reportTicks:  int(min(max(request.GetReportIntervalMicros()/uint64(prover.TickInterval.Microseconds()), 1), prover.MaxReportTicks)),
	}
	if job.record.GetId() != request.GetId() {
		return fmt.Errorf("job has ID %d, expected %d for its headers", request.GetId(), job.record.GetId())
	}
	if request.GetProgress() != nil {
		s.resumeJob(job, request.GetProgress())
	}
	job.progress.Store(new(job.evaluation.GetProgress()))
	s.renewLease(job, node)
	if len(s.jobs) == 0 {
		s.progressTime = s.options.Loop.Now()
	}
	s.jobs, s.iterations = append(s.jobs, job), request.GetIterations()
	s.startQueuedJobs()
	return nil
}

// startQueuedJobs gives the free workers to the oldest queued jobs that are not stopped.
func (s *Server) startQueuedJobs() {
	s.jobs = slices.DeleteFunc(s.jobs, func(job *runningJob) bool { return job.isQueued() && job.isStopped.Load() })
	for _, job := range s.listStartedJobs() {
		if job.isQueued() {
			s.startJob(job)
		}
	}
}

func (s *Server) listStartedJobs() []*runningJob { return s.jobs[:min(len(s.jobs), s.options.Workers)] }

// startJob re-executes the blocks and evaluates the delay function concurrently, so the witness check
// adds no latency. Nothing is signed until both have ended, whichever prover began the evaluation.
func (s *Server) startJob(job *runningJob) {
	now := s.options.Loop.Now()
	job.workerIndex, job.startTime = s.findFreeWorker(), now
	s.startSpeedMeter(job)
	s.metrics.busyWorkers.Inc()

	var refusal error
	pendingParts := 2
	finishPart := func() {
		pendingParts--
		if pendingParts == 0 {
			s.metrics.busySeconds.Add(s.options.Loop.Now().Sub(now).Seconds())
			s.finishJob(job, refusal)
		}
	}
	s.options.Loop.Go(func() {
		refusal = job.verifyBlocks()
		if refusal != nil {
			job.isStopped.Store(true)
		}
		s.metrics.witnessSeconds.Add(s.options.Loop.Now().Sub(now).Seconds())
	}, finishPart)
	s.runSteps(job, finishPart)
}

func (s *Server) findFreeWorker() int {
	isBusy := make([]bool, s.options.Workers)
	for _, job := range s.jobs {
		if !job.isQueued() {
			isBusy[job.workerIndex] = true
		}
	}
	return slices.Index(isBusy, false)
}

func (s *Server) runSteps(job *runningJob, done func()) {
	switch {
	case s.options.RunStep == nil:
		// With few jobs the kernel chooses better, since it sees the load of other processes.
		shouldBind := s.options.BindWorker != nil && 2*len(s.jobs) > s.options.Workers
		s.options.Loop.Go(func() {
			if shouldBind {
				s.options.BindWorker(job.workerIndex)
			}
			for job.hasNextStep() {
				job.runStep()
			}
		}, done)
	case job.hasNextStep():
		s.options.RunStep(job.runStep, func() { s.runSteps(job, done) })
	default:
		done()
	}
}

func (s *Server) finishJob(job *runningJob, refusal error) {
	s.sampleSpeed(job)
	s.jobs = slices.DeleteFunc(s.jobs, func(other *runningJob) bool { return other == job })
	s.metrics.busyWorkers.Dec()
	result := &wire.ProofResult{JobId: job.record.GetId()}
	switch {
	case refusal != nil:
		result = s.recordRefusal(job.record.GetId(), refusal)
	case job.isStopped.Load():
		s.metrics.cancellations.Inc()
		job.subscribers = nil
	default:
		s.metrics.proofs.Inc()
		encoded := job.evaluation.Finish(job.getWorkTime(s.options.Loop.Now()))
		result.Outcome = &wire.ProofResult_Proof{Proof: encoded}
		s.endedJobs.PutRecord(prover.CopyJobRecord(job.record, nil, encoded))
	}
	s.startQueuedJobs()
	s.offerWorkers()
	for _, receiver := range job.subscribers {
		s.sendResult(receiver.node, result)
	}
}
