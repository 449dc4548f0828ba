package store

import (
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A state-only store begins as a copy of a peer's snapshot, and has every block after it. The earlier blocks are cold, but
// in one span without objects, so each read that may need them fails with ErrUnavailable. That span has the key ranges of
// the peer's ID tables, so a new time-ordered ID passes the duplicate check, and no older or random one does.
//
// The store never gains that history. Its owner replaces it with a complete one. See journal/state-first-copies.md.

// defaultStateFirstBytes of history take about 10 s to copy.
const defaultStateFirstBytes = 1 << 30

// GetMissingHistoryNumber returns the newest block that a state-only store lacks, and 0 for any other store.
func (s *Store) GetMissingHistoryNumber() block.Number { return s.cold.Load().getMissingNumber() }

// GetMissingHistoryHeight returns the height of block GetMissingHistoryNumber, or 0.
func (s *Store) GetMissingHistoryHeight() block.Height {
	if cold := s.cold.Load(); cold.getMissingNumber() > 0 {
		return cold.Height
	}
	return 0
}

func (c *coldInfo) getMissingNumber() block.Number {
	if spans := c.Spans[historyTree]; len(spans) > 0 && spans[0].IsMissing() {
		return c.Number
	}
	return 0
}

// prefersStateOnlyCopy reports whether a recipient that accepts a state-only copy should get one.
func (m *manifest) prefersStateOnlyCopy(minHistoryBytes int64) bool {
	historyBytes := -m.Snapshot.Size
	for _, file := range m.listFiles(0) {
		historyBytes += file.Size
	}
	return m.Snapshot.Number > 0 && (historyBytes >= minHistoryBytes || m.Cold.getMissingNumber() > 0)
}

// removeHistory returns the manifest of a state-only store with the snapshot of m and an empty log, and that store's tip.
func (m *manifest) removeHistory() (manifest, block.Entry, error) {
	entry, err := block.DecodeEntry(m.Snapshot.Entry)
	if err != nil {
		return manifest{}, entry, err
	}
	number, height := uint64(entry.Header.Number), uint64(entry.Height)
	result := manifest{
		Version: formatVersion, ChainID: m.ChainID, Shard: m.Shard, Snapshot: m.Snapshot, IndexedNumber: m.Snapshot.Number,
		ActiveSegment: m.ActiveSegment, ReplayFrom: newLogPosition(m.ActiveSegment, 0),
		Cold: coldInfo{Number: m.Snapshot.Number, Height: entry.Height, IDKeyLimit: math.MaxUint64},
	}
	for tree := range result.Cold.Spans {
		result.Cold.Spans[tree] = []index.Span{index.NewMissingSpan(number, height, m.Tables[tree], m.Cold.Spans[tree])}
	}
	result.Snapshot.IndexedEntries = result.countIndexedEntries()
	return result, entry, nil
}
