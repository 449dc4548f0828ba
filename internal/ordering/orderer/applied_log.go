package orderer

import (
	"cmp"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// appliedEntry holds the effects of one log entry.
type appliedEntry struct {
	term   uint64
	events []chain.Event
	// config, height and chainHash are those after the entry.
	config    *wire.Config
	height    block.Height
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
	// Tuning.RetainedEntries does not apply before catchUpEndTick. Over a slow link, even the round trips for a small
	// snapshot can outlast that many entries.
	catchUpEndTick int
}

// catchUpTicks covers the round trips from a node's last request for a chunk to its next subscription.
const catchUpTicks = int(16 * time.Second / tickInterval)

// startCatchUp records that a node has to download a snapshot, because its next entry is gone.
func (l *appliedLog) startCatchUp(tick int) { l.catchUpEndTick = tick + catchUpTicks }

// extendCatchUp records that a download goes on.
func (l *appliedLog) extendCatchUp(tick int) {
	if tick < l.catchUpEndTick {
		l.startCatchUp(tick)
	}
}

func (l *appliedLog) appendEntry(entry appliedEntry, tuning Tuning, tick int) {
	l.entries, l.byteCount = append(l.entries, entry), l.byteCount+entry.size
	limitsEntries := tick >= l.catchUpEndTick
	for len(l.entries) > 1 && l.byteCount > l.minByteCount && (limitsEntries && len(l.entries) > tuning.RetainedEntries || l.byteCount > tuning.RetainedBytes) {
		l.previousIndex, l.byteCount = l.previousIndex+1, l.byteCount-l.entries[0].size
		l.entries[0], l.entries = appliedEntry{}, l.entries[1:]
	}
}

// listEntriesAfter requires an index from previousIndex to the applied index.
func (l *appliedLog) listEntriesAfter(index uint64) []appliedEntry {
	return l.entries[index-l.previousIndex:]
}

// findRemovalIndex returns the index after the last retained entry whose configuration has node, or 0.
func (l *appliedLog) findRemovalIndex(node string) uint64 {
	for offset, entry := range slices.Backward(l.entries) {
		if hasNode(entry.config, node) {
			return l.previousIndex + uint64(offset) + 2
		}
	}
	return 0
}

// findChainHash returns the chain hash at height, if a retained entry ends there.
func (l *appliedLog) findChainHash(height block.Height) (hash block.Hash, isFound bool) {
	index, isFound := slices.BinarySearchFunc(l.entries, height, func(entry appliedEntry, height block.Height) int { return cmp.Compare(entry.height, height) })
	if isFound {
		hash = l.entries[index].chainHash
	}
	return hash, isFound
}
