package storage

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrGap means that a record or its index entry is missing between the cold height and the complete height. Pebble
// silently forgets a table whose MANIFEST record is damaged. The other records are intact, so it is not an ErrCorrupt.
var ErrGap = errors.New("the stored chain has a gap")

// VerifyRecords reads up to limit records from the height first, or from the cold height, and their index entries. It
// returns the height at which to continue, or 0 after the complete height.
func (c *Chain) VerifyRecords(first block.Height, limit uint32) (next block.Height, err error) {
	_, err = c.runScan(&wire.ChainQuery{From: uint64(first), Limit: limit}, func(s *chainScan) {
		s.next, s.query.MaxHeight = max(s.next, s.coldHeight), s.completeHeight
		s.scanHeights()
		for _, record := range s.reply.GetRecords() {
			entry, _ := block.DecodeEntry(record.GetEntry()) // The scan has decoded it.
			indexKey := encodeKey(prefixShardIndex, uint64(entry.Header.Shard), uint64(entry.Header.Number))
			if !s.getValue(indexKey, func(key []byte) bool { return bytes.Equal(key, encodeKey(prefixRecord, uint64(entry.Height))) }) {
				s.noteMissing(uint64(entry.Height))
			}
		}
		if s.next <= s.completeHeight {
			next = block.Height(s.next)
		}
	})
	return next, err
}

// runScan calls visit with a scan of one consistent view, and returns that scan's reply.
func (c *Chain) runScan(query *wire.ChainQuery, visit func(*chainScan)) (*wire.ChainReply, error) {
	scan := &chainScan{query: query, reply: &wire.ChainReply{RequestId: query.GetRequestId()}, next: max(query.GetFrom(), 1)}
	err := c.readSnapshot(func(r *reader) {
		completeHeight, expiry := new(wrapperspb.UInt64Value), new(wire.HistoryConfig)
		r.getMessage(encodeKey(prefixCompleteHeight), completeHeight)
		r.getMessage(encodeKey(prefixExpiry), expiry)
		scan.reader, scan.coldHeight, scan.completeHeight = r, expiry.GetColdHeight(), completeHeight.GetValue()
		visit(scan)
	})
	if err == nil && scan.missingHeight != 0 {
		err = fmt.Errorf("%w at or below height %d, although it was complete up to %d", ErrGap, scan.missingHeight, scan.completeHeight)
	}
	return scan.reply, err
}

// noteMissing records a gap if the record or index entry of height must exist.
func (s *chainScan) noteMissing(height uint64) {
	if height >= max(s.coldHeight, 1) && height <= s.completeHeight {
		s.missingHeight = height
	}
}
