package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The key prefixes of the chain database. The value in the index is a record's key. Earlier releases also wrote 't'.
const (
	prefixConfigResult   byte = 'g'
	prefixRecord         byte = 'r' // followed by the height
	prefixShardIndex     byte = 's' // followed by the shard and the block number
	prefixCompleteHeight byte = 'u'
	prefixExpiry         byte = 'v'
)

const maxReplyBytes = 1 << 20

// Chain stores one record for each height, with an index by shard.
type Chain struct {
	*database
	damaged *damagedChains
}

// LoadCompleteHeight returns the completeHeight of the last Write that survived.
func (c *Chain) LoadCompleteHeight() (block.Height, error) {
	height := &wrapperspb.UInt64Value{}
	err := c.readSnapshot(func(r *reader) { r.getMessage(encodeKey(prefixCompleteHeight), height) })
	return block.Height(height.GetValue()), err
}

// LoadConfigResult returns the argument of the last WriteConfigResult that survived, or an empty result.
func (c *Chain) LoadConfigResult() (*wire.ConfigResult, error) {
	result := &wire.ConfigResult{}
	return result, c.readSnapshot(func(r *reader) { r.getMessage(encodeKey(prefixConfigResult), result) })
}

// WriteConfigResult replaces the stored result. It becomes durable with the next synced Write.
func (c *Chain) WriteConfigResult(result *wire.ConfigResult) error {
	return c.writeBatch(false, func(w *writer) { w.setMessage(encodeKey(prefixConfigResult), result) })
}

// LoadRecords returns those records from first to last that are stored.
func (c *Chain) LoadRecords(first, last block.Height) (map[block.Height]*wire.ChainRecord, error) {
	records := map[block.Height]*wire.ChainRecord{}
	return records, c.readSnapshot(func(r *reader) {
		r.scanRange(encodeKey(prefixRecord, uint64(first)), encodeKey(prefixRecord, uint64(max(first, last+1))), func(value []byte) bool {
			record, entry := (&chainScan{reader: r}).decodeRecord(value)
			records[entry.Height] = record
			return true
		})
	})
}

// Write stores records, and notes that no record up to completeHeight is missing. If isSynced, this
// write and all earlier ones are durable on return.
func (c *Chain) Write(records []*wire.ChainRecord, completeHeight block.Height, isSynced bool) error {
	return c.writeBatch(isSynced, func(w *writer) {
		for _, record := range records {
			entry, err := block.DecodeEntry(record.GetEntry())
			w.err = errors.Join(w.err, err)
			key := encodeKey(prefixRecord, uint64(entry.Height))
			w.setMessage(key, record)
			w.setValue(encodeKey(prefixShardIndex, uint64(entry.Header.Shard), uint64(entry.Header.Number)), key)
		}
		w.setMessage(encodeKey(prefixCompleteHeight), wrapperspb.UInt64(uint64(completeHeight)))
	})
}

// Query answers query. It compares the query's chain hash, if there is one, with the stored one. A missing record ends a
// page only above the complete height, and is otherwise an ErrGap. A peer, which verifies the records and so sends no
// chain hash, also gets those of the damaged chains.
func (c *Chain) Query(query *wire.ChainQuery) (*wire.ChainReply, error) {
	reply, err := c.runScan(query, func(scan *chainScan) {
		if scan.isExpired() {
			scan.reply.Error = "those records have moved to the history location"
			return
		}
		if len(query.GetChainHash()) > 0 {
			if _, entry := scan.requireRecord(query.GetMaxHeight()); string(entry.ChainHash[:]) != string(query.GetChainHash()) {
				scan.reply.Error = fmt.Sprintf("height %d has chain hash %s, not %x", query.GetMaxHeight(), entry.ChainHash, query.GetChainHash())
				return
			}
		}
		switch query.GetKind() {
		case wire.ChainQuery_KIND_HEIGHTS:
			scan.scanHeights()
		case wire.ChainQuery_KIND_SHARD:
			scan.scanShard()
		case wire.ChainQuery_KIND_TIMESTAMP:
			scan.searchTimestamp()
		default:
			scan.reply.Error = fmt.Sprintf("query kind %d is unknown", query.GetKind())
		}
	})
	if len(reply.GetRecords()) == 0 && reply.GetError() == "" && query.GetKind() == wire.ChainQuery_KIND_HEIGHTS && len(query.GetChainHash()) == 0 {
		reply.Records = c.damaged.readRecords(query)
	}
	return reply, err
}

