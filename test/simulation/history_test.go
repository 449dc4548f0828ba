package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// history is what the clients and the network have seen.
type history struct {
	// chainHashes and entries are by height. Any process may have supplied them.
	chainHashes map[block.Height]block.Hash
	entries     map[block.Height]*block.Entry
	// exposedHeight is the greatest height that a node has had in its view or has listed.
	exposedHeight block.Height
	// termRange is the newest one. termRangeStarts has those that began after hasOrdererLostData was set.
	termRange          uint64
	termRangeStarts    []termRangeStart
	hasOrdererLostData bool
	streamedHashes     map[termRangeHeight]block.Hash
	// bodies has every encoded body that a replica has sent, by hash.
	bodies map[block.Hash][]byte

	attempts      []*attempt
	attemptsByKey map[block.Key][]*attempt
	// checks run once the model has replayed the whole chain.
	checks    []func(*model) error
	endedEras []endedEra
}

func newHistory() history {
	return history{
		chainHashes: map[block.Height]block.Hash{}, entries: map[block.Height]*block.Entry{},
		bodies: map[block.Hash][]byte{}, attemptsByKey: map[block.Key][]*attempt{}, streamedHashes: map[termRangeHeight]block.Hash{},
	}
}

func (h *history) deferCheck(check func(*model) error) { h.checks = append(h.checks, check) }

// deferCheckAt defers a check that needs the model's state at height.
func (h *history) deferCheckAt(height block.Height, check func(*model) error) {
	h.deferCheck(func(reference *model) error {
		if int(height) >= len(reference.states) {
			return fmt.Errorf("P1: a read was answered at height %d, but the chain ends at %d", height, len(reference.states)-1)
		}
		return check(reference)
	})
}

// termRangeStart records that a term range began, and the height up to which it had to keep the chain.
type termRangeStart struct {
	termRange  uint64
	keptHeight block.Height
}

type termRangeHeight struct {
	termRange uint64
	height    block.Height
}

// observeTerm returns the term range of term. A recovery through the nodes starts a term range, which may replace
// entries only if no node has exposed them and an orderer has lost synced data.
func (s *simulation) observeTerm(term uint64) uint64 {
	const termsPerRange = 1_000_000_000_000
	termRange := term / termsPerRange
	if termRange > s.termRange && s.hasOrdererLostData {
		exposed := s.observeNodes()
		s.termRangeStarts = append(s.termRangeStarts, termRangeStart{termRange, exposed})
		if s.entries[exposed+1] != nil {
			s.coverage["a term range may replace unexposed entries"]++
		}
		maps.DeleteFunc(s.entries, func(height block.Height, _ *block.Entry) bool { return height > exposed })
		maps.DeleteFunc(s.chainHashes, func(height block.Height, _ block.Hash) bool { return height > exposed })
	}
	s.termRange = max(s.termRange, termRange)
	return termRange
}

// observeStreamedEntry checks an entry against its own term range, and against the chain unless a later term range was
// allowed to replace it.
func (s *simulation) observeStreamedEntry(source string, termRange uint64, entry *block.Entry) {
	key := termRangeHeight{termRange, entry.Height}
	if known, exists := s.streamedHashes[key]; exists && known != entry.ChainHash {
		s.failf("P8: %s streams chain hash %s at height %d of term range %d, but %s was streamed there", source, entry.ChainHash, entry.Height, termRange, known)
	}
	s.streamedHashes[key] = entry.ChainHash
	if !slices.ContainsFunc(s.termRangeStarts, func(start termRangeStart) bool { return start.termRange > termRange && start.keptHeight < entry.Height }) {
		s.observeEntry(source, entry)
	}
}

func (s *simulation) observeChainHash(source string, height block.Height, hash block.Hash) {
	if known, exists := s.chainHashes[height]; exists && known != hash {
		s.failf("P1, P2, P8: %s has chain hash %s at height %d, but %s was seen there", source, hash, height, known)
	}
	s.chainHashes[height] = hash
}

func (s *simulation) observeEntry(source string, entry *block.Entry) {
	s.observeChainHash(source, entry.Height, entry.ChainHash)
	if known := s.entries[entry.Height]; known == nil {
		s.entries[entry.Height] = new(*entry)
		s.checkTimestamps(entry)
		s.logger.Debug("ordered", "height", entry.Height, "shard", entry.Header.Shard, "epoch", entry.Header.Epoch, "number", entry.Header.Number)
	} else if *known != *entry {
		s.failf("P2: %s has entry %+v, but %+v was seen at that height", source, entry, known)
	}
}

