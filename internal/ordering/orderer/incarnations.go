package orderer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Incarnation numbers order the starts of one orderer, so that an original and its copy never both count. The replies that
// complete a recovery prove that their senders have stored the new number. Every later quorum includes one of those
// senders, whose message carries the number, and its recipient then refuses the lower one. A campaign that began before
// its candidate knew the number has that sender's old vote nonce, and so fails.
// See journal/ordering-copy-of-a-paused-orderer.md.

// incarnationNumberSpread separates the numbers of two instances that choose one from the same bound.
const incarnationNumberSpread = 1 << 20

// errIncarnationReplaced means that a copy of this orderer may have voted or acknowledged entries since its recovery.
var errIncarnationReplaced = errors.New("another incarnation has run under this orderer's name")

// chooseNumber requires that the orderer is not recovered. The wall clock affects only liveness: it usually exceeds
// a number that a previous start has sent to processes which are unreachable now.
func (m *member) chooseNumber() {
	self, numbers := m.peers.self, make(wire.IncarnationNumbers, len(m.peers.all))
	copy(numbers, m.peers.numbers) // They are empty at the first start.
	bound := max(numbers[self.getIndex()]+1, uint64(max(0, m.loop.WallTime().UnixNano())))
	numbers[self.getIndex()] = bound + self.incarnation%incarnationNumberSpread
	m.storeNumbers(numbers)
	m.recovery.RestartSearch()
}

func (m *member) storeNumbers(numbers wire.IncarnationNumbers) {
	m.peers.numbers = numbers
	m.raft.log.writeIncarnationNumbers(numbers)
}

// mergeNumbers must precede the handling of a message that has numbers. It reports whether this incarnation continues.
func (m *member) mergeNumbers(numbers wire.IncarnationNumbers) bool {
	if len(numbers) != len(m.peers.all) {
		return true
	}
	previous, merged := m.peers.numbers, m.peers.numbers.Merge(numbers)
	if slices.Equal(previous, merged) {
		return true
	}
	selfIndex := m.peers.self.getIndex()
	isReplaced := merged.Get(selfIndex) > previous.Get(selfIndex)
	if isReplaced && m.recovery.IsRecovered() {
		m.fail(errIncarnationReplaced)
		return false
	}
	for _, other := range m.peers.listOthers() {
		if index := other.getIndex(); merged.Get(index) > previous.Get(index) {
			m.replaceIncarnation(other, 0)
		}
	}
	m.storeNumbers(merged)
	if isReplaced {
		m.chooseNumber()
	}
	return !m.loop.isStopped
}

// checkTermRange must follow the handling of a message that can raise the term. A vote needs an fsync, so none has left yet.
func (m *member) checkTermRange() {
	if term := m.raft.getTerm(); !m.recovery.MayEnterTerm(term) {
		m.fail(fmt.Errorf("%w, or may have: term %d is from a recovery through nodes that did not know this one", errIncarnationReplaced, term))
	}
}

// acceptIncarnation must precede the handling of a message from sender, and follow mergeNumbers. It refuses a replaced
// incarnation, which learns of that from the next heartbeat.
func (m *member) acceptIncarnation(sender *peer, incarnation uint64, numbers wire.IncarnationNumbers) bool {
	if index := sender.getIndex(); numbers.Get(index) < m.peers.numbers.Get(index) {
		return false
	}
	m.replaceIncarnation(sender, incarnation)
	return true
}

// replaceIncarnation takes 0 if the new incarnation is known only by its number.
func (m *member) replaceIncarnation(other *peer, incarnation uint64) {
	if other.incarnation != incarnation {
		m.raft.replaceIncarnation(other, incarnation)
		m.verifier.ForgetPeer(other.getIndex())
		other.forgetHeartbeat()
		m.election.suspectPeer(other)
	}
}
