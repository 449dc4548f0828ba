package forcedrecovery

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// chooseKeptLog returns the part of the longest log that the new generation continues. It returns an error if that lacks a block which
// is known to be final, or if it may lack one without consent. It requires that checkSurvivors has passed.
func (s *Survey) chooseKeptLog(location LocationState, consent Consent) (*wire.LogCut, error) {
	if err := s.checkLocation(location); err != nil {
		return nil, err
	}
	holder := s.replies[s.findLongestLog()]
	tail := holder.GetTail()
	// A lost node may have exposed the whole log.
	kept := &wire.LogCut{Position: holder.GetState().GetPosition(), Height: tail.GetHeight(), Tips: tail.GetTips()}
	if !s.mayLostHaveContinued() {
		return kept, nil
	}
	finalHeight, source := s.findFinalHeight(location)
	if cut := s.findCut(tail, finalHeight); cut != nil {
		kept = cut
	}
	var losses []string
	safeHeight := kept.GetHeight()
	if confirmedHeight := s.findConfirmedHeight(location); confirmedHeight < finalHeight {
		safeHeight = confirmedHeight
		losses = append(losses, fmt.Sprintf("%s knows that height %d is final, but the surviving log's blocks above height %d may be other ones",
			source, finalHeight, confirmedHeight))
	}
	if omitted := describeOmitted(tail, kept); omitted != "" {
		losses = append(losses, "a lost node may have reported as final what the surviving log must omit, since its account IDs or epochs may have been issued again: "+omitted)
	}
	if len(losses) > 0 && (consent.DiscardAbove == nil || *consent.DiscardAbove > safeHeight) {
		return nil, fmt.Errorf("the lost processes may have continued by themselves, and %s. To keep all of that, %s. To accept the loss, add --discard-above %d",
			strings.Join(losses, "; and "), RestoreAdvice, safeHeight)
	}
	return kept, nil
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

// mayLostHaveContinued reports whether the lost processes could have replaced the entries that no survivor knows to be committed, and
// exposed the result. An empty orderer counts as lost.
func (s *Survey) mayLostHaveContinued() bool {
	orderers := s.listOrderers()
	unaccounted := filterNames(orderers, func(name string) bool { return s.isLost(name) || s.replies[name].GetTail() == nil })
	isNode := func(name string) bool { return !slices.Contains(orderers, name) }
	return len(unaccounted) >= chain.ComputeMajority(len(orderers)) && slices.ContainsFunc(s.lostNames, isNode)
}

// findFinalHeight returns the greatest height that the location or a relayed receipt has as final, and who knows it.
func (s *Survey) findFinalHeight(location LocationState) (height uint64, source string) {
	height, source = max(uint64(location.FinalHeight), s.getUploadedHeight(location)), "the history location"
	for _, name := range s.listMembers() {
		if relayed := s.replies[name].GetReceiptHeight(); relayed > height {
			height, source = relayed, name
		}
	}
	return height, source
}

// findConfirmedHeight returns the greatest height up to which the longest log is known to have the committed blocks. It requires that
// checkLocation has passed. A relayed receipt and a backlog note have no chain hash, and so confirm nothing.
func (s *Survey) findConfirmedHeight(location LocationState) (height uint64) {
	if location.ChainHash != "" {
		height = s.getUploadedHeight(location)
	}
	for _, reply := range s.replies {
		appliedHeight := reply.GetTail().GetHeight() - uint64(len(reply.GetTail().GetChainHashes()))
		height = max(height, appliedHeight, reply.GetState().GetExposed().GetHeight())
	}
	return height
}

// findCut returns the point before the first entry that issues an account ID or an epoch, and that neither a survivor knows to be
// committed nor precedes finalHeight. It returns nil if tail has none.
func (s *Survey) findCut(tail *wire.LogTail, finalHeight uint64) *wire.LogCut {
	var committedIndex uint64
	for _, reply := range s.replies {
		committedIndex = max(committedIndex, reply.GetExposedPosition().GetIndex(), reply.GetTail().GetCommitIndex())
	}
	for _, cut := range tail.GetCuts() {
		if cut.GetPosition().GetIndex() >= committedIndex && cut.GetHeight() >= finalHeight {
			return cut
		}
	}
	return nil
}

// describeOmitted lists what tail has after kept. It returns "" if that is at most epoch claims and clock records.
func describeOmitted(tail *wire.LogTail, kept *wire.LogCut) string {
	var omitted []string
	if kept.GetHeight() < tail.GetHeight() {
		omitted = append(omitted, fmt.Sprintf("heights %d to %d", kept.GetHeight()+1, tail.GetHeight()))
	}
	for shard, tip := range kept.GetTips() {
		if last := tail.GetTips()[shard].GetNumber(); last > tip.GetNumber() {
			omitted = append(omitted, fmt.Sprintf("blocks %d to %d of shard %d", tip.GetNumber()+1, last, shard))
		}
	}
	if kept.GetPrecedesConfigChange() {
		omitted = append(omitted, fmt.Sprintf("the last changes of the configuration, up to version %d", tail.GetConfig().GetVersion()))
	}
	return strings.Join(omitted, ", ")
}