// observeNodes compares the nodes' views and returns the greatest height that any has ever had.
func (s *simulation) observeNodes() block.Height {
	for _, member := range s.nodes {
		if member.node == nil {
			continue
		}
		if view := member.node.Ordering().View(); view != nil {
			s.observeChainHash(member.name, view.Height, view.ChainHash)
			s.exposedHeight = max(s.exposedHeight, view.Height)
			if view.Config.GetVersion() > s.config.GetVersion() {
				s.config = view.Config
			}
		}
	}
	return s.exposedHeight
}

// checkHistory replays the observed chain on the model, and checks every answer against the result.
func (s *simulation) checkHistory() error {
	models, err := s.replayEras()
	if err != nil {
		return err
	}
	reference := models[len(models)-1]
	for index, current := range s.attempts {
		key := current.operation.Key()
		siblings := s.attemptsByKey[key]
		if err := s.selectModels(models, index, func(era endedEra) int { return era.attemptCount }).checkAttempt(current, siblings); err != nil {
			return err
		}
		for _, ordered := range []*record{reference.escrows[key], reference.records[key]} {
			if ordered == nil || ordered.isDeadlineRecord() || ordered.isRecovered || current != siblings[0] {
				continue
			}
			if err := reference.checkCause(ordered, siblings); err != nil {
				return err
			}
		}
	}
	for index, check := range s.checks {
		if err := s.selectModels(models, index, func(era endedEra) int { return era.checkCount }).checkAny(check); err != nil {
			return err
		}
	}
	return nil
}

// replayChain ends before a shard resumes after a loss that substitutes lacks.
func (s *simulation) replayChain(substitutes map[block.Hash][]byte, lastCheckedHeight block.Height) (*model, error) {
	reference, previous := newModel(s.shardCount, s.listGenesisAccounts()), &block.Entry{ChainHash: s.chainID}
	reference.groups, reference.attemptsByKey = s.generator.groups, s.attemptsByKey
	losses := groupSubstitutes(substitutes)
	for height := block.Height(1); height <= max(s.observeNodes(), block.Height(len(s.entries))); height++ {
		entry := s.entries[height]
		if entry == nil {
			return nil, fmt.Errorf("P8: the chain has no entry at height %d", height)
		}
		if entry.ChainHash != block.ExtendChainHash(previous.ChainHash, height, entry.Timestamp, entry.Header.Hash()) || entry.Timestamp < previous.Timestamp {
			return nil, fmt.Errorf("P8: entry %+v does not extend %+v", entry, previous)
		}
		body, err := block.DecodeBody(s.bodies[entry.Header.BodyHash])
		if err != nil {
			return nil, fmt.Errorf("P1: the body at height %d was never replicated: %w", height, err)
		}
		if substitute, _ := block.DecodeBody(substitutes[entry.Header.BodyHash]); substitute != nil {
			err, body = reference.applySubstitute(entry, substitute, body, losses[lossKey{substitute.Shard, substitute.Substitute.PlanHash}]), substitute
		} else if body.ResumedHeight != 0 && reference.shards[body.Shard].lostHash != entry.Header.ParentHash {
			break
		} else {
			err = reference.applyBlock(entry, body)
		}
		if err != nil && height > lastCheckedHeight {
			break
		} else if err != nil {
			return nil, fmt.Errorf("block %d of shard %d at height %d: %w", body.Number, body.Shard, height, err)
		}
		for index := range body.Operations {
			operation := &body.Operations[index]
			s.coverage["ordered: "+operation.Kind.String()+" "+operation.Result.String()]++
			if operation.IsInferredPayout(s.shardCount) {
				s.coverage["a refund proves a lost payout"]++
			} else if operation.IsRecovered() {
				s.coverage[fmt.Sprintf("recovered in stage %d: %s", operation.GetStage(), operation.Kind)]++
			}
			if stage := operation.GetStage(); stage != block.StageNone {
				s.coverage[fmt.Sprintf("ordered in stage %d: %s %s", stage, operation.Kind, operation.Result)]++
			}
			if operation.Kind.HasID() && s.attemptsByKey[operation.Key()] == nil {
				return nil, fmt.Errorf("no client submitted %s at height %d", describeOperation(operation), height)
			}
		}
		previous = entry
	}
	return reference, nil
}
