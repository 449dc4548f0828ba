package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
)

// prepareBlock makes sure that an open block can take the operation. It returns false at the backlog cap.
func (l *leader) prepareBlock(operation *block.Operation) bool {
	if l.builder.IsOpen() {
		// An operation that has just expired needs a block whose timestamp shows that.
		expiresAt := operation.GetDetails().ExpiresAt
		weight := l.builder.Weight()
		hasRoom := l.builder.HasRoom(operation) && (weight == 0 || weight+operation.Weight() <= l.getBlockCapacity())
		if hasRoom && (expiresAt <= l.openTimestamp || expiresAt > l.Chain.LedgerTime()) {
			return true
		}
		l.sealBlock()
	}
	return l.openBlock(l.getWeightLimit())
}

// openBlock opens a block unless the backlog has reached weightLimit or the cap on blocks. The inbox
// gets the first half of the block, so neither credits nor operations can starve the other.
func (l *leader) openBlock(weightLimit int) bool {
	if len(l.blocks) >= l.limits.blockCount || l.backlogWeight >= weightLimit {
		return false
	}
	l.openTime, l.openTimestamp = l.Loop.Now(), l.Chain.LedgerTime()
	l.builder.OpenBlock(l.openTimestamp)
	l.consumeInbox(l.getBlockCapacity() / 2)
	l.expireHolds(l.builder.Weight() + block.MaxWeight/8)
	l.scheduleSeal()
	return true
}

// scheduleSeal sets a timer for the shard's next turn. Turns are spread evenly over BlockInterval in
// ledger time, which all nodes share, so provers get a steady flow of blocks.
func (l *leader) scheduleSeal() {
	if l.sealScheduled {
		return
	}
	l.sealScheduled = true
	offset := BlockInterval * time.Duration(l.Shard) / time.Duration(len(l.view.Shards))
	phase := (time.Duration(l.openTimestamp%block.Timestamp(BlockInterval.Microseconds()))*time.Microsecond + offset) % BlockInterval
	delay := BlockInterval - phase
	// Ledger time is an estimate that can step back by a little, which must not repeat the last turn.
	if l.openTime.Add(delay).Sub(l.lastTurnTime) < BlockInterval/4 {
		delay = BlockInterval - l.openTime.Sub(l.lastTurnTime)
	}
	turnTime := l.openTime.Add(delay)
	l.Loop.AfterFunc(delay, l.guard(func() {
		l.sealScheduled, l.lastTurnTime = false, turnTime
		l.sealBlock()
	}))
}

// sealBlock fills the open block, if any, from the inbox and sends it on its way. It abandons an empty one.
func (l *leader) sealBlock() {
	if !l.builder.IsOpen() {
		return
	}
	l.consumeInbox(block.MaxWeight)
	if l.builder.Weight() == 0 {
		l.builder.AbandonEmptyBlock()
		return
	}
	sealed := &sealedBlock{weight: l.builder.Weight(), configVersion: l.view.Config.GetVersion(), openTime: l.openTime, sealTime: l.Loop.Now()}
	sealed.closed = l.builder.CloseBlock()
	l.blocks, l.unhashedBlocks = append(l.blocks, sealed), append(l.unhashedBlocks, sealed)
	l.backlogWeight += sealed.weight
	l.nextNumber++
	if len(l.unhashedBlocks) == 1 {
		l.hashNextBlock()
	}
}

// hashNextBlock computes the header and the witness of the oldest unhashed block off the loop, where they
// would delay the shard's requests by milliseconds. See journal/shard-loop-time.md.
func (l *leader) hashNextBlock() {
	sealed := l.unhashedBlocks[0]
	var hashed *ledger.SealedBlock
	l.Loop.Go(func() { hashed = sealed.closed.Seal() }, l.guard(func() {
		sealed.SealedBlock = hashed
		if l.unhashedBlocks = slices.Delete(l.unhashedBlocks, 0, 1); len(l.unhashedBlocks) > 0 {
			l.hashNextBlock()
		}
		l.requestProof(sealed)
		l.replicateBody(sealed)
	}))
}

// listUnconsumedSegments returns the inbox segments that are in no block yet.
func (l *leader) listUnconsumedSegments() []block.InboxSegment {
	return l.inbox[sort.Search(len(l.inbox), func(index int) bool { return l.inbox[index].Height > l.consumedHeight }):]
}

// consumeInbox credits segments until the open block would weigh more than weightLimit. An empty block
// takes any segment.
func (l *leader) consumeInbox(weightLimit int) {
	for _, segment := range l.listUnconsumedSegments() {
		if weight := l.builder.Weight(); weight > 0 && weight+len(segment.Credits) > min(weightLimit, l.getBlockCapacity()) {
			return
		}
		l.builder.ConsumeSegment(segment)
		l.consumedHeight = segment.Height
		l.refunds.recordCredits(segment.Credits)
	}
}

// consumeInboxThrough credits every segment up to height. It returns false at the backlog cap.
func (l *leader) consumeInboxThrough(height block.Height) bool {
	return l.fillBlocks(l.getWeightLimit(), func() bool {
		segments := l.listUnconsumedSegments()
		return len(segments) > 0 && segments[0].Height <= height
	}, l.consumeInbox)
}

func (l *leader) hasExpiredHold(now block.Timestamp) bool {
	expiry, exists := l.builder.NextHoldExpiry()
	return exists && expiry <= now
}

// expireHolds ends the holds that are past their expiry, until the open block weighs weightLimit.
func (l *leader) expireHolds(weightLimit int) {
	for l.builder.Weight() < weightLimit && l.hasExpiredHold(l.openTimestamp) {
		l.builder.ExpireNextHold()
	}
}

// runBackgroundWork consumes credits and expires holds without waiting for a request. It uses at most
// three quarters of the backlog and stops at the cap on its age, so that it cannot keep the shard's own
// operations refused. It also stops while the disks are low, so that the inbox's cap stops the payers.
func (l *leader) runBackgroundWork() {
	if l.getBacklogAge() > l.limits.age || l.areDisksLow() {
		return
	}
	weightLimit := l.getWeightLimit() * 3 / 4
	l.fillBlocks(weightLimit, func() bool { return len(l.listUnconsumedSegments()) > 0 }, l.consumeInbox)
	now := l.Chain.LedgerTime()
	l.fillBlocks(weightLimit, func() bool {
		if l.builder.IsOpen() {
			return l.hasExpiredHold(l.openTimestamp)
		}
		return l.hasExpiredHold(now)
	}, l.expireHolds)
}

// fillBlocks calls fill on as many blocks as it takes for hasWork to become false. The last one stays
// open. It returns false if the backlog reaches weightLimit first.
func (l *leader) fillBlocks(weightLimit int, hasWork func() bool, fill func(weightLimit int)) bool {
	for hasWork() {
		if !l.builder.IsOpen() && !l.openBlock(weightLimit) {
			return false
		}
		if fill(block.MaxWeight); hasWork() {
			l.sealBlock()
		}
	}
	return true
}
