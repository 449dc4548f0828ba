package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestExpiredRecordsLeaveNoKeyAndNoWrongAnswer(t *testing.T) {
	const shardCount, lastHeight, coldHeight = 3, 30, 20
	chain := openStorage(t, vfs.NewMem()).Chain
	var records []*wire.ChainRecord
	for index := range lastHeight {
		entry := block.Entry{Height: block.Height(index + 1), Timestamp: block.Timestamp(10 * (index + 1))}
		entry.Header.Shard, entry.Header.Number = block.ShardID(index%2), block.Number(index/2+1) // Shard 2 has no block.
		records = append(records, &wire.ChainRecord{Entry: entry.AppendEncoding(nil), Config: &wire.Config{Version: 1}})
	}
	requireNoError(t, chain.Write(records, lastHeight, true))
	for _, height := range []uint64{7, coldHeight} {
		requireNoError(t, chain.DeleteExpired(&wire.HistoryConfig{ColdHeight: height}, shardCount))
	}
	keyCount := 0
	requireNoError(t, chain.readSnapshot(func(r *reader) { r.scanRange(nil, nil, func([]byte) bool { keyCount++; return true }) }))
	if expiry, err := chain.LoadExpiry(); err != nil || expiry.GetColdHeight() != coldHeight || keyCount != 2*(lastHeight-coldHeight+1)+2 {
		t.Fatalf("%d keys remain with expiry %v and error %v, expected 2 for each height from %d and 2 others", keyCount, expiry, err, coldHeight)
	}
	for _, test := range []struct {
		query *wire.ChainQuery
		// expected is nil for a refusal.
		expected []block.Height
	}{
		{&wire.ChainQuery{From: 19}, nil},
		{&wire.ChainQuery{From: 20}, []block.Height{20, 21}},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_TIMESTAMP, From: 199}, nil},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_TIMESTAMP, From: 200}, []block.Height{20}},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_TIMESTAMP, From: 255}, []block.Height{25}},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_SHARD, From: 10}, []block.Height{}},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_SHARD, From: 11}, []block.Height{21, 23}},
		{&wire.ChainQuery{Kind: wire.ChainQuery_KIND_SHARD, Shard: 1, From: 10}, []block.Height{20, 22}},
	} {
		test.query.MaxHeight, test.query.Limit = lastHeight, 2
		reply, err := chain.Query(test.query)
		var heights []block.Height
		for _, record := range reply.GetRecords() {
			entry, _ := block.DecodeEntry(record.GetEntry())
			heights = append(heights, entry.Height)
		}
		if err != nil || !slices.Equal(heights, test.expected) || (reply.GetError() != "") != (test.expected == nil) {
			t.Errorf("query %v gives the heights %v, refusal %q and error %v, expected %v", test.query, heights, reply.GetError(), err, test.expected)
		}
	}
}

// BenchmarkChainWithExpiry prints the size of a chain that keeps 10 minutes of the peak: 256 blocks a second, of 234 transfers each.
func BenchmarkChainWithExpiry(b *testing.B) {
	const shardCount, blocksPerSecond, retainedBlocks, proofBytes = 64, 256, 600 * 256, 200
	data, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), Name: "orderer-1"})
	requireNoError(b, err)
	defer func() { requireNoError(b, data.Close()) }()
	var maxBytes uint64
	for height, reportHeight := 0, 85_500; reportHeight < 10_000_000; {
		records := make([]*wire.ChainRecord, blocksPerSecond)
		for index := range records {
			height++
			entry := block.Entry{Height: block.Height(height), Header: block.Header{Shard: block.ShardID(height % shardCount), Number: block.Number(height/shardCount + 1)}}
			records[index] = &wire.ChainRecord{Entry: entry.AppendEncoding(nil), Proof: make([]byte, proofBytes)}
		}
		requireNoError(b, data.Chain.Write(records, block.Height(height), false))
		if height > retainedBlocks && height%(retainedBlocks/8) == 0 {
			requireNoError(b, data.Chain.DeleteExpired(&wire.HistoryConfig{ColdHeight: uint64(height - retainedBlocks)}, shardCount))
			// The writes are hundreds of times faster than real ones, which leave time for every compaction.
			for time.Sleep(20 * time.Millisecond); data.Chain.pebble.Metrics().Compact.NumInProgress > 0; {
				time.Sleep(time.Millisecond)
			}
			maxBytes = max(maxBytes, data.Chain.pebble.Metrics().DiskSpaceUsage())
		}
		if height >= reportHeight {
			b.Logf("%d million transfers: %d MB, at most %d MB since the last line", height*234/1e6, data.Chain.pebble.Metrics().DiskSpaceUsage()/1e6, maxBytes/1e6)
			maxBytes = 0
			reportHeight = reportHeight * 3163 / 1000
		}
	}
}
