package forcedrecovery

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// LocationState is what the history location knows. It is the zero value if there is none, or if it cannot be read.
type LocationState struct {
	// FinalHeight is a height that the surveyed generation has reached.
	FinalHeight block.Height
	// ChainHash is the hexadecimal one at UploadedHeight, or "".
	UploadedHeight block.Height
	ChainHash      string
	// LastGeneration is the greatest one in use.
	LastGeneration block.Generation
}

// Force retires the lost processes on every survivor, and makes the orderers continue the longest log in the generation that
// it returns. It requires that CheckSurvivors has passed, and that no replacement is missing.
func (s *Survey) Force(ctx context.Context, location LocationState) (block.Generation, error) {
	if err := s.checkLocation(location); err != nil {
		return 0, err
	}
	retirements, err := s.buildRetirements(location.LastGeneration)
	if err != nil {
		return 0, err
	}
	incarnations, err := s.fenceSurvivors(ctx, retirements)
	if err != nil {
		return 0, err
	}
	holder := s.findLongestLog()
	kept := s.chooseKeptPosition(holder, location.FinalHeight)
	if _, err := s.runStep(ctx, []string{holder}, &wire.ForcedRecoveryRequest{
		Step: wire.ForcedRecoveryRequest_STEP_APPEND, Retirements: retirements, Incarnations: incarnations,
		LastPosition: s.replies[holder].GetState().GetPosition(), KeptPosition: kept,
		Command: &wire.ForcedRecovery{LostNames: s.OmitReplacedNodes(s.lostNames), Generation: retirements.GetGeneration()},
	}); err != nil {
		return 0, err
	}
	_, err = s.runStep(ctx, filterNames(s.listOrderers(), s.hasReplied), &wire.ForcedRecoveryRequest{
		Step: wire.ForcedRecoveryRequest_STEP_ADOPT, Incarnations: incarnations, LastPosition: &wire.LogPosition{Term: retirements.GetTerm(), Index: kept.GetIndex() + 1},
	})
	return block.Generation(retirements.GetGeneration()), err
}

// checkLocation also compares the uncommitted end of the longest log, which a lost majority may have replaced.
func (s *Survey) checkLocation(location LocationState) error {
	tail := s.replies[s.findLongestLog()].GetTail()
	height, hashes := block.Height(tail.GetHeight()), tail.GetChainHashes()
	if height < location.FinalHeight {
		return fmt.Errorf("the history location knows of final blocks up to height %d, but the longest surviving log ends at height %d: %s", location.FinalHeight, height, RestoreAdvice)
	}
	index := len(hashes) - 1 - int(height-location.UploadedHeight)
	if location.ChainHash != "" && index >= 0 && index < len(hashes) && hex.EncodeToString(hashes[index]) != location.ChainHash {
		return fmt.Errorf("the history location has the final chain hash %s at height %d, but the longest surviving log has %x: %s",
			location.ChainHash, location.UploadedHeight, hashes[index], RestoreAdvice)
	}
	return nil
}

// buildRetirements chooses a term and a generation above all that an earlier attempt may have used.
func (s *Survey) buildRetirements(usedGeneration block.Generation) (*wire.Retirements, error) {
	view := &chain.View{Config: s.config}
	if chain.IsSealed(s.config) || view.Generation() == block.ReadOnlyGeneration {
		return nil, errors.New("the chain is sealed or a read-only copy, so it orders no blocks in any case: restore the ledger instead")
	}
	var usedTerm uint64
	usedGeneration = max(usedGeneration, view.Generation())
	for _, reply := range s.replies {
		usedTerm = max(usedTerm, reply.GetState().GetTerm(), reply.GetState().GetReservedTerm(), reply.GetRetirements().GetTerm())
		usedGeneration = max(usedGeneration, block.Generation(reply.GetRetirements().GetGeneration()))
	}
	generation, err := block.DrawGeneration(usedGeneration, len(s.config.GetPlacements()), s.attempt)
	retirements := &wire.Retirements{Term: recovery.GetNextRangeStart(usedTerm), Attempt: s.attempt, Generation: uint32(generation)}
	for _, name := range s.lostNames {
		retirements.Enrollments = append(retirements.Enrollments, s.getEnrollment(name))
	}
	return retirements, err
}

