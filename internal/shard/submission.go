package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/wire"
)

// resubmitDelay is the wait after a failed proposal.
const resubmitDelay = 20 * time.Millisecond

// provenRun is a proof of consecutive blocks, ready for the orderers. Submitting it twice is harmless.
type provenRun struct {
	first, last block.Number
	command     *wire.Command
	// isProposed is set while the follower keeps sending the run, and after it was ordered.
	isProposed bool
	// hasConflicted means that the run once reached the log without its predecessor.
	hasConflicted bool
}

// HandleProof handles the dispatcher's result for blocks of this shard.
func (r *Replica) HandleProof(result prover.Result) {
	l := r.leader
	if l == nil || l.builder == nil || result.Epoch != l.epoch {
		return
	}
	if result.Refusal != nil {
		r.recordRefusal(result.Refusal)
		return
	}
	last := result.FirstNumber + block.Number(result.BlockCount) - 1
	if last <= r.getStatus().Number {
		return
	}
	if l.findBlock(result.FirstNumber) == nil {
		// An earlier proof got the first of these blocks ordered after all, and their headers are gone.
		l.proveAgain()
		return
	}
	run := block.Run{Proof: result.Proof}
	for number := result.FirstNumber; number <= last; number++ {
		sealed := l.findBlock(number)
		sealed.provenTime = r.Loop.Now()
		run.Blocks = append(run.Blocks, block.RunBlock{Header: sealed.Header, Outbox: sealed.Outbox})
	}
	command := &wire.Command{Command: &wire.Command_Run{Run: run.Encode()}}
	l.runs = append(l.runs, &provenRun{first: result.FirstNumber, last: last, command: command})
	l.submitRuns()
}

// submitRuns proposes the runs that continue the ordered tip without a gap and whose bodies are durable.
func (l *leader) submitRuns() {
	next := l.getStatus().Number + 1
	l.runs = slices.DeleteFunc(l.runs, func(run *provenRun) bool { return run.last < next })
	isPredecessorInDoubt := false
	for run := l.findRun(next); run != nil; run = l.findRun(next) {
		for ; next <= run.last; next++ {
			if !l.isDurable(l.findBlock(next)) {
				return
			}
		}
		// Repeating a run while its predecessor may be lost would fill the log with conflicts.
		if !run.isProposed && run.hasConflicted && isPredecessorInDoubt {
			return
		}
		if isPredecessorInDoubt = run.isProposed; !run.isProposed {
			l.proposeRun(run)
		}
	}
}

// findRun returns a run that includes the block with the number, or nil.
func (l *leader) findRun(number block.Number) *provenRun {
	for _, run := range l.runs {
		if run.first <= number && number <= run.last {
			return run
		}
	}
	return nil
}

func (l *leader) proposeRun(run *provenRun) {
	run.isProposed = true
	l.Chain.Propose(run.command, func(err error) {
		if err != nil {
			l.Loop.AfterFunc(resubmitDelay, l.guard(func() {
				if run.last > l.getStatus().Number && slices.Contains(l.runs, run) {
					l.handleProposalError(run, err)
				}
			}))
		}
	})
}

func (l *leader) handleProposalError(run *provenRun, err error) {
	switch {
	case errors.Is(err, ordering.ErrInvalidProof):
		l.Logger.Warn("orderers refused a proof; proving the blocks again", "number", run.first, "error", err)
		l.proveAgain()
	case errors.Is(err, ordering.ErrInvalid):
		l.recordRefusal(err)
	default:
		run.isProposed, run.hasConflicted = false, errors.Is(err, ordering.ErrConflict)
		l.submitRuns()
	}
}

// proveAgain replaces all proofs, as after a revoked key or a longer proof time. No block is dropped.
func (l *leader) proveAgain() {
	l.Dispatcher.CancelShard(l.Shard)
	l.runs, l.isRunAssigned = nil, nil
	for _, sealed := range l.blocks[len(l.blocks)-l.countUnorderedBlocks() : len(l.blocks)-len(l.unhashedBlocks)] {
		l.requestProof(sealed)
	}
}
