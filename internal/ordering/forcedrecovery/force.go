package forcedrecovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/recovery"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Force retires the lost processes on every survivor, and makes the orderers continue the longest log in the generation that
// it returns. It requires that Decide has returned a plan with IsForced for the same arguments.
func (s *Survey) Force(ctx context.Context, location LocationState, consent Consent) (block.Generation, error) {
	retirements, err := s.buildRetirements(location.LastGeneration)
	if err != nil {
		return 0, err
	}
	incarnations, err := s.fenceSurvivors(ctx, retirements)
	if err != nil {
		return 0, err
	}
	// Until its fence, a survivor may have heard from a named process that still runs.
	var kept *wire.LogCut
	if err = s.checkSurvivors(); err == nil {
		kept, err = s.chooseKeptLog(location, consent)
	}
	if err != nil {
		return 0, fmt.Errorf("the survivors have learned more during this call, and have already retired %s: %w", strings.Join(s.lostNames, ", "), err)
	}
	holder, command := s.findLongestLog(), &wire.ForcedRecovery{LostNames: s.OmitReplacedNodes(s.lostNames), Generation: retirements.GetGeneration()}
	if s.mayLostHaveContinued() && chain.GetActiveVersion(s.config) >= version.V6 {
		command.ConfirmedHeight = new(s.findConfirmedHeight(location))
	}
	if _, err := s.runStep(ctx, []string{holder}, &wire.ForcedRecoveryRequest{
		Step: wire.ForcedRecoveryRequest_STEP_APPEND, Retirements: retirements, Incarnations: incarnations,
		LastPosition: s.replies[holder].GetState().GetPosition(), KeptPosition: kept.GetPosition(), Command: command,
	}); err != nil {
		return 0, err
	}
	_, err = s.runStep(ctx, filterNames(s.listOrderers(), s.hasReplied), &wire.ForcedRecoveryRequest{
		Step: wire.ForcedRecoveryRequest_STEP_ADOPT, Incarnations: incarnations, LastPosition: &wire.LogPosition{Term: retirements.GetTerm(), Index: kept.GetPosition().GetIndex() + 1},
	})
	return block.Generation(retirements.GetGeneration()), err
}

// buildRetirements chooses a term and a generation above all that an earlier attempt may have used.
func (s *Survey) buildRetirements(usedGeneration block.Generation) (*wire.Retirements, error) {
	var usedTerm uint64
	usedGeneration = max(usedGeneration, s.GetGeneration())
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
	return incarnations, nil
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