// chainScan builds one reply. An index key can outlive a record that was overwritten, so each scan
// checks the record that it finds.
type chainScan struct {
	*reader
	query      *wire.ChainQuery
	reply      *wire.ChainReply
	replyBytes int
	// next is the height or block number that the next record must have.
	next uint64
	// Every record from coldHeight to completeHeight must exist. missingHeight, unless 0, is in or after a gap.
	coldHeight, completeHeight, missingHeight uint64
}

func (s *chainScan) scanHeights() {
	s.scanRange(encodeKey(prefixRecord, s.next), encodeKey(prefixRecord+1), func(value []byte) bool {
		record, entry := s.decodeRecord(value)
		return uint64(entry.Height) == s.next && s.addRecord(record, &entry)
	})
	if !s.reply.GetIsTruncated() && len(s.reply.GetRecords()) < int(s.query.GetLimit()) && s.next <= s.query.GetMaxHeight() {
		s.noteMissing(s.next)
	}
}

// scanShard cannot know the shard's first unexpired block or its last one, so the node checks both ends of the page.
func (s *chainScan) scanShard() {
	shard, isPastColdHeight := uint64(s.query.GetShard()), s.coldHeight == 0
	s.scanRange(encodeKey(prefixShardIndex, shard, s.next), encodeKey(prefixShardIndex, shard+1), func(key []byte) bool {
		record, entry := s.getRecord(key)
		isInShard := uint64(entry.Header.Shard) == shard
		if record == nil || isInShard && uint64(entry.Header.Number) > s.next && isPastColdHeight {
			s.noteMissing(binary.BigEndian.Uint64(key[1:]))
			return false
		}
		isPastColdHeight = uint64(entry.Height) >= s.coldHeight
		return isInShard && uint64(entry.Header.Number) == s.next && s.addRecord(record, &entry)
	})
}

func (s *chainScan) searchTimestamp() {
	height := sort.Search(int(s.query.GetMaxHeight()), func(index int) bool {
		if uint64(index)+1 < s.coldHeight {
			return false
		}
		_, entry := s.requireRecord(uint64(index) + 1)
		return uint64(entry.Timestamp) > s.query.GetFrom()
	})
	if record, entry := s.getRecord(encodeKey(prefixRecord, uint64(height))); record != nil && s.reply.GetError() == "" {
		s.addRecord(record, &entry)
	}
}

// requireRecord is getRecord for a record without which the query has no answer.
func (s *chainScan) requireRecord(height uint64) (*wire.ChainRecord, block.Entry) {
	record, entry := s.getRecord(encodeKey(prefixRecord, height))
	if record == nil {
		s.noteMissing(height)
		s.reply.Error = fmt.Sprintf("the record of height %d is missing", height)
	}
	return record, entry
}

// getRecord returns nil and a zero entry if the record is missing.
func (s *chainScan) getRecord(key []byte) (record *wire.ChainRecord, entry block.Entry) {
	s.getValue(key, func(value []byte) bool {
		record, entry = s.decodeRecord(value)
		return true
	})
	return record, entry
}

func (s *chainScan) decodeRecord(value []byte) (record *wire.ChainRecord, entry block.Entry) {
	record = (&wire.ChainRecord{})
	if s.decodeMessage(value, record) {
		entry, s.err = block.DecodeEntry(record.GetEntry())
	}
	return record, entry
}

// addRecord reports whether the scan continues.
func (s *chainScan) addRecord(record *wire.ChainRecord, entry *block.Entry) bool {
	if uint64(entry.Height) > s.query.GetMaxHeight() {
		return false
	}
	s.replyBytes += proto.Size(record)
	if !s.query.GetWithProofs() {
		record.Proof = nil
	}
	s.reply.Records = append(s.reply.Records, record)
	s.next++
	if len(s.reply.GetRecords()) >= int(s.query.GetLimit()) {
		return false
	}
	s.reply.IsTruncated = s.replyBytes >= maxReplyBytes
	return !s.reply.GetIsTruncated()
}
