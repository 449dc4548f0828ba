package client

import "time"

// A read needs two followers for its round and one for the stream. A follower that stalls for less than the failure detectors'
// timeouts would delay every read of this node, so both turn to other orderers after about two round trips. See
// journal/reads-beside-slow-orderers.md.

const (
	// hedgeMargin covers an orderer's fsync, and the scheduling of both processes.
	hedgeMargin = 3 * time.Millisecond
	// A stream that lacks over maxHedgedEntries is limited by its bandwidth, which a second copy of the entries would take.
	maxHedgedEntries = 32
	// After maxStreamHedges moves without progress, the fault is this node's, and checkStreamProgress handles it.
	maxStreamHedges = 2
)

func (r *reads) getHedgeDelay() time.Duration { return 2*r.roundTrip.Get() + hedgeMargin }

// hedgeRound sends the newest round, which serves every call of the earlier ones, to all orderers.
func (c *Client) hedgeRound() {
	r := &c.reads
	r.quorum = nil
	if len(r.rounds) > 0 {
		c.extendRound(r.rounds[len(r.rounds)-1], c.routes.orderers)
	}
}

// maybeHedgeStream schedules hedgeStream if sender has applied entries that the source has not sent. Any progress or move of the
// stream cancels that.
func (c *Client) maybeHedgeStream(sender *orderer, appliedIndex uint64) {
	s := &c.stream
	isAhead := appliedIndex > s.index && appliedIndex-s.index <= maxHedgedEntries
	if !isAhead || s.cancelHedgeTimer != nil || s.hedgeCount == maxStreamHedges || !c.canReplaceSource(sender) {
		return
	}
	delay := c.reads.getHedgeDelay()
	latestTime := c.loop.Now().Add(2 * delay)
	s.cancelHedgeTimer = c.loop.AfterFunc(delay, func() {
		s.cancelHedgeTimer = nil
		// After a stall of this process, the source's update may be in the socket.
		if c.loop.Now().Before(latestTime) {
			c.hedgeStream(sender)
		}
	})
}

func (c *Client) canReplaceSource(candidate *orderer) bool {
	s := &c.stream
	isFollowing := s.view != nil && s.minSnapshotIndex == 0 && !c.positions.isBacklogFull()
	return isFollowing && candidate != s.source && candidate != c.routes.leader && !candidate.isFaulty() && c.routes.isServing(candidate)
}

// hedgeStream moves the stream to replacement if a read waits for it.
func (c *Client) hedgeStream(replacement *orderer) {
	s, waiting := &c.stream, c.reads.confirmed
	isAwaited := len(waiting) > 0 && waiting[len(waiting)-1].index > s.index
	if !isAwaited || !c.canReplaceSource(replacement) {
		return
	}
	// The stream returns ever more rarely to a source that keeps stalling, which stays usable if the replacement stalls too.
	s.source.stability.Tick(0, false)
	s.hedgeCount++
	c.openStream(replacement)
}

func (s *stream) cancelHedge() {
	if s.cancelHedgeTimer != nil {
		s.cancelHedgeTimer()
		s.cancelHedgeTimer = nil
	}
}
