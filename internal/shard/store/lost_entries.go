package store

import (
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// lostEntries has the keys of one search of which a lost span may have had records. An operation's own record precedes every other
// one of its key. So if that is above the loss, the key has lost nothing. See journal/final-id-above-lost-history.md.
type lostEntries struct {
	// errs has the span's error for the index of each key whose own record has not been found.
	errs map[int]error
}

func (l *lostEntries) addKey(keyIndex int, err error) {
	if l.errs == nil {
		l.errs = map[int]error{}
	}
	l.errs[keyIndex] = err
}

// allowsRecord takes the next record with the fingerprint of key. It returns false if that shows that earlier ones may be lost.
func (l *lostEntries) allowsRecord(keyIndex int, key block.Key, record *Record) bool {
	if l.errs[keyIndex] == nil || !record.isListedUnder(key) && !record.isRefundOf(key) {
		return true
	}
	// A payout follows the credit of its escrow, and a recovered operation may follow the surviving capture of a discarded hold.
	operation := record.Operation
	if operation == nil || operation.Key() != key || operation.GetStage() == block.StagePayout || operation.IsRecovered() {
		return false
	}
	delete(l.errs, keyIndex)
	return true
}

// getError returns the error of the first key that may have lost a record, or nil.
func (l *lostEntries) getError() error {
	if len(l.errs) == 0 {
		return nil
	}
	return l.errs[slices.Min(slices.Collect(maps.Keys(l.errs)))]
}
