package store

import (
	"errors"
	"sort"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// ReadOrderedDay describes the blocks up to the committed block last that were ordered on the same UTC day as last. It
// omits those that were archived and are in no history location: see excludeLateBlocks.
func (s *Store) ReadOrderedDay(last *block.Entry) (state.OrderedDay, error) {
	ordered := state.OrderedDay{Day: state.ComputeDay(last.Timestamp)}
	first, err := s.findFirstBlockOfDay(ordered.Day, last.Header.Number)
	if err != nil {
		return ordered, err
	}
	for number := first; number <= last.Header.Number; number++ {
		entry, encoded, err := s.ReadBlock(number)
		if err != nil || state.ComputeDay(entry.Header.Timestamp) >= ordered.Day {
			return ordered, ignoreArchived(err)
		}
		body, err := block.DecodeBody(encoded)
		if err != nil {
			return ordered, s.wrapBlockError(number, err)
		}
		ordered.AddBlock(entry.Timestamp, body)
	}
	return ordered, nil
}

// excludeLateBlocks lowers the committed number last so that it precedes the late debits of the tip's day, which a new
// leader reads. No leader needs those of an earlier day.
func (s *Store) excludeLateBlocks(last block.Number) (block.Number, error) {
	tip := s.Tip()
	ordered, err := s.ReadOrderedDay(&tip)
	if err != nil || len(ordered.LateDebits) == 0 {
		return last, err
	}
	first, err := s.findFirstBlockOfDay(ordered.Day, tip.Header.Number)
	return min(last, first-1), err
}

// findFirstBlockOfDay returns the first readable block up to last that was ordered on day or later, or else last + 1. It
// searches backwards, so it needs the location only if the day began in a block that is not local.
func (s *Store) findFirstBlockOfDay(day uint32, last block.Number) (block.Number, error) {
	var err error
	isBeforeDay := func(number block.Number) bool {
		if number == 0 || err != nil {
			return true
		}
		entry, _, readErr := s.readEntry(number)
		if errors.Is(readErr, ErrArchived) {
			entry, _, readErr = s.ReadBlock(number)
		}
		err = s.wrapBlockError(number, ignoreArchived(readErr))
		return readErr != nil || state.ComputeDay(entry.Timestamp) < day
	}
	firstLocal := s.GetColdNumber() + 1
	// Invariant: the blocks from first to last are not before day.
	first, probe := last+1, last
	for step := block.Number(1); !isBeforeDay(probe); step *= 2 {
		if first, probe = probe, probe-min(step, probe); first > firstLocal {
			probe = max(probe, firstLocal)
		}
	}
	offset := sort.Search(int(first-probe-1), func(offset int) bool { return !isBeforeDay(probe + 1 + block.Number(offset)) })
	return probe + 1 + block.Number(offset), err
}

func ignoreArchived(err error) error {
	if errors.Is(err, ErrArchived) {
		return nil
	}
	return err
}
