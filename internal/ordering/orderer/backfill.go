package orderer

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// backfillRecords bounds one reply, whose hashes the loop verifies in about a millisecond.
	backfillRecords = 1024
	// backfillTicks (500 ms) is the wait before each probe, or for a silent peer. backfillTimeout is the wait for any other peer.
	backfillTicks   = 20
	backfillTimeout = 10 * time.Second
)

// backfill verifies that the stored records lead to the state's chain hash, and copies from peers those
// that a snapshot skipped. It runs while the orderer votes and applies.
type backfill struct {
	*environment
	records *chainStore
	peers   []*peer

	// target is the records' unverifiedTip when the work in progress began. The work is void once they differ.
	target *chainTip
	// tip is at the records' completeHeight. It is nil while that record is being read or written.
	tip       *chainTip
	requestID uint64
	peerIndex int
	isRefused bool
	retryTick int
	timer     detector.ProgressTimer
}

func (b *backfill) isWaitingForPeer() bool {
	return b.tip != nil && b.target == b.records.unverifiedTip
}

func (b *backfill) tick() {
	// Until a snapshot is durable, a restart would compare the copied records with the log that it has superseded.
	if b.records.isDeleting || b.records.installCount > 0 {
		return
	}
	if b.target != b.records.unverifiedTip {
		b.target, b.tip = b.records.unverifiedTip, nil
		b.loadTip(b.target)
	} else if b.tip != nil && b.tickCount >= b.retryTick && len(b.peers) > 0 {
		b.retryRequest()
	}
}

// retryRequest only probes a running peer, whose reply may be queued on a slow link.
func (b *backfill) retryRequest() {
	if source := b.peers[b.peerIndex]; b.isRefused || source.silence.IsSilent() || b.timer.Tick(backfillTicks*tickInterval, backfillTimeout) {
		b.peerIndex = (b.peerIndex + 1) % len(b.peers)
		b.sendRequest()
	} else {
		b.retryTick = b.tickCount + backfillTicks
		b.network.Send(source.name, &wire.ChainQuery{RequestId: b.requestID, IsProbe: true})
	}
}

func (b *backfill) loadTip(target *chainTip) {
	switch base := b.records.base; {
	case base.height >= target.height:
		b.advanceTip(target, *target)
		return
	case base.height >= b.records.completeHeight:
		b.advanceTip(target, base)
		return
	}
	b.records.loadEntry(b.records.completeHeight, func(entry block.Entry, err error) {
		if err == nil {
			b.advanceTip(target, chainTip{entry.Height, entry.ChainHash})
		} else if b.target == target { // The read has failed, or the record has expired. The next tick starts again.
			b.target = nil
		}
	})
}

func (b *backfill) advanceTip(target *chainTip, tip chainTip) {
	switch {
	case target != b.records.unverifiedTip:
	case tip.height < target.height:
		b.tip, b.requestID = &tip, b.drawNonce()
		b.sendRequest()
	case tip == *target:
		b.timer.Reset()
		b.target, b.records.unverifiedTip, b.records.completeHeight = nil, nil, b.records.lastTip.height
		b.records.isDirty = b.records.isDirty || b.records.completeHeight != b.records.syncedHeight
	default: // A recovery through the nodes has superseded the records, or they are from a diverged state.
		b.records.restartCopy(fmt.Errorf("height %d has chain hashes %s and %s", tip.height, tip.hash, target.hash))
	}
}

func (b *backfill) sendRequest() {
	b.timer.Renew()
	b.isRefused, b.retryTick = false, b.tickCount+backfillTicks
	if len(b.peers) > 0 {
		b.network.Send(b.peers[b.peerIndex].name, &wire.ChainQuery{
			RequestId: b.requestID, From: uint64(b.tip.height) + 1, MaxHeight: uint64(b.target.height), Limit: backfillRecords, WithProofs: true,
		})
	}
}

func (b *backfill) handleReply(reply *wire.ChainReply) {
	if !b.isWaitingForPeer() || reply.GetRequestId() != b.requestID {
		return
	}
	if len(reply.GetRecords()) == 0 {
		b.isRefused, b.retryTick = true, b.tickCount
		return
	}
	target, tip := b.target, *b.tip
	b.tip = nil
	for _, record := range reply.GetRecords() {
		if err := tip.appendRecord(record); err != nil {
			b.peerIndex = (b.peerIndex + 1) % len(b.peers) // The peer may have sent a superseded record.
			b.records.restartCopy(err)
			return
		}
		b.records.queueRecord(record, tip)
	}
	// These records are below the checkpoint, so no restart rewrites them.
	b.records.runWhenDurable(func() { b.advanceTip(target, tip) })
}
