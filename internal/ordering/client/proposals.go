package client

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// proposalRetryInterval is the first wait before a probe. It doubles with each one.
const proposalRetryInterval = 150 * time.Millisecond

// heldRunDelay limits the rate at which a caller repeats a run that Options.CheckRun refuses.
const heldRunDelay = 100 * time.Millisecond

type proposal struct {
	requestID uint64
	command   *wire.Command
	createdAt time.Time
	done      func(error)
	// The remaining fields describe the last copy that was sent.
	sentAt       time.Time
	sendSequence uint64
	recipient    *orderer
	retryCount   int
}

// proposer sends commands until each has a result. A slow leader looks like a lost message, and resending everything to
// it would make it slower. So after a timeout only the oldest proposal is resent, as a probe. Results come in the order
// of sending, so a result for one copy shows that the unanswered copies before it are lost, and only those are resent.
type proposer struct {
	loop    eventloop.Loop
	send    func(to string, message proto.Message)
	seconds prometheus.Observer
	// chooseTarget may return nil.
	chooseTarget func(retryCount int) *orderer
	getStepDelay func() detector.StepDelay
	// checkCommand returns an error if no copy of the command may be sent now.
	checkCommand func(*wire.Command) error

	// pending is in the order of submission, since a run depends on its predecessor.
	pending          []*proposal
	lastSendSequence uint64
	// progressTime is when the oldest proposal last got its result.
	progressTime time.Time
}

// refusalError carries an orderer's error text and matches the sentinel of its code.
type refusalError struct{ result *wire.ProposalResult }

func (e refusalError) Error() string { return e.result.GetError() }

func (e refusalError) Unwrap() error {
	switch e.result.GetCode() {
	case wire.ProposalResult_CODE_INVALID_PROOF:
		return chain.ErrInvalidProof
	case wire.ProposalResult_CODE_CONFLICT:
		return chain.ErrConflict
	default:
		return chain.ErrInvalid
	}
}

// Propose submits command. done gets nil after OnUpdate has delivered the command's events. Otherwise
// its error matches chain.ErrInvalid, chain.ErrInvalidProof, chain.ErrConflict or, after requestTimeout
// without progress, ErrUnavailable. Until then, pending commands are resent in order across a failover. A run can also get
// the error of Options.CheckRun.
func (c *Client) Propose(command *wire.Command, done func(error)) {
	c.loop.Post(func() {
		if err := c.checkCommand(command); err != nil {
			c.loop.AfterFunc(heldRunDelay, func() { done(err) })
		} else {
			c.proposer.addProposal(c.allocateRequestID(), command, done)
		}
	})
}

func (c *Client) checkCommand(command *wire.Command) error {
	if command.GetRun() == nil || c.options.CheckRun == nil {
		return nil
	}
	return c.options.CheckRun()
}

// ProbeLog reports whether the orderers commit and apply a small entry within a proposal's timeout. The entry is an epoch
// claim that every release refuses. It bypasses the bulk connection, on which large proposals may be stuck.
func (c *Client) ProbeLog(done func(isApplied bool)) {
	command := &wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: &wire.EpochClaim{PreviousEpoch: math.MaxUint64, Leader: c.options.Name}}}
	c.loop.Post(func() {
		c.logProber.addProposal(c.allocateRequestID(), command, func(err error) { done(!errors.Is(err, ErrUnavailable)) })
	})
}

func (p *proposer) addProposal(requestID uint64, command *wire.Command, done func(error)) {
	if len(p.pending) >= maxPendingRequests {
		done(fmt.Errorf("%w: %d proposals are pending", ErrUnavailable, len(p.pending)))
		return
	}
	added := &proposal{requestID: requestID, command: command, createdAt: p.loop.Now(), done: done}
	p.pending = append(p.pending, added)
	p.sendCopy(added, p.chooseTarget(0), 0)
}

func (p *proposer) sendCopy(sent *proposal, recipient *orderer, retryCount int) {
	p.lastSendSequence++
	sent.sentAt, sent.sendSequence, sent.recipient, sent.retryCount = p.loop.Now(), p.lastSendSequence, recipient, retryCount
	// A resend can follow a long pause of the process.
	if recipient != nil && p.checkCommand(sent.command) == nil {
		p.send(recipient.name, &wire.Proposal{RequestId: sent.requestID, Command: sent.command, SendSequence: sent.sendSequence})
	}
}

// resendBefore resends the proposals whose last copy precedes sendSequence.
func (p *proposer) resendBefore(sendSequence uint64, recipient *orderer) {
	for _, pending := range p.pending {
		if pending.sendSequence < sendSequence {
			p.sendCopy(pending, recipient, 0)
		}
	}
}

func (p *proposer) resendAll() { p.resendBefore(math.MaxUint64, p.chooseTarget(0)) }

func (p *proposer) tick() {
	now := p.loop.Now()
	sinceProgress, timeout := now.Sub(p.progressTime), p.getStepDelay().GetTimeout(requestTimeout, requestSteps)
	for len(p.pending) > 0 && min(now.Sub(p.pending[0].createdAt), sinceProgress) >= timeout {
		p.pending[0].done(fmt.Errorf("%w: a proposal had no result within %v", ErrUnavailable, timeout))
		p.pending[0], p.pending = nil, p.pending[1:]
	}
	if len(p.pending) > 0 {
		if oldest := p.pending[0]; min(now.Sub(oldest.sentAt), sinceProgress) >= p.getStepDelay().GetTimeout(proposalRetryInterval, 1)<<oldest.retryCount {
			p.sendCopy(oldest, p.chooseTarget(oldest.retryCount+1), oldest.retryCount+1)
		}
	}
}

func (p *proposer) handleResult(result *wire.ProposalResult) {
	index := slices.IndexFunc(p.pending, func(pending *proposal) bool { return pending.requestID == result.GetRequestId() })
	if index < 0 {
		return
	}
	if index == 0 {
		p.progressTime = p.loop.Now()
	}
	completed, recipient := p.pending[index], p.chooseTarget(0)
	p.pending = slices.Delete(p.pending, index, index+1)
	if completed.sendSequence == result.GetSendSequence() {
		recipient = completed.recipient
	}
	p.resendBefore(result.GetSendSequence(), recipient)
	p.seconds.Observe(p.loop.Now().Sub(completed.createdAt).Seconds())
	if result.GetCode() == wire.ProposalResult_CODE_APPLIED {
		completed.done(nil)
	} else {
		completed.done(refusalError{result})
	}
}
