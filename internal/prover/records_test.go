package prover

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestStoreKeepsTheNewestRecordsOfEachShard(t *testing.T) {
	var store RecordStore
	putProof := func(shard block.ShardID, index int) uint64 {
		record := NewJobRecord(shard, []block.Hash{{byte(shard), byte(index)}}, 1)
		store.PutRecord(CopyJobRecord(record, nil, []byte{1}))
		return record.GetId()
	}
	otherShardID, oldestID, secondID := putProof(1, 0), putProof(0, 0), putProof(0, 1)
	for index := 1; index <= MaxShardRecords; index++ {
		putProof(0, index)
	}
	if store.GetProof(oldestID) != nil || store.GetProof(secondID) == nil || store.GetProof(otherShardID) == nil || len(store.records) != MaxShardRecords+1 {
		t.Errorf("the store has %d records, expected all but the oldest of shard 0", len(store.records))
	}
}

func TestMergeProgress(t *testing.T) {
	for name, test := range map[string]struct {
		update      *wire.ProofProgress
		expectedLog string
		expectsGap  bool
	}{
		"continuation": {&wire.ProofProgress{Fraction: 0.5, LogOffset: 2, Log: []byte("cd")}, "abcd", false},
		"overlap":      {&wire.ProofProgress{Fraction: 0.5, LogOffset: 1, Log: []byte("bcd")}, "abcd", false},
		"older":        {&wire.ProofProgress{Fraction: 0.1, Log: []byte("a")}, "ab", false},
		"shorter log":  {&wire.ProofProgress{Fraction: 0.5}, "ab", false},
		"gap":          {&wire.ProofProgress{Fraction: 0.5, LogOffset: 3, Log: []byte("d")}, "ab", true},
	} {
		merged, hasGap := MergeProgress(&wire.ProofProgress{Fraction: 0.25, Log: []byte("ab")}, test.update)
		if string(merged.GetLog()) != test.expectedLog || merged.GetLogOffset() != 0 || hasGap != test.expectsGap {
			t.Errorf("%s: the result is %v and hasGap is %t, expected log %q", name, merged, hasGap, test.expectedLog)
		}
	}
}
