package orderer

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// appliedEntry holds the effects of one log entry.
type appliedEntry struct {
	term   uint64
	events []chain.Event
	// config and chainHash are those after the entry.
	config    *wire.Config
	chainHash block.Hash
	proposer  string
	result    *wire.ProposalResult
	// size is the memory that the entry retains.
	size int
}

// appliedLog holds the effects of the newest applied entries, for the nodes' streams and the peers' digests.
type appliedLog struct {
	// entries are consecutive, and follow previousIndex.
	entries       []appliedEntry
	previousIndex uint64
	byteCount     int
	// minByteCount overrides the limits. It follows the size of the last snapshot that was sent, so that its recipient
	// finds the entries that were applied during the download. Otherwise it could download snapshots without end.
	minByteCount int
}

func (l *appliedLog) appendEntry(entry appliedEntry, tuning Tuning) {
	l.entries, l.byteCount = append(l.entries, entry), l.byteCount+entry.size
	for len(l.entries) > 1 && l.byteCount > l.minByteCount && (len(l.entries) > tuning.RetainedEntries || l.byteCount > tuning.RetainedBytes) {
		l.previousIndex, l.byteCount = l.previousIndex+1, l.byteCount-l.entries[0].size
		l.entries[0], l.entries = appliedEntry{}, l.entries[1:]
	}
}

// listEntriesAfter requires an index from previousIndex to the applied index.
func (l *appliedLog) listEntriesAfter(index uint64) []appliedEntry {
	return l.entries[index-l.previousIndex:]
}
