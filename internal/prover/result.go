package prover

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/proof"
	"github.com/pollard-pay/pollard/internal/wire"
)

func (d *Dispatcher) handleResult(prover *remoteProver, result *wire.ProofResult) {
	d.handleReport(prover, result.GetReport())
	job := d.findJob(result.GetJobId())
	if job == nil {
		return
	}
	job.removeAttempt(prover)
	switch outcome := result.GetOutcome().(type) {
	case *wire.ProofResult_Proof:
		d.verifyProof(job, prover, outcome.Proof)
	case *wire.ProofResult_Refusal:
		if !slices.Contains(job.refusers, prover) {
			d.metrics.failures.WithLabelValues("refused").Inc()
			d.options.Logger.Error("prover refused a block", "prover", prover.config.GetName(), "reason", outcome.Refusal)
			job.refusers = append(job.refusers, prover)
			job.refusal = fmt.Errorf("%s refused the proof: %s", prover.config.GetName(), outcome.Refusal)
		}
	default:
		d.metrics.failures.WithLabelValues("busy").Inc()
	}
	d.resolveFailures(job)
}

// resolveFailures reports a job's refusal once it is final. It removes a job that no prover has, so that
// its blocks are packed again with newer ones. A lost job keeps its ID, since it may still arrive.
func (d *Dispatcher) resolveFailures(job *job) {
	isIdle := len(job.attempts) == 0 && job.verifyingCount == 0
	if len(job.refusers) == 0 {
		if isIdle && job.lossCount == 0 {
			d.removeJob(job)
		}
		return
	}
	hasCandidate := slices.ContainsFunc(d.provers, func(prover *remoteProver) bool { return canProve(prover, job.blocks) })
	if len(job.refusers) >= refusalQuorum || isIdle && !hasCandidate {
		d.completeJob(job, Result{Refusal: job.refusal})
	}
}

// verifyProof makes the orderers' checks, so that a faulty prover costs the shard no proposal.
func (d *Dispatcher) verifyProof(job *job, prover *remoteProver, encoded []byte) {
	hashes := make([]block.Hash, len(job.blocks))
	for index, queued := range job.blocks {
		hashes[index] = queued.hash
	}
	var claim proof.Claim
	var err error
	job.verifyingCount++
	d.options.Loop.Go(func() { claim, err = d.options.Verifier.Verify(hashes, encoded) }, func() {
		job.verifyingCount--
		if d.findJob(job.id) == nil {
			return
		}
		if err == nil {
			err = ordering.CheckProofPolicy(d.config, claim.PublicKey, claim.Iterations, len(hashes))
		}
		if err == nil {
			d.acceptProof(job, encoded)
			return
		}
		d.metrics.failures.WithLabelValues("invalid").Inc()
		d.options.Logger.Error("prover returned an invalid proof", "prover", prover.config.GetName(), "error", err)
		prover.avoidUntilTick = d.ticks + avoidTicks
		d.updateDemands()
	})
}

func (d *Dispatcher) acceptProof(job *job, encoded []byte) {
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
	result.Shard, result.Epoch, result.FirstNumber, result.BlockCount = first.Shard, first.Epoch, first.Number, len(job.blocks)
	d.blocks = slices.DeleteFunc(d.blocks, func(queued *queuedBlock) bool { return queued.job == job })
	d.removeJob(job)
	d.options.OnResult(result)
}
