package query

import "github.com/pollard-pay/pollard/internal/ledger/block"

// IncomingIndex holds the sums of one replica's inbox by payee, so that a read need not scan the inbox. Only
// reads and rejections update it, so it costs nothing on a replica without them. The zero value is empty. It is not safe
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
			if x.sums[credit.To] -= credit.Amount; x.sums[credit.To] == 0 {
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

// GetSums returns the sums of inbox, which is not older than that of any earlier call or read. They are valid until the next.
func (x *IncomingIndex) GetSums(inbox []block.InboxSegment) map[block.AccountID]uint64 {
	x.advanceTo(inbox)
	return x.sums
}

// sumIndexedIncoming is sumIncoming through the view's index, for a reader at the view's newest block.
func (r *reader) sumIndexedIncoming(indexes []uint64) map[uint64]uint64 {
	view := &r.view
	inboxSums := view.Incoming.GetSums(view.Inbox)
	var sums map[uint64]uint64
	for _, index := range indexes {
		if sum := inboxSums[view.Store.GetAccountID(index)]; sum != 0 {
			if sums == nil {
				sums = make(map[uint64]uint64)
			}
			sums[index] = sum
		}
	}
	for position := len(view.Inbox) - 1; sums != nil && position >= 0 && view.Inbox[position].Height > r.height; position-- {
		for _, credit := range view.Inbox[position].Credits {
			if index := credit.To.Index(view.ShardCount); sums[index] != 0 {
				sums[index] -= credit.Amount
			}
		}
	}
	return sums
}
