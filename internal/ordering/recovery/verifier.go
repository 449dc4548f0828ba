package recovery

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrDiverged means that this orderer computed another state from the log than all others did.
var ErrDiverged = errors.New("the state differs from that of the other orderers")

// Verifier compares this orderer's state with its peers' at equal log positions. It is pure.
//
// Raft makes the logs equal, but a checkpoint may come from a release that skipped entries which it could not read.
// So a state is verified only once it equals that of a majority, or of a verified peer, and only a verified state reaches a
// node. One release can make several orderers wrong alike, so a majority outvotes only an orderer that is known to stand
// alone, and only that one discards its data. See journal/ordering-diverged-majority.md.
type Verifier struct {
	// Invariant: while a peer differs, isVerified means that all other peers are equal.
	isVerified bool
	// peers is in the order of the configuration's orderers. The orderer's own element stays zero.
	peers []peerComparison
}

type comparisonResult uint8

const (
	resultUnknown comparisonResult = iota
	resultEqual
	resultDifferent
)

type peerComparison struct {
	// pending is a digest at an index that this orderer has yet to apply.
	pending *wire.StateDigest
	result  comparisonResult
}

// NewVerifier returns the verifier of a state that is not verified yet.
func NewVerifier(ordererCount int) *Verifier {
	return &Verifier{peers: make([]peerComparison, ordererCount)}
}

// IsVerified reports whether the state may reach a node.
func (v *Verifier) IsVerified() bool { return v.isVerified }

// IsDifferent reports whether the peer's state was last found to differ.
func (v *Verifier) IsDifferent(peerIndex int) bool {
	return v.peers[peerIndex].result == resultDifferent
}

// IsDisputed reports whether a peer's different state keeps this one from being verified.
func (v *Verifier) IsDisputed() bool { return !v.isVerified && v.countPeers(resultDifferent) > 0 }

// IsOutnumbered reports whether more orderers differ from this state than have it.
func (v *Verifier) IsOutnumbered() bool { return v.countPeers(resultDifferent) > v.countHolders() }

// MayCopyTo reports whether the state may replace that of the peer. An unverified one may need that peer for its majority.
func (v *Verifier) MayCopyTo(peerIndex int) bool {
	differentCount := v.countPeers(resultDifferent)
	return v.isVerified || differentCount <= 1 && v.countHolders() > differentCount && !v.IsDifferent(peerIndex)
}

// countHolders returns how many orderers have this state, this one included.
func (v *Verifier) countHolders() int { return 1 + v.countPeers(resultEqual) }

func (v *Verifier) countPeers(result comparisonResult) (count int) {
	for _, comparison := range v.peers {
		if comparison.result == result {
			count++
		}
	}
	return count
}

// ForgetPeer follows a restart of the peer. A difference stands until the peer reports otherwise, so no restart ends a dispute.
func (v *Verifier) ForgetPeer(peerIndex int) {
	v.peers[peerIndex].pending = nil
	if !v.IsDifferent(peerIndex) {
		v.peers[peerIndex].result = resultUnknown
	}
}

// AddDigest takes nil from an empty peer. It keeps an earlier pending digest, since under load the newest one may always be ahead.
func (v *Verifier) AddDigest(peerIndex int, digest *wire.StateDigest) {
	switch comparison := &v.peers[peerIndex]; {
	case digest == nil:
		*comparison = peerComparison{}
	case comparison.pending == nil:
		comparison.pending = digest
	}
}

// CompareDigests consumes the pending digests up to appliedIndex. getOwn returns nil for an index that it no longer has.
// The error wraps ErrDiverged once all other orderers differ, and one of them is verified.
func (v *Verifier) CompareDigests(appliedIndex uint64, getOwn func(index uint64) *wire.StateDigest) error {
	var differenceFromVerified error
	for index := range v.peers {
		comparison := &v.peers[index]
		theirs := comparison.pending
		if theirs == nil || theirs.GetPosition().GetIndex() > appliedIndex {
			continue
		}
		comparison.pending = nil
		switch own := getOwn(theirs.GetPosition().GetIndex()); {
		case own == nil || own.GetPosition().GetTerm() != theirs.GetPosition().GetTerm():
			// With different terms the logs differ, which CheckCommittedPrefix handles.
		case bytes.Equal(own.GetChainHash(), theirs.GetChainHash()) && own.GetConfigVersion() == theirs.GetConfigVersion():
			comparison.result, v.isVerified = resultEqual, v.isVerified || theirs.GetIsVerified()
		case theirs.GetIsVerified():
			comparison.result, differenceFromVerified = resultDifferent, describeDifference(own, theirs)
		default:
			comparison.result = resultDifferent
		}
	}
	if v.countPeers(resultDifferent) == 0 {
		v.isVerified = v.isVerified || v.countHolders() >= chain.ComputeMajority(len(v.peers))
	} else {
		// An orderer that has not been compared may side with the one that differs.
		v.isVerified = v.countHolders() == len(v.peers)-1 && v.countHolders() >= chain.ComputeMajority(len(v.peers))
	}
	if v.countPeers(resultDifferent) == len(v.peers)-1 {
		return differenceFromVerified
	}
	return nil
}

func describeDifference(own, theirs *wire.StateDigest) error {
	return fmt.Errorf("%w: after log entry %d it has chain hash %x and config version %d, expected %x and %d", ErrDiverged,
		own.GetPosition().GetIndex(), own.GetChainHash(), own.GetConfigVersion(), theirs.GetChainHash(), theirs.GetConfigVersion())
}
