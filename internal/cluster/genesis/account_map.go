package genesis

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/tools/csv/csvoutput"
)

var textBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// assignedChunk is a chunk with the account index of its first row on each shard.
type assignedChunk struct {
	*chunk
	nextIndexes []uint64
}

// writeAccountMap assigns account IDs in file order, and returns each shard's rows by account index.
func (m *importer) writeAccountMap(ctx context.Context, groupShards []block.ShardID) ([][]*row, error) {
	shardRows := make([][]*row, m.ShardCount)
	for shard := range shardRows {
		shardRows[shard] = make([]*row, 0, m.groupSizes[shard])
	}
	assignChunks := func(yield func(assignedChunk) bool) {
		for _, current := range m.chunks {
			assigned := assignedChunk{chunk: current, nextIndexes: make([]uint64, m.ShardCount)}
			for shard, rows := range shardRows {
				assigned.nextIndexes[shard] = uint64(len(rows))
			}
			if !yield(assigned) {
				return
			}
			for index := range current.rows {
				shard := groupShards[current.rows[index].group]
				shardRows[shard] = append(shardRows[shard], &current.rows[index])
			}
			m.reportProgress("Assigned %d account IDs\n", current)
		}
	}
	formatChunk := func(c assignedChunk) *bytes.Buffer { return c.formatAccountIDs(groupShards) }
	return shardRows, disk.WriteFile(vfs.Default, filepath.Join(m.OutputDirectory, AccountMapFile), func(writer io.Writer) error {
		if _, err := io.WriteString(writer, "reference,id\n"); err != nil {
			return err
		}
		return mapInOrder(ctx, assignChunks, formatChunk, func(text *bytes.Buffer) error {
			defer textBufferPool.Put(text)
			_, err := text.WriteTo(writer)
			return err
		})
	})
}

func (c assignedChunk) formatAccountIDs(groupShards []block.ShardID) *bytes.Buffer {
	text := textBufferPool.Get().(*bytes.Buffer)
	text.Reset()
	writer := csv.NewWriter(text)
	for index := range c.rows {
		account := &c.rows[index]
		shard := groupShards[account.group]
		id := block.NewAccountID(shard, c.nextIndexes[shard], len(c.nextIndexes))
		c.nextIndexes[shard]++
		// A bytes.Buffer returns no error.
		_ = writer.Write([]string{csvoutput.EscapeFormula(string(c.getReference(account))), strconv.FormatUint(uint64(id), 10)})
	}
	writer.Flush()
	return text
}