// fenceSurvivors replaces the survey's replies with those of fenced processes, and returns their incarnations.
func (s *Survey) fenceSurvivors(ctx context.Context, retirements *wire.Retirements) (map[string]uint64, error) {
	participants := filterNames(s.listMembers(), s.hasReplied)
	request := &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_FENCE, Retirements: retirements}
	first, err := s.runStep(ctx, participants, request)
	if err != nil {
		return nil, err
	}
	second, err := s.runStep(ctx, participants, request)
	if err != nil {
		return nil, err
	}
	incarnations := map[string]uint64{}
	for _, name := range participants {
		state, stored := second[name].GetState(), second[name].GetRetirements()
		// Each process gives a term to one attempt, so the entry of that term is unique.
		if state.GetTerm() != retirements.GetTerm() || stored.GetAttempt() != s.attempt || state.GetSenderIncarnation() != first[name].GetState().GetSenderIncarnation() {
			return nil, fmt.Errorf("%w: %s has restarted, follows a leader, or takes part in another recovery", ErrInterrupted, name)
		}
		incarnations[name] = state.GetSenderIncarnation()
	}
	s.replies = second
	// A change of the members since the survey would have needed other replies.
	if config := second[s.findLongestLog()].GetTail().GetConfig(); config.GetVersion() != s.config.GetVersion() {
		return nil, fmt.Errorf("%w: the configuration has changed from version %d to %d", ErrInterrupted, s.config.GetVersion(), config.GetVersion())
	}
	return incarnations, s.CheckSurvivors()
}

// chooseKeptPosition keeps the whole log of holder, since a lost node may have exposed all of it. But if the lost processes
// could have gone on by themselves, they may have replaced the entries that no survivor knows to be committed, and issued
// those entries' account IDs and epochs again. The log then ends before the first such entry that issues one.
func (s *Survey) chooseKeptPosition(holder string, finalHeight block.Height) *wire.LogPosition {
	orderers, last := s.listOrderers(), s.replies[holder].GetState().GetPosition()
	unaccounted := filterNames(orderers, func(name string) bool { return s.isLost(name) || s.replies[name].GetTail() == nil })
	isNode := func(name string) bool { return !slices.Contains(orderers, name) }
	if len(unaccounted) < chain.ComputeMajority(len(orderers)) || !slices.ContainsFunc(s.lostNames, isNode) {
		return last
	}
	var committedIndex uint64
	for _, reply := range s.replies {
		committedIndex = max(committedIndex, reply.GetExposedPosition().GetIndex(), reply.GetTail().GetCommitIndex())
		finalHeight = max(finalHeight, block.Height(reply.GetReceiptHeight()))
	}
	for _, cut := range s.replies[holder].GetTail().GetCuts() {
		if cut.GetPosition().GetIndex() >= committedIndex && block.Height(cut.GetHeight()) >= finalHeight {
			return cut.GetPosition()
		}
	}
	return last
}

// runStep returns an error unless all recipients reply.
func (s *Survey) runStep(ctx context.Context, recipients []string, request *wire.ForcedRecoveryRequest) (Replies, error) {
	request.Attempt = s.attempt
	replies, err := s.runRound(ctx, Round{Request: request, recipients: recipients, awaited: recipients})
	if index := slices.IndexFunc(recipients, func(name string) bool { return replies[name] == nil }); err == nil && index >= 0 {
		return nil, fmt.Errorf("%w: %s has not answered %s", ErrInterrupted, recipients[index], request.GetStep())
	}
	return replies, err
}
