package follower

import (
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// proposalRetryInterval is the first wait before a resend. It doubles with each resend.
const proposalRetryInterval = 150 * time.Millisecond

type proposal struct {
	message           *wire.Proposal
	createdAt, sentAt time.Time
	retryCount        int
	done              func(error)
}

// refusalError carries an orderer's error text and matches the sentinel of its code.
type refusalError struct{ result *wire.ProposalResult }

func (e refusalError) Error() string { return e.result.GetError() }

func (e refusalError) Unwrap() error {
	switch e.result.GetCode() {
	case wire.ProposalResult_CODE_INVALID_PROOF:
		return ordering.ErrInvalidProof
	case wire.ProposalResult_CODE_CONFLICT:
		return ordering.ErrConflict
	default:
		return ordering.ErrInvalid
	}
}

// Propose submits command. done gets nil after OnUpdate has delivered the command's events. Otherwise
// its error matches ordering.ErrInvalid, ordering.ErrInvalidProof, ordering.ErrConflict or, after requestTimeout
// without progress, ErrUnavailable. Until then, pending commands are resent in order across a failover.
func (f *Follower) Propose(command *wire.Command, done func(error)) {
	f.loop.Post(func() {
		if len(f.proposals) >= maxPendingRequests {
			done(fmt.Errorf("%w: %d proposals are pending", ErrUnavailable, len(f.proposals)))
			return
		}
		pending := &proposal{message: &wire.Proposal{RequestId: f.allocateRequestID(), Command: command}, createdAt: f.loop.Now(), done: done}
		f.proposals = append(f.proposals, pending)
		f.sendProposal(pending, 0)
	})
}

func (f *Follower) sendProposal(pending *proposal, retryCount int) {
	pending.sentAt, pending.retryCount = f.loop.Now(), retryCount
	if target := f.chooseTarget(retryCount); target != nil {
		f.network.SendBulk(target.name, pending.message)
	}
}

// resendProposals sends all pending proposals to one orderer, since a run depends on its predecessor.
func (f *Follower) resendProposals(retryCount int) {
	for _, pending := range f.proposals {
		f.sendProposal(pending, retryCount)
	}
}

func (f *Follower) retryProposals() {
	now := f.loop.Now()
	// While the oldest proposals get results, the others wait in the leader's queue, which resends would lengthen.
	sinceProgress := now.Sub(f.proposalProgressTime)
	for len(f.proposals) > 0 && min(now.Sub(f.proposals[0].createdAt), sinceProgress) >= requestTimeout {
		f.proposals[0].done(fmt.Errorf("%w: a proposal had no result within %v", ErrUnavailable, requestTimeout))
		f.proposals[0], f.proposals = nil, f.proposals[1:]
	}
	if len(f.proposals) > 0 {
		if oldest := f.proposals[0]; min(now.Sub(oldest.sentAt), sinceProgress) >= proposalRetryInterval<<oldest.retryCount {
			f.resendProposals(oldest.retryCount + 1)
		}
	}
}

func (f *Follower) completeProposal(result *wire.ProposalResult) {
	index := slices.IndexFunc(f.proposals, func(pending *proposal) bool { return pending.message.GetRequestId() == result.GetRequestId() })
	if index < 0 {
		return
	}
	if index == 0 {
		f.proposalProgressTime = f.loop.Now()
	}
	pending := f.proposals[index]
	f.proposals = slices.Delete(f.proposals, index, index+1)
	f.metrics.proposalSeconds.Observe(f.loop.Now().Sub(pending.createdAt).Seconds())
	if result.GetCode() == wire.ProposalResult_CODE_APPLIED {
		pending.done(nil)
	} else {
		pending.done(refusalError{result})
	}
}
