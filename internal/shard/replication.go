package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/wire"
)

// sealedBlock is a block on its way through replication, proving and ordering.
type sealedBlock struct {
	// SealedBlock is nil while the block is in leader.unhashedBlocks.
	*ledger.SealedBlock
	closed *ledger.ClosedBlock
	weight int
	// configVersion is the oldest configuration under whose placement the body may be found durable.
	configVersion uint64
	savedLocally  bool
	copies        []savedCopy
	// The body is sent again at resendTick if it is not durable by then.
	resendTick  int
	resendCount int

	openTime, sealTime, durableTime, provenTime time.Time
}

// savedCopy is a peer's acknowledgement. It lapses when that peer opens a store again, since the new
// store may be an old or empty one.
type savedCopy struct {
	name    string
	storeID uint64
}

func (b *sealedBlock) isHashed() bool { return b.SealedBlock != nil }

func (b *sealedBlock) isSavedBy(member *peer) bool {
	return slices.Contains(b.copies, savedCopy{member.name, member.heartbeat.GetStoreId()})
}

// isDurable reports whether a majority of the current replicas has the body on disk.
func (l *leader) isDurable(sealed *sealedBlock) bool {
	return l.hasMajority(sealed.savedLocally, sealed.isSavedBy)
}

// replicateBody saves the body locally and sends it to each peer that has not acknowledged it.
func (l *leader) replicateBody(sealed *sealedBlock) {
	message := &wire.BlockBody{Shard: uint32(l.Shard), Body: sealed.EncodedBody, RequiresAcknowledgement: true}
	for _, member := range l.peers {
		if !sealed.isSavedBy(member) && l.hearsPeer(member) {
			l.Network.SendBulk(member.name, message)
		}
	}
	sealed.resendTick = l.ticks + resendTicks<<min(sealed.resendCount, 2)
	sealed.resendCount++
	if !sealed.savedLocally {
		l.saveBody(sealed.Header.BodyHash, sealed.EncodedBody, l.guard(func() {
			sealed.savedLocally = true
			l.recordCopy(sealed)
		}))
	}
}

// resendBodies retries the bodies that lack a majority. A replica fetches any other missing body itself
// when it sees the block ordered.
func (l *leader) resendBodies() {
	for _, sealed := range l.blocks {
		if sealed.isHashed() && l.ticks >= sealed.resendTick && !l.isDurable(sealed) {
			l.replicateBody(sealed)
		}
	}
}

func (l *leader) handleBodySaved(from string, message *wire.BodySaved) {
	sealed := l.findBlock(block.Number(message.GetNumber()))
	saved := savedCopy{from, message.GetStoreId()}
	if sealed != nil && sealed.isHashed() && bytes.Equal(sealed.Header.BodyHash[:], message.GetHash()) &&
		!slices.Contains(sealed.copies, saved) {
		sealed.copies = append(sealed.copies, saved)
		l.recordCopy(sealed)
	}
}

func (l *leader) recordCopy(sealed *sealedBlock) {
	if sealed.durableTime.IsZero() && l.isDurable(sealed) {
		sealed.durableTime = l.Loop.Now()
	}
	l.submitRuns()
}
