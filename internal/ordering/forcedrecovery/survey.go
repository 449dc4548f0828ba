package forcedrecovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// probeDuration is the time in which a named process can show that it runs.
const probeDuration = 1500 * time.Millisecond

var (
	// ErrUnknownName means that a name is not that of an orderer or a node.
	ErrUnknownName = errors.New("is not an orderer or a node of the cluster")
	// ErrInterrupted means that the cluster has changed during an attempt, which can be repeated.
	ErrInterrupted = errors.New("the recovery was interrupted")
)

// RoundRunner is Participant.RunRound, but blocks.
type RoundRunner func(context.Context, Round) (Replies, error)

// Survey is what an attempt knows of the cluster.
type Survey struct {
	runRound RoundRunner
	attempt  uint64
	// config is the one after the longest log, and lostNames includes the members that it has as lost.
	config    *wire.Config
	lostNames []string
	replies   Replies
	// inventories has the replies of the surviving nodes to a later round, so each has every block that it had at the time of replies.
	inventories Replies
}

// TakeSurvey changes nothing. It returns an error if one of names answers. known is any configuration, and attempt is random.
func TakeSurvey(ctx context.Context, runRound RoundRunner, known *wire.Config, names []string, attempt uint64) (*Survey, error) {
	s := &Survey{runRound: runRound, attempt: attempt, config: known}
	var asked []string
	for slices.ContainsFunc(s.listMembers(), func(name string) bool { return !slices.Contains(asked, name) }) {
		asked = slices.Compact(slices.Sorted(slices.Values(append(asked, s.listMembers()...))))
		s.setLostNames(names)
		request := &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_SURVEY, Attempt: attempt, ProbedNames: s.lostNames}
		var err error
		if s.replies, err = runRound(ctx, Round{Request: request, recipients: asked, awaited: s.listSurvivors(), minDuration: probeDuration}); err != nil {
			return nil, err
		}
		if holder := s.findLongestLog(); holder != "" {
			s.config = s.replies[holder].GetTail().GetConfig()
		}
	}
	for _, name := range names {
		if !slices.Contains(s.listMembers(), name) {
			return nil, fmt.Errorf("%.128q %w", name, ErrUnknownName)
		}
	}
	s.setLostNames(names)
	if err := s.checkSilence(); err != nil {
		return nil, err
	}
	nodes := filterNames(s.listSurvivors(), func(name string) bool { return s.hasReplied(name) && chain.FindNode(s.config, name) != nil })
	request := &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_SURVEY, Attempt: attempt, WithInventory: true}
	var err error
	s.inventories, err = runRound(ctx, Round{Request: request, recipients: nodes, awaited: nodes})
	return s, err
}

func (s *Survey) setLostNames(names []string) {
	s.lostNames = filterNames(s.listMembers(), func(name string) bool { return slices.Contains(names, name) || chain.IsLost(s.config, name) })
}

func filterNames(names []string, isIncluded func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isIncluded(name) })
}

func (s *Survey) listOrderers() (names []string) {
	for _, orderer := range s.config.GetOrderers() {
		names = append(names, orderer.GetName())
	}
	return names
}

// listMembers returns the orderers and the nodes.
func (s *Survey) listMembers() []string {
	names := s.listOrderers()
	for _, node := range s.config.GetNodes() {
		names = append(names, node.GetName())
	}
	return names
}

func (s *Survey) isLost(name string) bool { return slices.Contains(s.lostNames, name) }

func (s *Survey) hasReplied(name string) bool { return s.replies[name] != nil }

func (s *Survey) listSurvivors() []string {
	return filterNames(s.listMembers(), func(name string) bool { return !s.isLost(name) })
}

func (s *Survey) getEnrollment(name string) *wire.Enrollment {
	return &wire.Enrollment{Name: name, Id: chain.GetEnrollmentID(s.config, name)}
}

// listAnswers returns the answers under name to the coordinator and to any probe. Two replacements do not know each other's addresses.
func (s *Survey) listAnswers(name string) (answers []*wire.ProbeAnswer) {
	if s.hasReplied(name) {
		answers = append(answers, newProbeAnswer(name, s.replies[name]))
	}
	for _, prober := range s.listMembers() {
		answers = append(answers, s.replies[prober].GetProbeAnswers()...)
	}
	return slices.DeleteFunc(answers, func(answer *wire.ProbeAnswer) bool { return answer.GetEnrollment().GetName() != name })
}

// checkSilence accepts an answer under a lost name only from a replacement, which has another enrollment ID.
func (s *Survey) checkSilence() error {
	for _, name := range s.lostNames {
		isLost := func(answer *wire.ProbeAnswer) bool {
			return answer.GetEnrollment().GetId() == s.getEnrollment(name).GetId()
		}
		if slices.ContainsFunc(s.listAnswers(name), isLost) {
			return fmt.Errorf("%s answers, so it is not lost: leave it out if it is a survivor or a registered replacement, and otherwise stop it for good. "+
				"A replacement needs a certificate from 'pollard issue %[1]s --replace'", name)
		}
	}
	return nil
}

