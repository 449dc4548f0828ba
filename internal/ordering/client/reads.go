package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/pacer"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// readRetryInterval doubles each time that all orderers have been asked, since a retry costs a slow leader a round of heartbeats.
	readRetryInterval     = 75 * time.Millisecond
	maxReadRetryDoublings = 4
	// From unspacedReadRounds rounds in flight on, only roundsPerConfirmation start in the time of one confirmation, and
	// none while the oldest is overdue. So a read waits little longer than one round trip between regions, and a node's
	// load on the orderers falls as they slow down.
	unspacedReadRounds, roundsPerConfirmation = 4, 16
	// maxRoundInterval is the longest wait of a call for others that may share its round.
	maxRoundInterval = 2 * time.Millisecond
	// ReadIntervalPerCall limits the wait of a read for each other one that it expects. It is half the CPU time of a round.
	ReadIntervalPerCall = 200 * time.Microsecond
)

var errReadTimeout = fmt.Errorf("%w: no majority confirmed the chain's height for %v or longer", ErrUnavailable, requestTimeout)

type read struct {
	startTime, startWallTime time.Time
	// A round serves the read if its request ID is above previousRequestID.
	previousRequestID uint64
	// index is the log index that the node must expose before done runs.
	index uint64
	done  func(block.Height, error)
}

// reads batches ReadIndex calls into rounds. A round serves every call that preceded its start.
type reads struct {
	// Each list is in the order of arrival.
	unconfirmed, confirmed []read
	rounds                 []*readRound
	// hasQueuedCall is set by a call after the start of the newest round.
	hasQueuedCall bool
	pacer         pacer.Pacer
	// cancelTimer is not nil while a timer waits for the pacer.
	cancelTimer func()
	// quorum, if not nil, has the orderers that confirmed a round since the last tick. The rounds until the next ask only those.
	quorum []*orderer
	// progressTime is that of the last confirmation or retry, or of the start of the only round.
	progressTime time.Time
	retryCount   int
	// roundTrip is the time in which a majority answers a round. confirmationTime includes the leader, which may be far busier.
	roundTrip, confirmationTime detector.Latency
}

type readRound struct {
	requestID uint64
	startTime time.Time
	// tickCount measures the round's age without the pauses of this process.
	tickCount int
	// recipients has the orderers that were asked.
	recipients []*orderer
	replies    []termReply
	// cancelHedgeTimer is nil if the round went to all orderers from the start.
	cancelHedgeTimer func()
	// incarnationNumbers merges those of the replies.
	incarnationNumbers wire.IncarnationNumbers
}

type termReply struct {
	sender *orderer
	*wire.TermReply
}

// ReadIndex runs done with the node's height, after OnUpdate has delivered everything that was
// committed before the call. After requestTimeout it fails with ErrUnavailable.
func (c *Client) ReadIndex(done func(block.Height, error)) {
	c.loop.Post(func() {
		r := &c.reads
		if len(r.unconfirmed) >= maxPendingRequests {
			done(0, fmt.Errorf("%w: %d reads are pending", ErrUnavailable, len(r.unconfirmed)))
			return
		}
		r.unconfirmed = append(r.unconfirmed, read{startTime: c.loop.Now(), startWallTime: c.loop.WallTime(), previousRequestID: c.lastRequestID, done: done})
		r.hasQueuedCall = true
		r.pacer.QueueCall()
		c.maybeStartRound()
	})
}

// needsFirstRead reports whether the node has yet to learn how new its first snapshot must be. Its own
// disk may be old, so only a leader that a majority confirms can tell it.
func (c *Client) needsFirstRead() bool {
	return c.stream.view == nil && c.stream.minSnapshotIndex == 0
}

func (c *Client) maybeStartRound() {
	r := &c.reads
	isNeeded := r.hasQueuedCall || len(r.rounds) == 0 && c.needsFirstRead()
	if !isNeeded || r.isCongested(c.loop.Now()) {
		return
	}
	switch delay := r.getRoundDelay(c.loop.Now()); {
	case delay == 0:
		c.startRound()
	case r.cancelTimer == nil:
		r.cancelTimer = c.loop.AfterFunc(delay, c.startRound)
	}
}

func (r *reads) isCongested(now time.Time) bool {
	return len(r.rounds) >= unspacedReadRounds && now.Sub(r.rounds[0].startTime) >= 2*r.confirmationTime.Get()
}

func (r *reads) getRoundDelay(now time.Time) time.Duration {
	delay := r.pacer.GetDelay(now, maxRoundInterval)
	if len(r.rounds) < unspacedReadRounds {
		return delay
	}
	return max(delay, r.confirmationTime.Get()/roundsPerConfirmation-now.Sub(r.rounds[len(r.rounds)-1].startTime))
}

// startRound asks the orderers for their terms.
func (c *Client) startRound() {
	r, now := &c.reads, c.loop.Now()
	if r.cancelTimer != nil {
		r.cancelTimer()
	}
	if len(r.rounds) == 0 {
		r.progressTime = now
	}
	round := &readRound{requestID: c.allocateRequestID(), startTime: now}
	r.rounds, r.hasQueuedCall, r.cancelTimer = append(r.rounds, round), false, nil
	r.pacer.StartBatch(now)
	if r.quorum != nil {
		c.extendRound(round, r.quorum)
		round.cancelHedgeTimer = c.loop.AfterFunc(r.getHedgeDelay(), c.hedgeRound)
	} else {
		c.extendRound(round, c.routes.orderers)
	}
}

