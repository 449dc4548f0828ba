package storage

import (
	"bytes"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// LoadExpiry returns the argument of the last DeleteExpired that survived, or an empty configuration.
func (c *Chain) LoadExpiry() (*wire.HistoryConfig, error) {
	expiry := new(wire.HistoryConfig)
	return expiry, c.readSnapshot(func(r *reader) { r.getMessage(encodeKey(prefixExpiry), expiry) })
}

// DeleteExpired atomically deletes the records below the cold height of history, with the index entries of the first
// shardCount shards. It may run during Write. The space returns with Pebble's next compactions.
func (c *Chain) DeleteExpired(history *wire.HistoryConfig, shardCount int) error {
	end := encodeKey(prefixRecord, history.GetColdHeight())
	lastNumbers := make([]block.Number, shardCount)
	err := c.readSnapshot(func(r *reader) {
		for shard := range uint64(shardCount) {
			var lastKey []byte
			r.scanRange(encodeKey(prefixShardIndex, shard), encodeKey(prefixShardIndex, shard+1), func(key []byte) bool {
				isExpired := bytes.Compare(key, end) < 0
				if isExpired {
					lastKey = append(lastKey[:0], key...)
				}
				return isExpired
			})
			if lastKey == nil {
				continue
			}
			if _, entry := (&chainScan{reader: r}).getRecord(lastKey); uint64(entry.Header.Shard) == shard {
				lastNumbers[shard] = entry.Header.Number
			}
		}
	})
	if err != nil {
		return err
	}
	return c.writeBatch(false, func(w *writer) {
		w.deleteRange(encodeKey(prefixRecord), end)
		for shard, number := range lastNumbers {
			if number > 0 {
				w.deleteRange(encodeKey(prefixShardIndex, uint64(shard)), encodeKey(prefixShardIndex, uint64(shard), uint64(number)+1))
			}
		}
		w.setMessage(encodeKey(prefixExpiry), &wire.HistoryConfig{ColdHeight: history.GetColdHeight(), ColdParentHash: history.GetColdParentHash()})
	})
}

// isExpired reports whether the answer to query could depend on a deleted record. A query by shard is not refused, but
// finds no expired block.
func (s *chainScan) isExpired() bool {
	if s.coldHeight == 0 {
		return false
	}
	switch s.query.GetKind() {
	case wire.ChainQuery_KIND_HEIGHTS:
		return s.next < s.coldHeight
	case wire.ChainQuery_KIND_TIMESTAMP:
		record, first := s.requireRecord(s.coldHeight)
		return record == nil || s.query.GetMaxHeight() < s.coldHeight || s.query.GetFrom() < uint64(first.Timestamp)
	default:
		return false
	}
}
