package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/store/index"
)

// For each block that writes an account, the history tree has an entry under the account's index with its
// value before that block. The value after block n is therefore that of the account's first entry above
// n or, without one, the current value. Readers take the current value first, so a concurrent Commit only
// adds entries that give the same answer.
const (
	frozenFlag   = 1 << 63 // in the balance
	treasuryFlag = 1 << 63 // in the held amount

	// copyChunkAccounts limits the time for which GetStateAt blocks a Commit.
	copyChunkAccounts = 1 << 16
)

func encodeAccount(account ledger.Account) [2]uint64 {
	values := [2]uint64{account.Balance, account.Held}
	if account.Frozen {
		values[0] |= frozenFlag
	}
	if account.Treasury {
		values[1] |= treasuryFlag
	}
	return values
}

func decodeAccount(values [2]uint64) ledger.Account {
	return ledger.Account{
		Balance: values[0] &^ frozenFlag, Frozen: values[0]&frozenFlag != 0,
		Held: values[1] &^ treasuryFlag, Treasury: values[1]&treasuryFlag != 0,
	}
}

// CloneState returns a copy of the final state and the entry of its last block. It delays a Commit by one
// copy in memory.
func (s *Store) CloneState() (*ledger.State, block.Entry) {
	s.mutex.RLock()
	accountCount := s.state.AccountCount()
	s.mutex.RUnlock()
	buffer := ledger.NewCloneBuffer(accountCount)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.CloneInto(buffer), s.tip
}

// readState calls read with the current state, if that is at or after block number.
func (s *Store) readState(number block.Number, read func(*ledger.State)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.stateErr != nil || number > s.tip.Header.Number {
		return s.wrapBlockError(number, cmp.Or(s.stateErr, ErrNotFound))
	}
	read(s.state)
	return nil
}

// GetAccountsAt returns accounts as they were after block number. One that did not exist then is zero.
func (s *Store) GetAccountsAt(indexes []uint64, number block.Number) ([]ledger.Account, error) {
	accounts, isTip := make([]ledger.Account, len(indexes)), false
	err := s.readState(number, func(state *ledger.State) {
		isTip = number == s.tip.Header.Number
		for position, accountIndex := range indexes {
			accounts[position] = state.GetAccount(accountIndex)
		}
	})
	for position := 0; position < len(indexes) && !isTip && err == nil; position++ {
		query := index.Query{Key: indexes[position], First: uint64(number) + 1, Last: math.MaxUint64}
		err = s.scanAccountHistory(query, func(entry index.Entry) bool {
			accounts[position] = decodeAccount(entry.Values)
			return false
		})
	}
	if err != nil {
		return nil, err
	}
	return accounts, nil
}

// GetStateAt returns up to count accounts from firstIndex that existed after block number, as they were then.
func (s *Store) GetStateAt(number block.Number, firstIndex, count uint64) ([]ledger.Account, error) {
	accountCount, err := s.CountAccountsAt(number)
	if err != nil || firstIndex >= accountCount || count == 0 {
		return nil, err
	}
	accounts, nextIndex := make([]ledger.Account, min(count, accountCount-firstIndex)), firstIndex
	for chunk := range slices.Chunk(accounts, copyChunkAccounts) {
		err := s.readState(number, func(state *ledger.State) {
			for position := range chunk {
				chunk[position] = state.GetAccount(nextIndex)
				nextIndex++
			}
		})
		if err != nil {
			return nil, err
		}
	}
	keys := index.KeyRange{First: firstIndex, Last: nextIndex - 1}
	return accounts, s.trees[historyTree].VisitSince(keys, uint64(number)+1, func(entry index.Entry) {
		accounts[entry.Key-firstIndex] = decodeAccount(entry.Values)
	})
}

// CountAccountsAt returns the number of accounts after block number.
func (s *Store) CountAccountsAt(number block.Number) (count uint64, err error) {
	isTip := false
	err = s.readState(number, func(state *ledger.State) { count, isTip = state.AccountCount(), number == s.tip.Header.Number })
	if err != nil || isTip {
		return count, err
	}
	next, err := s.getBlockInfo(number + 1)
	return next.previousAccountCount, err
}

// ListAccountBlocks returns up to limit blocks that wrote an account, starting at block from, inclusive.
func (s *Store) ListAccountBlocks(accountIndex uint64, from block.Number, descending bool, limit int) ([]block.Number, error) {
	if limit <= 0 {
		return nil, nil
	}
	query := index.Query{Key: accountIndex, First: uint64(from), Last: math.MaxUint64}
	if descending {
		query = index.Query{Key: accountIndex, Last: uint64(from), IsDescending: true}
	}
	var numbers []block.Number
	err := s.scanAccountHistory(query, func(entry index.Entry) bool {
		numbers = append(numbers, block.Number(entry.Number))
		return len(numbers) < limit
	})
	return numbers, err
}

func (s *Store) scanAccountHistory(query index.Query, visit func(index.Entry) bool) error {
	if query.Key >= firstBlockKey {
		return nil
	}
	return s.trees[historyTree].ScanEntries(query, visit)
}
