package store

import (
	"fmt"
	"sync"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/store/index"
)

// commitBuffers holds one block's decoded body and index entries. A pool shares them among the stores of a process.
type commitBuffers struct {
	entries      [treeCount][]index.Entry
	recordValues [][2]uint64
	decoder      block.BodyDecoder
}

var commitBufferPool = sync.Pool{New: func() any { return new(commitBuffers) }}

// Commit applies and indexes the next ordered block, for which HasBody must be true. body is the decoded
// body, or nil. The commit becomes durable with the next SaveBody, flush, checkpoint or Close.
func (s *Store) Commit(entry *block.Entry, body *block.Body) error {
	header := &entry.Header
	if !s.HasBody(header.BodyHash) {
		return fmt.Errorf("commit block %d: body %v is not saved", header.Number, header.BodyHash)
	}
	err := s.applyBlock(entry, body, func() location {
		return s.log.appendRecord(kindCommit, header.Number, entry.AppendEncoding(make([]byte, 0, block.EntryBytes)))
	})
	if err != nil {
		return fmt.Errorf("commit block %d: %w", header.Number, err)
	}
	s.maybeStartFlush()
	return nil
}

// applyBlock is Commit and its replay. logCommit is called once the block has been applied, and returns
// the location of its commit record.
func (s *Store) applyBlock(entry *block.Entry, body *block.Body, logCommit func() location) (err error) {
	header := &entry.Header
	if err := s.checkSuccessor(entry); err != nil {
		return err
	}
	saved, isSaved := s.saved[header.BodyHash]
	if !isSaved {
		return fmt.Errorf("the log has no body %v", header.BodyHash)
	}
	buffers := commitBufferPool.Get().(*commitBuffers)
	defer commitBufferPool.Put(buffers)
	if body == nil {
		if body, err = s.decodeBodyAt(&buffers.decoder, saved.start, saved.size); err != nil {
			return err
		}
	}
	if size := buffers.setIDEntries(body, s.catalog.seed); size != saved.size || body.Number != header.Number {
		return fmt.Errorf("decoded body has number %d and %d bytes, expected %d and %d", body.Number, size, header.Number, saved.size)
	}

	// Readers of old balances rely on the state and the history changing together.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	history, accountCount := buffers.entries[historyTree][:0], s.state.AccountCount()
	s.stateErr = applyBody(s.state, header, body, func(accountIndex uint64, before ledger.Account) {
		history = append(history, index.Entry{Key: accountIndex, Number: uint64(header.Number), Values: encodeAccount(before)})
	})
	if s.stateErr != nil {
		return s.stateErr
	}
	info := blockInfo{
		bodyStart: saved.start, bodySize: saved.size, commitStart: logCommit(),
		height: entry.Height, epoch: header.Epoch, previousAccountCount: accountCount,
	}
	buffers.entries[historyTree] = info.appendEntries(history, header.Number)
	for tree, entries := range buffers.entries {
		s.trees[tree].AddEntries(entries)
		s.unflushedEntries += len(entries)
	}
	s.unflushedEntries += blockOverheadEntries
	s.tip, s.tipCommitStart = *entry, info.commitStart
	s.discardBodies(header.Epoch)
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
func applyBody(state *ledger.State, header *block.Header, body *block.Body, visit func(uint64, ledger.Account)) error {
	state.PrefetchAccounts(body)
	if err := state.ApplyBody(body, visit); err != nil {
		return disk.NewCorruptionError("apply block %d: %w", header.Number, err)
	}
	if state.TotalMoney() != header.TotalMoney || state.AccountCount() != header.AccountCount {
		return disk.NewCorruptionError("after block %d, total money is %d in %d accounts, expected %d in %d",
			header.Number, state.TotalMoney(), state.AccountCount(), header.TotalMoney, header.AccountCount)
	}
	return nil
}
