package orderer

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// backfillRecords bounds one reply, whose hashes the loop verifies in about a millisecond.
	backfillRecords = 1024
	// backfillTicks (500 ms) is the wait for one peer.
	backfillTicks = 20
)

// backfill verifies that the stored records lead to the state's chain hash, and copies from peers those
// that a snapshot skipped. It runs while the orderer votes and applies.
type backfill struct {
	target chainTip
	// tip is at the chain's completeHeight. It is nil until that record has been read.
	tip       *chainTip
	isStarted bool
	requestID uint64
	peerIndex int
	retryTick int
}

func (m *member) tickBackfill() {
	switch b := m.chain.backfill; {
	case b == nil:
	case !b.isStarted:
		b.isStarted = true
		m.loadBackfillTip(b)
	case b.tip != nil && m.tickCount >= b.retryTick:
		b.peerIndex++
		m.sendBackfillRequest(b)
	}
}

func (m *member) loadBackfillTip(b *backfill) {
	height := uint64(m.chain.completeHeight)
	if height == 0 {
		m.advanceBackfill(b, chainTip{hash: m.machine.state.ChainID})
		return
	}
	m.runQuery(&wire.ChainQuery{From: height, MaxHeight: height, Limit: 1}, func(reply *wire.ChainReply) {
		var encoded []byte
		for _, record := range reply.GetRecords() {
			encoded = record.GetEntry()
		}
		if entry, err := block.DecodeEntry(encoded); err != nil {
			m.fail(disk.NewCorruptionError("chain record %d: %w", height, err))
		} else if m.chain.backfill == b {
			m.advanceBackfill(b, chainTip{entry.Height, entry.ChainHash})
		}
	})
}

func (m *member) advanceBackfill(b *backfill, tip chainTip) {
	b.tip = &tip
	switch {
	case tip.height < b.target.height:
		b.requestID = m.drawNonce()
		m.sendBackfillRequest(b)
	case tip == b.target:
		m.chain.backfill, m.chain.completeHeight = nil, m.machine.state.Height
	default:
		m.handleChainMismatch(fmt.Errorf("height %d has chain hashes %s and %s", tip.height, tip.hash, b.target.hash))
	}
}

func (m *member) sendBackfillRequest(b *backfill) {
	if m.peers[b.peerIndex%len(m.peers)] == m.self {
		b.peerIndex++
	}
	b.retryTick = m.tickCount + backfillTicks
	m.network.Send(m.peers[b.peerIndex%len(m.peers)].name, &wire.ChainQuery{
		RequestId: b.requestID, From: uint64(b.tip.height) + 1, MaxHeight: uint64(b.target.height), Limit: backfillRecords, WithProofs: true,
	})
}

func (m *member) handleBackfillReply(reply *wire.ChainReply) {
	b := m.chain.backfill
	if b == nil || b.tip == nil || reply.GetRequestId() != b.requestID {
		return
	}
	if len(reply.GetRecords()) == 0 {
		b.retryTick = m.tickCount
		return
	}
	tip := *b.tip
	for _, record := range reply.GetRecords() {
		if err := tip.appendRecord(record); err != nil {
			m.handleChainMismatch(err)
			return
		}
		m.chain.queueRecord(record, tip.height)
	}
	b.tip = nil
	m.runWhenChainWritten(func() {
		if m.chain.backfill == b {
			m.advanceBackfill(b, tip)
		}
	})
}

// handleChainMismatch handles records that do not lead to the state's chain hash. Only a recovery through
// the nodes can supersede committed records; then the orderer copies the chain again from the start.
func (m *member) handleChainMismatch(err error) {
	if getEra(m.machine.applied.GetTerm()) == 0 {
		m.fail(fmt.Errorf("the orderers' chains differ: %w", err))
		return
	}
	m.logger.Warn("copying the chain again because stored records were superseded", "cause", err)
	m.chain.completeHeight = 0
	m.chain.resetTip(m.chain.backfill.target)
}
