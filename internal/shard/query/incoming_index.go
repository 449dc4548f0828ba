package query

import "github.com/pollard-pay/pollard/internal/ledger/block"

// IncomingIndex holds the sums of one replica's inbox by payee, so that a leader's rejection need not scan the inbox. Only
// rejections update it, so it costs nothing on a replica without them. The zero value is empty. It is not safe
// for concurrent use.
type IncomingIndex struct {
	// sums covers exactly these segments.
	segments []block.InboxSegment
	sums     map[block.AccountID]uint64
}

// advanceTo makes the index cover inbox, which is not older than that of the previous call. A height
// identifies a segment, since a block has at most one for each destination.
func (x *IncomingIndex) advanceTo(inbox []block.InboxSegment) {
	if x.shouldRebuild(inbox) {
		x.segments = nil
		clear(x.sums)
	}
	for ; len(x.segments) > 0 && x.segments[0].Height < inbox[0].Height; x.segments = x.segments[1:] {
		for _, credit := range x.segments[0].Credits {
			x.sums[credit.To] -= credit.Amount
			if x.sums[credit.To] == 0 {
				delete(x.sums, credit.To)
			}
		}
	}
	if x.sums == nil {
		x.sums = make(map[block.AccountID]uint64)
	}
	for _, segment := range inbox[len(x.segments):] {
		for _, credit := range segment.Credits {
			x.sums[credit.To] += credit.Amount
		}
	}
	x.segments = inbox
}

// shouldRebuild reports whether adding the indexed credits that inbox still has is no more work than subtracting the others.
func (x *IncomingIndex) shouldRebuild(inbox []block.InboxSegment) bool {
	const subtractionCost = 2
	if len(inbox) > 0 && len(x.segments) > 0 && x.segments[0].Height == inbox[0].Height {
		return false
	}
	gain := 0
	for _, segment := range x.segments {
		if len(inbox) == 0 || segment.Height < inbox[0].Height {
			gain += subtractionCost * len(segment.Credits)
		} else {
			gain -= len(segment.Credits)
		}
	}
	return gain >= 0
}

// GetSums returns the sums of inbox, which is not older than that of any earlier call. They are valid until the next.
func (x *IncomingIndex) GetSums(inbox []block.InboxSegment) map[block.AccountID]uint64 {
	x.advanceTo(inbox)
	return x.sums
}
