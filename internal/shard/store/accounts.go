package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// For each block that writes an account, the history tree has an entry under the account's index with its
// value before that block. The value after block n is therefore that of the account's first entry above
// n or, without one, the current value. Readers take the current value first, so a concurrent Commit only
// adds entries that give the same answer.
//
// The entry of an account that is not state.Account.IsShort holds a marker. Entries of the same block under
// firstExtensionKey plus its index then hold its long record or, before block.Format5, its extension.
const (
	firstExtensionKey = 1 << 31

	// copyChunkAccounts limits the time for which GetStateAt blocks a Commit.
	copyChunkAccounts = 1 << 16
)

func appendAccountEntries(entries []index.Entry, accountIndex uint64, header *block.Header, account *state.Account, record locator) []index.Entry {
	entry := index.Entry{Key: accountIndex, Number: uint64(header.Number), LocalValue: uint64(record)}
	if account.IsShort() {
		entry.Values = account.EncodeShort()
		return append(entries, entry)
	}
	if header.Format >= block.Format5 {
		entry.Values = state.NewLongMarker()
		return appendByteEntries(append(entries, entry), firstExtensionKey+accountIndex, header.Number, account.AppendLongRecord(nil))
	}
	entry.Values = state.NewExtensionMarker(0)
	entries = append(entries, entry)
	words := account.Encode()
	for pair := range slices.Chunk(words[:], len(entry.Values)) {
		entries = append(entries, index.Entry{Key: firstExtensionKey + accountIndex, Number: entry.Number, Values: [2]uint64(pair)})
	}
	return entries
}

// decodeAccount returns the account that an entry of its history describes.
func (s *Store) decodeAccount(entry index.Entry) (state.Account, error) {
	short := state.ShortWords(entry.Values)
	if !short.IsMarker() {
		return short.Decode(), nil
	}
	var values []uint64
	err := s.trees[historyTree].ScanEntries(index.Query{Key: firstExtensionKey + entry.Key, First: entry.Number, Last: entry.Number}, func(part index.Entry) bool {
		values = append(values, part.Values[:]...)
		return len(values) < countRecordValues(short, values[0])
	})
	if err == nil && (len(values) == 0 || len(values) < countRecordValues(short, values[0])) {
		err = s.newMissingEntryError(block.Number(entry.Number), fmt.Sprintf("account %d", entry.Key))
	}
	switch {
	case err != nil:
		return state.Account{}, err
	case !short.IsLongMarker():
		return (*state.AccountWords)(values).Decode(), nil
	}
	var encoded []byte
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return state.DecodeLongRecord(encoded[1:][:encoded[0]])
}

// countRecordValues returns the number of values that the record of marker needs. A long record starts with a byte for its size.
func countRecordValues(marker state.ShortWords, firstValue uint64) int {
	if marker.IsLongMarker() {
		return 1 + int(uint8(firstValue))/8
	}
	return len(state.AccountWords{})
}

// CloneState returns a copy of the final state and the entry of its last block. Commits continue while it copies.
func (s *Store) CloneState() (*state.State, block.Entry) { return s.cloneState((*state.Cloner).Finish) }

// CloneSharedState is CloneState for a state.Builder that shares the store's accounts: see state.Cloner.FinishShared.
func (s *Store) CloneSharedState() (*state.State, block.Entry) {
	return s.cloneState((*state.Cloner).FinishShared)
}

func (s *Store) cloneState(finish func(*state.Cloner) *state.State) (*state.State, block.Entry) {
	s.mutex.Lock()
	cloner := s.state.StartClone()
	s.mutex.Unlock()
	cloner.AllocateMemory()
	for hasMore := true; hasMore; {
		s.mutex.RLock()
		hasMore = cloner.CopyStep()
		s.mutex.RUnlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return finish(cloner), s.tip
}

// GetAccountID returns the ID of the account at accountIndex, if that exists.
func (s *Store) GetAccountID(accountIndex uint64) block.AccountID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.GetAccountID(accountIndex)
}

// readState calls read with the current state, if that is at or after block number.
func (s *Store) readState(number block.Number, read func(*state.State)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.stateErr != nil || number > s.tip.Header.Number {
		return s.wrapBlockError(number, cmp.Or(s.stateErr, ErrNotFound))
	}
	read(s.state)
	return nil
}

