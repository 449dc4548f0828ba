package dispatcher

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// job is a run whose blocks are fixed, because a prover has been asked for its proof.
type job struct {
	// record names the job, and has no state.
	record *wire.ProofJobRecord
	// blocks are the enqueued blocks that get the proof. A job of an earlier leader has none until its adoption
	// ends, and then may lack its last ones.
	blocks    run
	byteCount int
	attempts  []*attempt
	// progress is the furthest that any attempt has reported, or nil.
	progress *wire.ProofProgress
	// copiedProgress is the progress that the shard's next leader has been sent.
	copiedProgress *wire.ProofProgress
	// isResumed means that an attempt may have started from the values of another prover.
	isResumed bool
	// proof is a verified proof that waits for the end of the adoption.
	proof []byte
	// lossCount counts the attempts that a reachable prover did not report.
	lossCount int
	// timer doubles the timeouts of the attempts with each loss and each stall.
	timer detector.ProgressTimer
	// verifyingCount counts the proofs that are being verified.
	verifyingCount int
	// overtaken has the provers whose attempts were cancelled, so that their last reports revive none.
	overtaken []*remoteProver
	refusers  []*remoteProver
	refusal   error
	// refusalTick is the time of the last refusal.
	refusalTick int
}

func newJob(record *wire.ProofJobRecord) *job {
	return &job{record: record, timer: detector.ProgressTimer{MaxDoublingCount: maxTimeoutDoublings}}
}

func (j *job) getShard() block.ShardID { return block.ShardID(j.record.GetShard()) }

// hasAllBlocks reports whether this node can send the job to another prover.
func (j *job) hasAllBlocks() bool { return len(j.blocks) == len(j.record.GetHeaderHashes()) }

func (j *job) findAttempt(prover *remoteProver) *attempt {
	for _, candidate := range j.attempts {
		if candidate.prover == prover {
			return candidate
		}
	}
	return nil
}

func (j *job) removeAttempt(prover *remoteProver) {
	j.attempts = slices.DeleteFunc(j.attempts, func(a *attempt) bool { return a.prover == prover })
}

func (j *job) needsAttempt() bool {
	activeCount := 0
	for _, a := range j.attempts {
		switch {
		case a.isStalled:
		case a.isOverdue || a.speed == speedLagging:
			activeCount++
		default:
			return false
		}
	}
	return j.verifyingCount == 0 && activeCount < maxAttempts
}

// shouldMove reports whether the job's only attempt works, but should move to a faster prover.
func (j *job) shouldMove() bool {
	return j.verifyingCount == 0 && len(j.attempts) == 1 && j.attempts[0].speed == speedLate && !j.needsAttempt()
}

func (j *job) needsWorker() bool { return j.needsAttempt() || j.shouldMove() }

func (j *job) setBlocks(blocks run) {
	j.blocks = blocks
	for _, queued := range blocks {
		queued.job = j
		queued.isAssigned.Store(true)
		j.byteCount += len(queued.encoded.GetBody()) + len(queued.encoded.GetWitness())
	}
}

func (d *Dispatcher) addJob(blocks run) *job {
	added := newJob(prover.NewJobRecord(blocks[0].header.Shard, blocks.listHashes(), d.config.GetProofIterations()))
	added.setBlocks(blocks)
	d.registerJob(added)
	return added
}

func (d *Dispatcher) registerJob(added *job) {
	d.jobs, d.jobsByID[added.record.GetId()] = append(d.jobs, added), added
}

func (d *Dispatcher) findJob(id uint64) *job { return d.jobsByID[id] }

// removeJob cancels the job's attempts. Those of its blocks that are still queued wait for a new job.
func (d *Dispatcher) removeJob(removed *job) {
	for _, attempt := range removed.attempts {
		d.sendCancellation(attempt.prover, removed)
	}
	for _, queued := range removed.blocks {
		queued.job = nil
	}
	d.jobs = slices.DeleteFunc(d.jobs, func(candidate *job) bool { return candidate == removed })
	if d.findJob(removed.record.GetId()) == removed {
		delete(d.jobsByID, removed.record.GetId())
	}
}

func (d *Dispatcher) sendCancellation(prover *remoteProver, job *job) {
	d.options.Network.Send(prover.config.GetName(), &wire.ProofCancellation{JobId: job.record.GetId()})
}

// sendAttempt starts job on prover, from the furthest progress so far.
func (d *Dispatcher) sendAttempt(job *job, prover *remoteProver, kind string) {
	message := &wire.ProofJob{
		Id: job.record.GetId(), Iterations: job.record.GetIterations(), Progress: job.progress,
		ReportIntervalMicros: uint64(d.getReportTicks()) * uint64(tickInterval.Microseconds()),
	}
	for _, queued := range job.blocks {
		message.Blocks = append(message.Blocks, queued.encoded)
	}
	sent := &attempt{prover: prover, sendTime: d.options.Loop.Now(), reportTick: d.ticks, precedingCount: d.countUndeliveredJobs()}
	if d.isSlow(prover) {
		sent.speed = speedLagging
	}
	job.attempts = append(job.attempts, sent)
	prover.link.undeliveredCount++
	job.isResumed = job.isResumed || job.progress != nil
	job.overtaken = slices.DeleteFunc(job.overtaken, func(other *remoteProver) bool { return other == prover })
	d.metrics.attempts.WithLabelValues(kind).Inc()
	d.options.Network.SendBulk(prover.config.GetName(), message)
}

// assessJobs finds the attempts that have failed, need a duplicate or have been overtaken by one.
func (d *Dispatcher) assessJobs() {
	for _, prover := range d.provers {
		prover.link.undeliveredCount = 0
	}
	for _, job := range slices.Clone(d.jobs) {
		job.attempts = slices.DeleteFunc(job.attempts, func(a *attempt) bool { return !d.assessAttempt(job, a) })
		d.cancelOvertakenAttempts(job)
		d.resolveFailures(job)
		for _, a := range job.attempts {
			if !a.isDelivered() {
				a.prover.link.undeliveredCount++
			}
		}
	}
}
