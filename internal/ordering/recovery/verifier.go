package recovery

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrDiverged means that this orderer computed another state from the log than the others did.
var ErrDiverged = errors.New("the state differs from that of the other orderers")

// Verifier compares this orderer's state with its peers' at equal log positions. It is pure.
//
// Raft makes the logs equal, but a checkpoint may come from a release that skipped entries which it could not read.
// So a state is verified only once it equals that of a majority, or of a verified peer, and only a verified
// state reaches a node. The opposite evidence makes the orderer discard its data and recover as an empty one.
type Verifier struct {
	isVerified bool
	// peers is in the order of the configuration's orderers. The orderer's own element stays zero.
	peers []peerComparison
}

type peerComparison struct {
	// pending is a digest at an index that this orderer has yet to apply.
	pending *wire.StateDigest
	// At most one of these is set. They hold the last result for the peer's current incarnation.
	isEqual, isDifferent bool
}

// NewVerifier returns the verifier of a state that is not verified yet.
func NewVerifier(ordererCount int) *Verifier {
	return &Verifier{peers: make([]peerComparison, ordererCount)}
}

// IsVerified reports whether the state may reach a node.
func (v *Verifier) IsVerified() bool { return v.isVerified }

// IsDifferent reports whether the peer's state was last found to differ.
func (v *Verifier) IsDifferent(peerIndex int) bool { return v.peers[peerIndex].isDifferent }

// ForgetPeer discards what an earlier incarnation of the peer has reported.
func (v *Verifier) ForgetPeer(peerIndex int) { v.peers[peerIndex] = peerComparison{} }

// AddDigest keeps an earlier pending digest, since under load the newest one may always be ahead.
func (v *Verifier) AddDigest(peerIndex int, digest *wire.StateDigest) {
	if comparison := &v.peers[peerIndex]; comparison.pending == nil {
		comparison.pending = digest
	}
}

// CompareDigests consumes the pending digests up to appliedIndex. getOwn returns nil for an index that it no longer has.
func (v *Verifier) CompareDigests(appliedIndex uint64, getOwn func(index uint64) *wire.StateDigest) error {
	equalCount, differentCount := 1, 0
	var difference error
	for index := range v.peers {
		comparison := &v.peers[index]
		if theirs := comparison.pending; theirs != nil && theirs.GetPosition().GetIndex() <= appliedIndex {
			comparison.pending = nil
			// With different terms the logs differ, which CheckCommittedPrefix handles.
			if own := getOwn(theirs.GetPosition().GetIndex()); own != nil && own.GetPosition().GetTerm() == theirs.GetPosition().GetTerm() {
				comparison.isEqual = bytes.Equal(own.GetChainHash(), theirs.GetChainHash()) && own.GetConfigVersion() == theirs.GetConfigVersion()
				if comparison.isDifferent = !comparison.isEqual; comparison.isDifferent {
					difference = describeDifference(own, theirs)
				}
				if theirs.GetIsVerified() && !v.isVerified {
					if v.isVerified = comparison.isEqual; !v.isVerified {
						return difference
					}
				}
			}
		}
		if comparison.isEqual {
			equalCount++
		} else if comparison.isDifferent {
			differentCount++
		}
	}
	majority := chain.ComputeMajority(len(v.peers))
	if differentCount >= majority {
		return difference
	}
	v.isVerified = v.isVerified || equalCount >= majority
	return nil
}

func describeDifference(own, theirs *wire.StateDigest) error {
	return fmt.Errorf("%w: after log entry %d it has chain hash %x and config version %d, expected %x and %d", ErrDiverged,
		own.GetPosition().GetIndex(), own.GetChainHash(), own.GetConfigVersion(), theirs.GetChainHash(), theirs.GetConfigVersion())
}