// findLongestLog returns the orderer whose log has the greatest position, or "" if all that have replied are empty.
func (s *Survey) findLongestLog() (holder string) {
	for _, name := range s.listOrderers() {
		if reply := s.replies[name]; reply.GetTail() != nil && s.replies[holder].GetState().GetPosition().IsBefore(reply.GetState().GetPosition()) {
			holder = name
		}
	}
	return holder
}

// GetConfig returns the configuration after the longest log. It must not be modified.
func (s *Survey) GetConfig() *wire.Config { return s.config }

// GetGeneration returns that of GetConfig.
func (s *Survey) GetGeneration() block.Generation {
	return (&chain.View{Config: s.config}).Generation()
}

// HasLeader reports whether the orderers have a leader. The chain then needs no forced recovery.
func (s *Survey) HasLeader() bool {
	return slices.ContainsFunc(s.listOrderers(), func(name string) bool { return s.replies[name].GetState().GetHasLeader() })
}

// ListReplacements returns the registration of each process that runs under a lost name.
func (s *Survey) ListReplacements() (registrations [][]byte) {
	for _, name := range s.lostNames {
		if answers := s.listAnswers(name); len(answers) > 0 {
			registrations = append(registrations, answers[0].GetRegistration())
		}
	}
	return registrations
}

// listMissingReplacements returns the lost orderers without whose replacements Force must not run. If a majority is lost, that is
// all of them: one that started later could join the lost ones, and carry a later term of theirs to the survivors.
func (s *Survey) listMissingReplacements() []string {
	orderers := s.listOrderers()
	lost := filterNames(orderers, s.isLost)
	if len(orderers)-len(lost) >= chain.ComputeMajority(len(orderers)) {
		return nil
	}
	return filterNames(lost, func(name string) bool { return !s.hasReplied(name) })
}

// checkAllReplied returns an error unless every process that is not lost has replied.
func (s *Survey) checkAllReplied() error {
	if silent := filterNames(s.listSurvivors(), func(name string) bool { return !s.hasReplied(name) }); len(silent) > 0 {
		return fmt.Errorf("no answer from %s, which may have seen final blocks: start each of them, or name it as lost too", strings.Join(silent, ", "))
	}
	return nil
}

// checkSurvivors returns an error unless every process that is not lost has replied, and the longest log has all that they have seen.
func (s *Survey) checkSurvivors() error {
	if err := s.checkAllReplied(); err != nil {
		return err
	}
	for _, name := range s.listSurvivors() {
		if s.replies[name].GetEnrollmentId() != s.getEnrollment(name).GetId() {
			return fmt.Errorf("%s is a replacement, and the process that it replaces may have seen final blocks: name it as lost too", name)
		}
	}
	holder := s.findLongestLog()
	if holder == "" {
		return errors.New("no surviving orderer has a log: " + RestoreAdvice)
	}
	last, tail := s.replies[holder].GetState().GetPosition(), s.replies[holder].GetTail()
	// The nodes come first, since the replacement of an orderer repeats their positions under a lost name.
	for _, name := range slices.Backward(s.listMembers()) {
		position, exposed := s.replies[name].GetExposedPosition(), s.replies[name].GetState().GetExposed()
		if last.IsBefore(position) || exposed.GetHeight() > tail.GetHeight() || exposed.GetConfigVersion() > tail.GetConfig().GetVersion() {
			return fmt.Errorf("%s knows that entry %d of term %d is final, but the longest surviving log, that of %s, ends without it at entry %d of term %d and height %d: %s",
				name, position.GetIndex(), position.GetTerm(), holder, last.GetIndex(), last.GetTerm(), tail.GetHeight(), RestoreAdvice)
		}
		if height := s.replies[name].GetReceiptHeight(); height > tail.GetHeight() {
			return fmt.Errorf("%s has passed on a final receipt of height %d, but the longest surviving log, that of %s, ends at height %d: %s",
				name, height, holder, tail.GetHeight(), RestoreAdvice)
		}
	}
	return nil
}

// RestoreAdvice ends the refusal of a recovery that would lose a final block.
const RestoreAdvice = "bring back a lost process, or use 'pollard restore --from-data-dir' with the surviving disks"

// ListLost returns the named processes, and those that an earlier recovery has retired and that are not replaced.
func (s *Survey) ListLost() []string { return s.lostNames }

// OmitReplacedNodes returns the names that the chain is to mark as lost. A marked node gets no chain until another one has
// registered its replacement, and every node may be lost. So a replacement that has replied just awaits its registration.
func (s *Survey) OmitReplacedNodes(names []string) []string {
	return filterNames(names, func(name string) bool {
		return chain.FindNode(s.config, name) == nil || len(s.replies[name].GetRegistration()) == 0
	})
}