// GetAccountsAt returns accounts as they were after block number. One that did not exist then is zero.
func (s *Store) GetAccountsAt(indexes []uint64, number block.Number) ([]state.Account, error) {
	accounts, isTip := make([]state.Account, len(indexes)), false
	err := s.readState(number, func(state *state.State) {
		isTip = number == s.tip.Header.Number
		state.GetAccounts(indexes, accounts)
	})
	if err == nil && !isTip {
		err = s.ForEachRead(len(indexes), func(position int) (err error) {
			var next index.Entry
			if indexes[position] < firstExtensionKey {
				err = s.trees[historyTree].ScanEntries(index.Query{Key: indexes[position], First: uint64(number) + 1, Last: math.MaxUint64}, func(entry index.Entry) bool {
					next = entry
					return false
				})
			}
			if err == nil && next.Number != 0 {
				accounts[position], err = s.decodeAccount(next)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return accounts, nil
}

// GetStateAt returns up to count accounts from firstIndex that existed after block number, as they were then. They are those of
// one asset, or system accounts.
func (s *Store) GetStateAt(number block.Number, firstIndex, count uint64) ([]state.Account, error) {
	endIndex, err := s.findRangeEnd(number, firstIndex)
	if err != nil || firstIndex == endIndex || count == 0 {
		return nil, err
	}
	accounts := make([]state.Account, min(count, endIndex-firstIndex))
	return accounts, s.visitLaterState(number, func(later laterState) error {
		return readAccountRange(later, firstIndex, accounts, (*state.State).ReadAccountRange, func(account *state.Account) state.Account { return *account })
	})
}

// laterState gives values that accounts had between the blocks number and last.
type laterState struct {
	store        *Store
	number, last block.Number
	// exported is nil for the store's current state.
	exported *state.State
}

// visitLaterState takes the next exported state for a cold block, so that the changes to undo are few.
func (s *Store) visitLaterState(number block.Number, visit func(laterState) error) error {
	if number >= s.GetColdNumber() {
		return visit(laterState{store: s, number: number, last: math.MaxUint64})
	}
	return s.visitColdState(number, func(exported *state.State, last block.Number) error {
		return visit(laterState{store: s, number: number, last: last, exported: exported})
	})
}

// readAccountRange fills values, which must not be empty, with a part of each account from firstIndex as it was after block
// later.number. read copies that part from a state, and extract from an account.
func readAccountRange[T any](later laterState, firstIndex uint64, values []T, read func(*state.State, uint64, []T), extract func(*state.Account) T) error {
	s := later.store
	for start := 0; start < len(values); start += copyChunkAccounts {
		readChunk := func(source *state.State) {
			read(source, firstIndex+uint64(start), values[start:min(start+copyChunkAccounts, len(values))])
		}
		if later.exported != nil {
			readChunk(later.exported)
		} else if err := s.readState(later.number, readChunk); err != nil {
			return err
		}
	}
	keys := index.KeyRange{First: firstIndex, Last: firstIndex + uint64(len(values)) - 1}
	extended, account := make(map[uint64]index.Entry), new(state.Account)
	err := s.trees[historyTree].VisitRange(keys, uint64(later.number)+1, uint64(later.last), func(entry index.Entry) {
		if short := state.ShortWords(entry.Values); short.IsMarker() {
			extended[entry.Key] = entry
		} else {
			*account = short.Decode()
			values[entry.Key-firstIndex] = extract(account)
			delete(extended, entry.Key)
		}
	})
	for accountIndex, entry := range extended {
		if err == nil {
			*account, err = s.decodeAccount(entry)
			values[accountIndex-firstIndex] = extract(account)
		}
	}
	return err
}

// BlockRange selects up to Limit of the blocks from First to Last, starting at Last if IsDescending is set.
type BlockRange struct {
	First, Last  block.Number
	IsDescending bool
	Limit        int
}

// ListAccountBlocks returns the blocks that wrote an account. With an error, it returns those that come before the failure.
func (s *Store) ListAccountBlocks(accountIndex uint64, blocks BlockRange) ([]AccountBlock, error) {
	if accountIndex >= firstExtensionKey {
		return nil, nil
	}
	return s.listHistoryBlocks(accountIndex, blocks)
}

// listHistoryBlocks returns the blocks of the entries of key.
func (s *Store) listHistoryBlocks(key uint64, blocks BlockRange) (listed []AccountBlock, _ error) {
	if blocks.Limit <= 0 || blocks.First > blocks.Last {
		return nil, nil
	}
	query := index.Query{Key: key, First: uint64(blocks.First), Last: uint64(blocks.Last), IsDescending: blocks.IsDescending}
	err := s.trees[historyTree].ScanEntries(query, func(entry index.Entry) bool {
		listed = append(listed, AccountBlock{Number: block.Number(entry.Number), key: key, locator: locator(entry.LocalValue)})
		return len(listed) < blocks.Limit
	})
	return listed, err
}
