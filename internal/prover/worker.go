package prover

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/proof"
	"github.com/pollard-pay/pollard/internal/wire"
)

// runningJob occupies one worker of a Server.
type runningJob struct {
	node       string
	id         uint64
	iterations uint64
	evaluation proof.Evaluation
	startTime  time.Time
	// workerIndex is unique among the running jobs, and below ServerOptions.Workers.
	workerIndex int

	// progressBits and isStopped are shared with the work that runs off the loop.
	progressBits atomic.Uint64
	isStopped    atomic.Bool

	reportTicks, unreportedTicks int
	sampleTime                   time.Time
	sampleProgress               float64
}

func (j *runningJob) getProgress() float64 { return math.Float64frombits(j.progressBits.Load()) }
func (j *runningJob) hasNextStep() bool    { return j.getProgress() < 1 && !j.isStopped.Load() }
func (j *runningJob) runStep()             { j.progressBits.Store(math.Float64bits(j.evaluation.Step())) }

// startJob re-executes the blocks and evaluates the delay function concurrently, so the witness check
// adds no latency. Nothing is signed until both have ended.
func (s *Server) startJob(node string, request *wire.ProofJob) error {
	headers, hashes, err := decodeHeaders(request, s.options.ChainID)
	if err != nil {
		return err
	}
	now := s.options.Loop.Now()
	job := &runningJob{
		node: node, id: request.GetId(), iterations: request.GetIterations(), startTime: now, sampleTime: now,
		workerIndex: s.findFreeWorker(),
		evaluation:  s.options.Prover.Begin(hashes, request.GetIterations()),
		reportTicks: int(min(max(request.GetReportIntervalMicros()/uint64(tickInterval.Microseconds()), 1), maxReportTicks)),
	}
	s.jobs = append(s.jobs, job)
	s.metrics.busyWorkers.Inc()

	var refusal error
	pendingParts := 2
	finishPart := func() {
		if pendingParts--; pendingParts == 0 {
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
	elapsed := s.options.Loop.Now().Sub(job.startTime)
	s.metrics.busyWorkers.Dec()
	s.metrics.busySeconds.Add(elapsed.Seconds())
	switch {
	case refusal != nil:
		s.refuseJob(job.node, job.id, refusal)
	case job.isStopped.Load():
		s.metrics.cancellations.Inc()
		s.offerWorkers()
	default:
		s.metrics.proofs.Inc()
		s.sendResult(job.node, &wire.ProofResult{JobId: job.id, Outcome: &wire.ProofResult_Proof{Proof: job.evaluation.Finish(elapsed)}})
	}
}

// sampleSpeed adds the job's progress since its last sample to the moving average. It divides by elapsed
// time, not CPU time, so that a process that is throttled or paused repeatedly reports itself as slow.
func (s *Server) sampleSpeed(job *runningJob) {
	now, progress := s.options.Loop.Now(), job.getProgress()
	seconds := now.Sub(job.sampleTime).Seconds()
	if progress == job.sampleProgress || seconds <= 0 {
		return
	}
	weight := 1.0
	if s.speed > 0 {
		weight = -math.Expm1(-seconds / speedTimeConstant.Seconds() / float64(len(s.jobs)))
	}
	sample := (progress - job.sampleProgress) * float64(job.iterations) / seconds
	s.speed = max(s.speed+weight*(sample-s.speed), 1)
	job.sampleTime, job.sampleProgress = now, progress
}