// extendRound sends round to those of recipients that lack it. recipients must include the earlier ones.
func (c *Client) extendRound(round *readRound, recipients []*orderer) {
	request := &wire.TermRequest{RequestId: round.requestID}
	for _, member := range recipients {
		if !slices.Contains(round.recipients, member) {
			c.network.Send(member.name, request)
		}
	}
	round.recipients = recipients
}

// handleTermReply confirms a round once a leader and a majority, itself included, have reported the same term. No
// later term had a leader when the round started, so the leader's commit index covers all that was committed by then.
func (c *Client) handleTermReply(sender *orderer, reply *wire.TermReply) {
	c.maybeHedgeStream(sender, reply.GetAppliedIndex())
	round := c.reads.findRound(reply.GetRequestId())
	if round == nil || slices.ContainsFunc(round.replies, func(other termReply) bool { return other.sender == sender }) {
		return
	}
	majority := chain.ComputeMajority(len(c.routes.orderers))
	round.replies = append(round.replies, termReply{sender, reply})
	if len(round.replies) == majority {
		c.reads.roundTrip.Observe(min(c.loop.Now().Sub(round.startTime), time.Duration(round.tickCount+1)*tickInterval))
	}
	round.incarnationNumbers = round.incarnationNumbers.Merge(reply.GetIncarnationNumbers())
	c.positions.raiseIncarnationNumbers(reply.GetIncarnationNumbers())
	var quorum []*orderer
	var commitIndex uint64
	for _, other := range round.replies {
		index := slices.Index(c.routes.orderers, other.sender)
		isReplaced := wire.IncarnationNumbers(other.GetIncarnationNumbers()).Get(index) < round.incarnationNumbers.Get(index)
		if other.GetTerm() == reply.GetTerm() && !isReplaced {
			quorum, commitIndex = append(quorum, other.sender), max(commitIndex, other.GetCommitIndex())
		}
	}
	if commitIndex != 0 && len(quorum) >= majority {
		c.reads.quorum = quorum
		c.reads.confirmationTime.Observe(c.loop.Now().Sub(round.startTime))
		c.confirmRound(round.requestID, reply.GetTerm(), commitIndex)
	}
}

// requestReadIndex has one orderer confirm the newest round through raft. That takes a second round trip, but also
// works while this node reaches no majority or not the leader.
func (c *Client) requestReadIndex(retryCount int) {
	r := &c.reads
	r.progressTime, r.retryCount = c.loop.Now(), retryCount
	if target := c.chooseTarget(retryCount); target != nil && len(r.rounds) > 0 {
		c.network.Send(target.name, &wire.ReadIndexRequest{RequestId: r.rounds[len(r.rounds)-1].requestID})
	}
}

func (c *Client) handleReadIndexReply(reply *wire.ReadIndexReply) {
	if c.reads.findRound(reply.GetRequestId()) != nil {
		c.positions.raiseIncarnationNumbers(reply.GetIncarnationNumbers())
		c.confirmRound(reply.GetRequestId(), reply.GetTerm(), reply.GetIndex())
	}
}

func (r *reads) findRound(requestID uint64) *readRound {
	for _, round := range r.rounds {
		if round.requestID == requestID {
			return round
		}
	}
	return nil
}

// confirmRound ends the round with requestID and all earlier ones.
func (c *Client) confirmRound(requestID, term, commitIndex uint64) {
	r := &c.reads
	// A replaced incarnation can complete a majority of an earlier term range.
	if !recovery.AreInSameRange(term, max(term, c.positions.record.fenceTerm)) {
		return
	}
	if c.needsFirstRead() {
		c.positions.raiseRecord(positionRecord{fenceTerm: term})
		c.stream.minSnapshotIndex = max(commitIndex, c.positions.record.position.GetIndex())
		c.maybeStartDownload()
	}
	for ; len(r.unconfirmed) > 0 && r.unconfirmed[0].previousRequestID < requestID; r.unconfirmed = r.unconfirmed[1:] {
		pending := r.unconfirmed[0]
		pending.index = commitIndex
		r.confirmed = append(r.confirmed, pending)
	}
	r.rounds = slices.DeleteFunc(r.rounds, func(round *readRound) bool {
		if round.requestID <= requestID && round.cancelHedgeTimer != nil {
			round.cancelHedgeTimer()
		}
		return round.requestID <= requestID
	})
	r.progressTime, r.retryCount = c.loop.Now(), 0
	c.maybeStartRound()
	c.completeReads()
}

func (c *Client) completeReads() {
	c.reads.confirmed = slices.DeleteFunc(c.reads.confirmed, func(pending read) bool {
		isExposed := pending.index <= c.stream.exposedIndex && c.View() != nil
		if isExposed {
			c.health.recordConfirmation(clockReading{pending.startTime, pending.startWallTime}, c.loop.Now())
			c.reads.pacer.FinishCall()
			pending.done(c.View().Height, nil)
		}
		return isExposed
	})
}

func (c *Client) retryReads() {
	r, now, delay := &c.reads, c.loop.Now(), c.GetStepDelay()
	for _, list := range []*[]read{&r.confirmed, &r.unconfirmed} {
		for ; len(*list) > 0 && now.Sub((*list)[0].startTime) >= delay.GetTimeout(requestTimeout, requestSteps); *list = (*list)[1:] {
			r.pacer.FinishCall()
			(*list)[0].done(0, errReadTimeout)
		}
	}
	c.hedgeRound() // Another majority may have become faster.
	c.maybeStartRound()
	interval := readRetryInterval << min(r.retryCount/len(c.routes.orderers), maxReadRetryDoublings)
	if len(r.rounds) > 0 && now.Sub(r.progressTime) >= max(interval, time.Duration(detector.NewStepDelay(r.confirmationTime.Get()))) {
		c.requestReadIndex(r.retryCount + 1)
	}
}
