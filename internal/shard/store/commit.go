package store

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// commitBuffers holds one block's decoded body and index entries. A pool shares them among the stores of a process.
type commitBuffers struct {
	entries          [treeCount][]index.Entry
	recordValues     [][2]uint64
	decoder          block.BodyDecoder
	locators         locatorTable
	refundedPayments map[block.Payment]struct{}
}

var commitBufferPool freelist.List[commitBuffers]

// Commit applies and indexes the next ordered block, for which HasBody must be true. body is the decoded
// body, or nil. The commit becomes durable with the next SaveBody, SyncCommits, flush, file set or Close.
func (s *Store) Commit(entry *block.Entry, body *block.Body) error {
	return s.CommitEncoded(entry, body, nil)
}

// CommitEncoded is Commit, and reads no disk if encoded is the body's encoding. It may keep encoded.
func (s *Store) CommitEncoded(entry *block.Entry, body *block.Body, encoded []byte) error {
	header := &entry.Header
	if !s.HasBody(header.BodyHash) {
		return fmt.Errorf("commit block %d: body %v is not saved", header.Number, header.BodyHash)
	}
	err := s.applyBlock(entry, body, encoded, func() logPosition {
		return s.log.appendRecord(kindCommit, header.Number, entry.AppendEncoding(make([]byte, 0, block.EntryBytes)))
	})
	if err != nil {
		return fmt.Errorf("commit block %d: %w", header.Number, err)
	}
	// A restore from this directory alone takes only the blocks that have a commit record.
	s.log.writeUnsynced()
	s.maybeStartFlush()
	return nil
}

// SyncCommits starts to make all commits durable. It writes nothing if they are.
func (s *Store) SyncCommits() {
	if s.log.open.data != nil {
		s.log.sync(func() {})
	}
}

// applyBlock is Commit and its replay. logCommit is called once the block has been applied, and returns
// the position of its commit record.
func (s *Store) applyBlock(entry *block.Entry, body *block.Body, encoded []byte, logCommit func() logPosition) (err error) {
	header := &entry.Header
	if err := s.checkSuccessor(entry); err != nil {
		return err
	}
	saved, isSaved := s.saved[header.BodyHash]
	if !isSaved {
		return fmt.Errorf("the log has no body %v", header.BodyHash)
	}
	buffers := commitBufferPool.Get()
	defer commitBufferPool.Put(buffers)
	var visitEncodings func(visit func(offset int, encoding []byte)) int
	if body == nil && encoded != nil {
		body, err = buffers.decoder.Decode(encoded)
		visitEncodings = func(visit func(int, []byte)) int { return buffers.decoder.VisitEncodings(encoded, visit) }
	} else if body == nil {
		body, err = s.decodeBodyAt(&buffers.decoder, saved.start, saved.size)
	}
	if err != nil {
		return err
	}
	if visitEncodings == nil {
		visitEncodings = body.VisitEncodings
	}
	size := buffers.setIDEntries(body, visitEncodings, s.catalog.seed)
	if size != saved.size || body.Number != header.Number {
		return fmt.Errorf("decoded body has number %d and %d bytes, expected %d and %d", body.Number, size, header.Number, saved.size)
	}

	history := appendRulesEntry(s.appendSearchEntries(buffers.entries[historyTree][:0], body), body)
	history = s.appendSegmentEntries(history, body, buffers.recordValues)
	history = buffers.locators.setRecords(history, body, buffers.recordValues, s.options.ShardCount)

	// Readers of old balances rely on the state and the history changing together.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	accountCount := s.state.AccountCount()
	history = appendAssetCountEntries(history, s.state, header)
	// From locatedCount on, history has an entry for each write of a short account.
	locatedCount := len(history)
	s.stateErr = applyBody(s.state, header, body, func(accountIndex uint64, stored state.ShortWords) {
		if !stored.IsMarker() {
			history = append(history, index.Entry{Key: accountIndex, Number: uint64(header.Number), Values: stored})
			return
		}
		history = buffers.locators.keepFirstWrites(history, locatedCount)
		record, isFirst := buffers.locators.recordWrite(accountIndex)
		if isFirst {
			history = appendAccountEntries(history, accountIndex, header, new(s.state.GetAccount(accountIndex)), record)
		}
		locatedCount = len(history)
	})
	history = buffers.locators.keepFirstWrites(history, locatedCount)
	if s.stateErr != nil {
		return s.stateErr
	}
	info := blockInfo{
		bodyStart: saved.start, bodySize: saved.size, commitStart: logCommit(),
		height: entry.Height, epoch: header.Epoch, previousAccountCount: accountCount,
	}
	if body.Format >= block.Format5 {
		info.timestamp = entry.Timestamp
	}
	buffers.entries[historyTree] = info.appendEntries(history, header.Number)
	for tree, entries := range buffers.entries {
		s.trees[tree].AddEntries(entries)
		s.flush.entryCount += len(entries)
	}
	s.flush.entryCount += blockOverheadEntries
	s.recent.addBlock(entry, body, encoded, buffers.recordValues, s.catalog.seed)
	s.activity.addBlock(&s.tip, entry, body)
	s.tip, s.tipCommitStart = *entry, info.commitStart
	// Epochs never decrease along the chain.
	s.discardBodies(func(epoch block.Epoch, _ block.Number) bool { return epoch < header.Epoch })
	return nil
}

func (s *Store) checkSuccessor(entry *block.Entry) error {
	var tipHash block.Hash
	if s.tip.Header.Number != 0 {
		tipHash = s.tip.Header.Hash()
	}
	if header := &entry.Header; header.Number != s.tip.Header.Number+1 || header.ParentHash != tipHash || entry.Height <= s.tip.Height {
		return fmt.Errorf("block with parent %v at height %d does not follow block %d with hash %v at height %d",
			header.ParentHash, entry.Height, s.tip.Header.Number, tipHash, s.tip.Height)
	}
	return s.stateErr
}

// applyBody re-executes an ordered block. The block is proven, so a mismatch means that state is wrong.
func applyBody(state *state.State, header *block.Header, body *block.Body, visit func(uint64, state.ShortWords)) (err error) {
	if err := state.ApplyBody(body, visit); err != nil {
		return disk.NewCorruptionError("apply block %d: %w", header.Number, err)
	}
	body.GetEffectiveHeader(header).VisitAssets(func(asset block.AssetID, expected block.AssetTotals) {
		if actual := state.GetAssetTotals(asset); actual != expected {
			err = disk.NewCorruptionError("after block %d, asset %d has the totals %+v, expected %+v", header.Number, asset, actual, expected)
		}
	})
	return err
}
