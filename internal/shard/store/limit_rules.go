package store

import (
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// rulesKey has an entry in the history tree for each block that adopts limit rules.
const rulesKey = firstIndexedKey - 1

func appendRulesEntry(entries []index.Entry, body *block.Body) []index.Entry {
	if body.Rules == nil {
		return entries
	}
	return append(entries, index.Entry{Key: rulesKey, Number: uint64(body.Number)})
}

// GetLimitRulesAt returns the rules of the state after block number.
func (s *Store) GetLimitRulesAt(number block.Number) (rules *block.LimitRules, _ error) {
	isTip := false
	err := s.readState(number, func(state *state.State) { rules, isTip = state.GetLimitRules(), number == s.tip.Header.Number })
	if err != nil || isTip || rules == nil {
		return rules, err
	}
	later, err := s.listHistoryBlocks(rulesKey, BlockRange{First: number + 1, Last: math.MaxUint64, Limit: 1})
	if err != nil || len(later) == 0 {
		return rules, err
	}
	earlier, err := s.listHistoryBlocks(rulesKey, BlockRange{First: 1, Last: number, IsDescending: true, Limit: 1})
	if err != nil || len(earlier) == 0 {
		return nil, err
	}
	_, encoded, err := s.ReadBlock(earlier[0].Number)
	if err != nil {
		return nil, err
	}
	body, err := block.DecodeBody(encoded)
	if err != nil {
		return nil, s.wrapBlockError(earlier[0].Number, err)
	}
	return body.Rules, nil
}

// GetTimestampAt returns the timestamp of the state after block number. It reads only memory for the tip.
func (s *Store) GetTimestampAt(number block.Number) (block.Timestamp, error) {
	if number == 0 {
		return 0, nil
	}
	if tip := s.Tip(); tip.Header.Number == number {
		return tip.Header.Timestamp, nil
	}
	entry, _, err := s.ReadBlock(number)
	return entry.Header.Timestamp, err
}
