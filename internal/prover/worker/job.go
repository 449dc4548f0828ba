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

// runningJob occupies one worker of a Server.
type runningJob struct {
	record     *wire.ProofJobRecord
	evaluation proof.Evaluation
	// startTime lies before the job's arrival by the time that earlier provers took for its first steps.
	startTime time.Time
	// workerIndex is unique among the running jobs, and below Options.Workers.
	workerIndex int
	subscribers []*subscriber
	reportTicks int
	speed       speedMeter

	// progress and isStopped are shared with the work that runs off the loop.
	progress  atomic.Pointer[proof.Progress]
	isStopped atomic.Bool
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
		ElapsedMicros: uint64(now.Sub(j.startTime).Microseconds()),
	}, logOffset)
	update.IterationsPerSecond = j.speed.getSpeed(progress.Fraction, now)
	return update
}

// resumeJob skips the steps that earlier provers have reported. With unusable values the job starts from its first step.
func (s *Server) resumeJob(job *runningJob, progress *wire.ProofProgress) {
	if err := job.evaluation.Resume(proof.Progress{Fraction: progress.GetFraction(), Log: progress.GetLog(), Head: progress.GetHead()}); err != nil {
		s.options.Logger.Warn("cannot resume a job from its intermediate values", "error", err)
		return
	}
	job.startTime = job.startTime.Add(-time.Duration(progress.GetElapsedMicros()) * time.Microsecond)
}

// startJob re-executes the blocks and evaluates the delay function concurrently, so the witness check
// adds no latency. Nothing is signed until both have ended, whichever prover began the evaluation.
func (s *Server) startJob(node string, request *wire.ProofJob) error {
	headers, hashes, err := decodeHeaders(request, s.options.ChainID)
	if err != nil {
		return err
	}
	now := s.options.Loop.Now()
	job := &runningJob{
		record: prover.NewJobRecord(headers[0].Shard, hashes, request.GetIterations()), startTime: now,
		workerIndex: s.findFreeWorker(),
		evaluation:  s.options.Prover.Begin(hashes, request.GetIterations()),
		reportTicks: int(min(max(request.GetReportIntervalMicros()/uint64(prover.TickInterval.Microseconds()), 1), prover.MaxReportTicks)),
	}
	if job.record.GetId() != request.GetId() {
		return fmt.Errorf("job has ID %d, expected %d for its headers", request.GetId(), job.record.GetId())
	}
	if request.GetProgress() != nil {
		s.resumeJob(job, request.GetProgress())
	}
	job.progress.Store(new(job.evaluation.GetProgress()))
	s.startSpeedMeter(job)
	job.renewLease(node, now)
	s.jobs = append(s.jobs, job)
	s.metrics.busyWorkers.Inc()

	var refusal error
	pendingParts := 2
	finishPart := func() {
		if pendingParts--; pendingParts == 0 {
			s.metrics.busySeconds.Add(s.options.Loop.Now().Sub(now).Seconds())
			s.finishJob(job, refusal)
		}
	}
	s.options.Loop.Go(func() {
		if refusal = verifyBlocks(request, headers); refusal != nil {
			job.isStopped.Store(true)
		}
		s.metrics.witnessSeconds.Add(s.options.Loop.Now().Sub(now).Seconds())
	}, finishPart)
	s.runSteps(job, finishPart)
	return nil
}

func (s *Server) findFreeWorker() int {
	isBusy := make([]bool, s.options.Workers)
	for _, job := range s.jobs {
		isBusy[job.workerIndex] = true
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
		encoded := job.evaluation.Finish(s.options.Loop.Now().Sub(job.startTime))
		result.Outcome = &wire.ProofResult_Proof{Proof: encoded}
		s.endedJobs.PutRecord(prover.CopyJobRecord(job.record, nil, encoded))
	}
	s.offerWorkers()
	for _, receiver := range job.subscribers {
		s.sendResult(receiver.node, result)
	}
}
