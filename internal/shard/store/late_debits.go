package store

import (
	"cmp"
	"errors"
	"sort"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// ReadOrderedPeriod describes the blocks up to the committed block last that were ordered in the same period of cycle as last.
func (s *Store) ReadOrderedPeriod(last *block.Entry, cycle block.Cycle) (state.OrderedPeriod, error) {
	ordered := state.NewOrderedPeriod(cycle, last.Timestamp)
	first, err := s.findFirstBlockSince(ordered.Start, last.Header.Number)
	if err != nil {
		return ordered, err
	}
	for number := first; number <= last.Header.Number; number++ {
		entry, encoded, err := s.ReadBlock(number)
		if err != nil || entry.Header.Timestamp >= ordered.Start {
			return ordered, err
		}
		body, err := block.DecodeBody(encoded)
		if err != nil {
			return ordered, s.wrapBlockError(number, err)
		}
		ordered.AddBlock(entry.Timestamp, body)
	}
	return ordered, nil
}

// findFirstBlockSince returns the first block up to last that was ordered at start or later, or else last + 1. It needs the location
// only if no block on this disk was ordered before start.
func (s *Store) findFirstBlockSince(start block.Timestamp, last block.Number) (block.Number, error) {
	var err error
	// newestDeleted is the greatest probed number that only the location has.
	var newestDeleted block.Number
	first := searchBackwards(last, func(number block.Number) bool {
		entry, readErr := block.Entry{}, errSegmentDeleted
		if number > s.GetColdNumber() {
			entry, _, readErr = s.readEntry(number)
		}
		if errors.Is(readErr, errSegmentDeleted) {
			newestDeleted = max(newestDeleted, number)
		} else {
			err = cmp.Or(err, s.wrapBlockError(number, readErr))
		}
		return readErr != nil || entry.Timestamp < start
	})
	if err != nil || first-1 != newestDeleted {
		return first, err
	}
	first = searchBackwards(newestDeleted, func(number block.Number) bool {
		if err != nil {
			return true
		}
		var entry block.Entry
		entry, _, err = s.ReadBlock(number)
		return err != nil || entry.Timestamp < start
	})
	return first, err
}

// searchBackwards returns the lowest number up to last + 1 from which isEarlier is false. It calls isEarlier with the number before
// that, unless that is 0. Its cost is logarithmic in the distance from last.
func searchBackwards(last block.Number, isEarlier func(block.Number) bool) block.Number {
	// Invariant: isEarlier is false from first to last.
	first, probe := last+1, last
	for step := block.Number(1); probe > 0 && !isEarlier(probe); step *= 2 {
		first, probe = probe, probe-min(step, probe)
	}
	offset := sort.Search(int(first-probe-1), func(offset int) bool { return !isEarlier(probe + 1 + block.Number(offset)) })
	return probe + 1 + block.Number(offset)
}
