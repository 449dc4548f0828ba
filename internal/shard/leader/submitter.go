package leader

import (
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Run is a proof of consecutive blocks, ready for the orderers. Submitting it twice is harmless.
type Run struct {
	Command *wire.Command

	content     block.Run
	first, last block.Number
	// isProposed is set while the ordering client keeps sending the run, and after it was ordered.
	isProposed bool
	// hasConflicted means that the run once reached the log without its predecessor.
	hasConflicted bool
}

// GetLastNumber returns the number of the run's last block.
func (r *Run) GetLastNumber() block.Number { return r.last }

// submitter proposes blocks once they are proven and durable, in order.
type submitter struct {
	env     *environment
	backlog *backlog
	// runs are in the order of their arrival, after any prefix that splitStalledRun has added.
	runs []*Run
}

func (s *submitter) handleProof(firstNumber block.Number, hashes []block.Hash, proof []byte, refusal error) {
	last := firstNumber + block.Number(len(hashes)) - 1
	if sealed := s.backlog.findBlock(last); last <= s.env.getStatus().Number ||
		sealed == nil || !sealed.isHashed() || sealed.Header.Hash() != hashes[len(hashes)-1] {
		return
	}
	if refusal != nil {
		s.refuseFrom(firstNumber, refusal)
		return
	}
	if s.backlog.findBlock(firstNumber) == nil {
		// An earlier proof got the first of these blocks ordered after all, and their headers are gone.
		s.proveAgain()
		return
	}
	run := block.Run{Proof: proof}
	for number := firstNumber; number <= last; number++ {
		sealed := s.backlog.findBlock(number)
		sealed.ProvenTime = s.env.Now
		run.Blocks = append(run.Blocks, block.RunBlock{Header: sealed.Header, Outbox: sealed.Outbox})
	}
	s.runs = append(s.runs, newRun(run))
	s.submitRuns()
}

func newRun(content block.Run) *Run {
	return &Run{
		Command: &wire.Command{Command: &wire.Command_Run{Run: content.Encode()}}, content: content,
		first: content.Blocks[0].Header.Number, last: content.Blocks[len(content.Blocks)-1].Header.Number,
	}
}

// splitStalledRun adds the durable prefix of the next run, once the block after that prefix has waited prefixDelay for
// its copies. A replica that must replace its store saves no later body until those that it has are ordered.
func (s *submitter) splitStalledRun() {
	next := s.env.getStatus().Number + 1
	run := s.findRun(next)
	if run == nil {
		return
	}
	for number := next; number <= run.last; number++ {
		if sealed := s.backlog.findBlock(number); !sealed.isDurable(s.env) {
			if number > next && s.env.Now.Sub(sealed.ProvenTime) >= prefixDelay {
				s.runs = slices.Insert(s.runs, 0, newRun(block.Run{Proof: run.content.Proof, Blocks: run.content.Blocks[:number-run.first]}))
			}
			return
		}
	}
}

// refuseFrom gives up the unordered blocks from number on.
func (s *submitter) refuseFrom(number block.Number, err error) {
	s.env.ready.Refusal = &Refusal{Hash: s.backlog.findBlock(max(number, s.env.getStatus().Number+1)).Header.Hash(), Err: err}
}

// submitRuns proposes the runs that continue the ordered tip without a gap and whose bodies are durable.
func (s *submitter) submitRuns() {
	next := s.env.getStatus().Number + 1
	s.runs = slices.DeleteFunc(s.runs, func(run *Run) bool { return run.last < next })
	isPredecessorInDoubt := false
	for run := s.findRun(next); run != nil; run = s.findRun(next) {
		for ; next <= run.last; next++ {
			if !s.backlog.findBlock(next).isDurable(s.env) {
				return
			}
		}
		// Repeating a run while its predecessor may be lost would fill the log with conflicts.
		if !run.isProposed && run.hasConflicted && isPredecessorInDoubt {
			return
		}
		isPredecessorInDoubt = run.isProposed
		if !run.isProposed {
			run.isProposed, s.env.ready.Runs = true, append(s.env.ready.Runs, run)
		}
	}
}

// findRun returns a run that includes the block with the number, or nil.
func (s *submitter) findRun(number block.Number) *Run {
	for _, run := range s.runs {
		if run.first <= number && number <= run.last {
			return run
		}
	}
	return nil
}

func (s *submitter) handleProposalError(run *Run, err error) {
	switch {
	case run.last <= s.env.getStatus().Number || !slices.Contains(s.runs, run):
	case errors.Is(err, chain.ErrInvalidProof):
		s.proveAgain()
	case errors.Is(err, chain.ErrInvalid):
		s.refuseFrom(run.first, err)
	default:
		run.isProposed, run.hasConflicted = false, errors.Is(err, chain.ErrConflict)
		s.submitRuns()
	}
}

// proveAgain replaces all proofs, as after a revoked key or a longer proof time. No block is dropped.
func (s *submitter) proveAgain() {
	unordered := s.backlog.listUnordered()
	s.runs, s.env.ready.RestartsProofs = nil, true
	s.env.ready.ToProve = slices.Clone(unordered[:len(unordered)-len(s.backlog.unhashedWeights)])
}
