package dispatcher

import (
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

func (d *Dispatcher) handleResult(prover *remoteProver, result *wire.ProofResult) {
	d.handleReport(prover, result.GetReport())
	job := d.findJob(result.GetJobId())
	if job == nil {
		return
	}
	// A prover repeats a proof for each demand that crossed it.
	if job.findAttempt(prover) == nil && job.verifyingCount > 0 {
		return
	}
	if ended := job.findAttempt(prover); ended != nil && ended.isDelivered() {
		d.milestoneTime.Observe(time.Duration(d.ticks-ended.milestoneTick) * tickInterval)
	}
	job.removeAttempt(prover)
	switch outcome := result.GetOutcome().(type) {
	case *wire.ProofResult_Proof:
		d.verifyProof(job, prover, outcome.Proof)
	case *wire.ProofResult_Refusal:
		if !slices.Contains(job.refusers, prover) {
			d.metrics.failures.WithLabelValues("refused").Inc()
			d.options.Logger.Error("prover refused a block", "prover", prover.config.GetName(), "reason", outcome.Refusal)
			job.refusers, job.refusalTick = append(job.refusers, prover), d.ticks
			job.refusal = fmt.Errorf("%s refused the proof: %s", prover.config.GetName(), outcome.Refusal)
		}
	default:
		d.metrics.failures.WithLabelValues("busy").Inc()
	}
	d.resolveFailures(job)
}

// resolveFailures reports a job's refusal once it is final. It removes a job that has neither a prover nor progress,
// so that its blocks are packed again with newer ones. A lost job stays, since it may still arrive.
func (d *Dispatcher) resolveFailures(job *job) {
	if len(job.blocks) == 0 {
		return
	}
	if !job.hasAllBlocks() {
		if job.needsAttempt() {
			d.removeJob(job)
		}
		return
	}
	isIdle := len(job.attempts) == 0 && job.verifyingCount == 0
	if len(job.refusers) == 0 {
		if isIdle && job.lossCount == 0 && job.progress == nil {
			d.removeJob(job)
		}
		return
	}
	hasCandidate := slices.ContainsFunc(d.provers, func(prover *remoteProver) bool {
		mayReturn := prover.isStopping && d.ticks-job.refusalTick < secondProverTicks &&
			prover.config.ServesShard(uint32(job.getShard())) && !slices.Contains(job.refusers, prover)
		return mayReturn || canProve(prover, job.blocks)
	})
	if len(job.refusers) >= refusalQuorum || isIdle && !hasCandidate {
		d.completeJob(job, Result{Refusal: job.refusal})
	}
}

// verifyProof makes the orderers' checks, so that a faulty prover costs the shard no proposal. sender is nil for the
// proof of an earlier leader's job.
func (d *Dispatcher) verifyProof(job *job, sender *remoteProver, encoded []byte) {
	hashes := make([]block.Hash, len(job.record.GetHeaderHashes()))
	for index, hash := range job.record.GetHeaderHashes() {
		copy(hashes[index][:], hash)
	}
	var claim proof.Claim
	var err error
	job.verifyingCount++
	startTime := d.options.Loop.Now()
	d.options.Loop.Go(func() { claim, err = d.options.Verifier.Verify(hashes, encoded) }, func() {
		job.verifyingCount--
		d.metrics.verificationSeconds.Observe(d.options.Loop.Now().Sub(startTime).Seconds())
		if d.findJob(job.record.GetId()) != job {
			return
		}
		if err == nil {
			err = chain.CheckProofPolicy(d.config, claim)
		}
		if err == nil {
			d.acceptProof(job, encoded)
			return
		}
		d.metrics.failures.WithLabelValues("invalid").Inc()
		if sender == nil || job.isResumed {
			d.options.Logger.Error("a resumed or adopted job gave an invalid proof", "shard", job.getShard(), "error", err)
		} else {
			d.options.Logger.Error("prover returned an invalid proof", "prover", sender.config.GetName(), "error", err)
			sender.avoidUntilTick = d.ticks + avoidTicks
		}
		// The cause may be a wrong intermediate value, which every attempt may have started from.
		d.removeJob(job)
		d.updateDemands()
	})
}

func (d *Dispatcher) acceptProof(job *job, encoded []byte) {
	if len(job.blocks) == 0 {
		job.proof = encoded
		return
	}
	d.uncopiedProofs = append(d.uncopiedProofs, prover.CopyJobRecord(job.record, nil, encoded))
	// The proofs of another Verifier may have no description, and then no duration.
	description, _ := proof.Describe(encoded)
	d.metrics.proofSeconds.Observe(description.Duration.Seconds())
	d.metrics.waitSeconds.Observe((d.options.Loop.Now().Sub(job.blocks[0].sealTime) - description.Duration).Seconds())
	d.metrics.provenBlocks.Add(float64(len(job.blocks)))
	d.metrics.provenWeight.Add(float64(job.blocks.computeWeight()))
	d.completeJob(job, Result{Proof: encoded, Duration: description.Duration})
}

func (d *Dispatcher) completeJob(job *job, result Result) {
	first := &job.blocks[0].header
	result.Shard, result.FirstNumber, result.Hashes = first.Shard, first.Number, job.blocks.listHashes()
	d.blocks = slices.DeleteFunc(d.blocks, func(queued *queuedBlock) bool { return queued.job == job })
	d.removeJob(job)
	d.options.OnResult(result)
}
