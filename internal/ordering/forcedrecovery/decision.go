package forcedrecovery

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// LocationState is what the history location knows. It is the zero value if the configuration has none.
type LocationState struct {
	// Err means that the location may know more than the other fields say. They have what was read before the failure.
	Err error
	// FinalHeight is a height that the surveyed generation has reached.
	FinalHeight block.Height
	// UploadedGeneration has uploaded the blocks up to UploadedHeight. ChainHash is the hexadecimal one there, or "".
	UploadedHeight     block.Height
	UploadedGeneration block.Generation
	ChainHash          string
	// Successor is a generation that has replaced the surveyed one, or 0. LastGeneration is the greatest one in use.
	Successor, LastGeneration block.Generation
}

// Consent has the losses that the operator accepts.
type Consent struct {
	WaivesLocationCheck bool
	// DiscardsLostBlocks accepts that no survivor has the bodies of a shard's last blocks.
	DiscardsLostBlocks bool
	// DiscardAbove, if not nil, accepts the loss of the log entries that follow this height, and that no survivor knows to be committed.
	DiscardAbove *uint64
}

// Plan is a decision other than a refusal.
type Plan struct {
	// If one of these two is set, nothing is to be done, and the attempt is to be repeated.
	MissingReplacements []string
	WaitingFor          string
	// IsForced means that the orderers need Force. ShardsWithoutTip then has the shards whose last blocks are to be discarded.
	IsForced         bool
	ShardsWithoutTip []block.ShardID
	Warnings         []string
}

// Decide returns a plan, or the reason for a refusal. It reads nothing but the survey and its arguments, and changes nothing.
func (s *Survey) Decide(location LocationState, consent Consent) (Plan, error) {
	if err := s.checkAllReplied(); err != nil {
		return Plan{}, err
	}
	if s.HasLeader() && consent.DiscardsLostBlocks {
		// With a leader, the substitution gathers its own evidence, and does so before the retirement.
		return Plan{}, nil
	}
	plan := Plan{IsForced: !s.HasLeader()}
	if plan.IsForced {
		if err := s.checkSurvivors(); err != nil {
			return Plan{}, err
		}
		if chain.IsSealed(s.config) || s.GetGeneration() == block.ReadOnlyGeneration {
			return Plan{}, errors.New("the chain is sealed or a read-only copy, so it orders no blocks in any case: restore the ledger instead")
		}
		if missing := s.listMissingReplacements(); len(missing) > 0 {
			return Plan{MissingReplacements: missing}, nil
		}
		if location.Successor != 0 {
			return Plan{}, fmt.Errorf("according to the history location, generation %d has replaced this cluster: use that one", location.Successor)
		}
	}
	if err := s.checkLocationIsCurrent(location); err != nil && !consent.WaivesLocationCheck {
		return Plan{}, fmt.Errorf("the history location may know of later final blocks, but could not be read: %w; "+
			"check that it is mounted on every node, or add --waive-location-check if it is lost for good", err)
	} else if err != nil {
		plan.Warnings = append(plan.Warnings, fmt.Sprintf("The history location may know of later final blocks, but could not be read: %v", err))
	}

	tail := s.findNewestTail()
	tips := tail.GetTips()
	if plan.IsForced {
		kept, err := s.chooseKeptLog(location, consent)
		if err != nil {
			return Plan{}, err
		}
		tips = kept.GetTips()
	}
	return s.decideShards(plan, tips, tail.GetBlocks(), s.getUploadedHeight(location), consent)
}

// findNewestTail returns that of the longest log or, with a leader, the highest applied one.
func (s *Survey) findNewestTail() (newest *wire.LogTail) {
	if !s.HasLeader() {
		return s.replies[s.findLongestLog()].GetTail()
	}
	for _, name := range s.listOrderers() {
		if reply := s.replies[name]; reply.GetState().GetHasLeader() && reply.GetTail() != nil && reply.GetTail().GetHeight() >= newest.GetHeight() {
			newest = reply.GetTail()
		}
	}
	return newest
}

// checkLocationIsCurrent also refuses an old copy at the location's path.
func (s *Survey) checkLocationIsCurrent(location LocationState) error {
	if verifiedHeight := s.config.GetHistory().GetVerifiedHeight(); location.Err == nil && uint64(location.UploadedHeight) < verifiedHeight {
		return fmt.Errorf("it ends at height %d, but the nodes have verified it up to height %d", location.UploadedHeight, verifiedHeight)
	}
	return location.Err
}

// getUploadedHeight returns the height up to which the location has been seen to have the blocks of the surveyed history.
func (s *Survey) getUploadedHeight(location LocationState) uint64 {
	sharedHeight, isKnown := (&chain.View{Config: s.config}).GetSharedHeight(location.UploadedGeneration)
	if !isKnown {
		return 0
	}
	return uint64(min(location.UploadedHeight, sharedHeight))
}
