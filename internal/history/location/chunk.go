package location

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// A chunk is a pollardv1.ListRawBlocksResponse. It starts with a field that the message does not define, the offset
// table, with which two range reads fetch and verify any of its blocks:
//
//	for each block: the offset of its field's end (4) | the field's CRC-32C (4)
//	the CRC-32C of all bytes before (4)
const (
	offsetTableField = 15
	blocksField      = 1
	tableRowBytes    = 8
	checksumBytes    = 4

	// MaxChunkBytes is about the size of the largest chunk that any release writes.
	MaxChunkBytes = 12 << 20
)

func (s *Span) countBlocks() int { return int(s.Last - s.First + 1) }

// getTableEnd returns the offset of the first block in a chunk of blockCount blocks.
func getTableEnd(blockCount int) int {
	return protowire.SizeTag(offsetTableField) + protowire.SizeBytes(blockCount*tableRowBytes+checksumBytes)
}

func encodeChunk(blocks []*pollardv1.RawBlock) (data []byte, err error) {
	tableEnd := getTableEnd(len(blocks))
	data = make([]byte, tableEnd, tableEnd+proto.Size(&pollardv1.ListRawBlocksResponse{Blocks: blocks}))
	table := protowire.AppendTag(nil, offsetTableField, protowire.BytesType)
	table = protowire.AppendVarint(table, uint64(len(blocks)*tableRowBytes+checksumBytes))
	for _, raw := range blocks {
		start := len(data)
		data = protowire.AppendVarint(protowire.AppendTag(data, blocksField, protowire.BytesType), uint64(proto.Size(raw)))
		if data, err = (proto.MarshalOptions{}).MarshalAppend(data, raw); err != nil {
			return nil, err
		}
		table = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(table, uint32(len(data))), disk.ComputeChecksum(0, data[start:]))
	}
	copy(data, binary.LittleEndian.AppendUint32(table, disk.ComputeChecksum(0, table)))
	return data, nil
}

// decodeBlocks decodes a whole chunk, or the fields of some of its blocks.
func decodeBlocks(data []byte, expectedCount int) ([]*pollardv1.RawBlock, error) {
	var content pollardv1.ListRawBlocksResponse
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &content); err != nil {
		return nil, err
	}
	if count := len(content.GetBlocks()); count != expectedCount {
		return nil, fmt.Errorf("it has %d blocks, expected %d", count, expectedCount)
	}
	return content.GetBlocks(), nil
}

// ReadChunk returns all blocks of a chunk, after checking the object's hash.
func (h *Head) ReadChunk(ctx context.Context, chunk Span) ([]*pollardv1.RawBlock, error) {
	if chunk.IsLost {
		return nil, h.findLostRange(chunk)
	}
	data, err := readObject(ctx, h.objects, chunk.Name)
	if err != nil {
		return nil, err
	}
	blocks, err := decodeBlocks(data, chunk.countBlocks())
	if err != nil {
		return nil, newDamageError(h.objects, chunk.Name, "%v", err)
	}
	return blocks, nil
}

// writeChunk stores blocks, and completes chunk, which has their heights.
func writeChunk(ctx context.Context, objects objectstore.Store, chunk *Span, blocks []*pollardv1.RawBlock) error {
	return writeChunkWithPrefix(ctx, objects, formatHeightPrefix("blocks", uint64(chunk.First)), chunk, blocks)
}

func writeChunkWithPrefix(ctx context.Context, objects objectstore.Store, prefix string, chunk *Span, blocks []*pollardv1.RawBlock) error {
	data, err := encodeChunk(blocks)
	if err != nil {
		return err
	}
	chunk.Size, chunk.TableChecksum = len(data), chunk.getTableChecksum(data)
	chunk.Name, err = writeObject(ctx, objects, prefix, data)
	return err
}

// readUnlistedChunk returns the span, the blocks and the last entry of a chunk of which only the name is known.
func readUnlistedChunk(ctx context.Context, objects objectstore.Store, object listedObject) (chunk Span, _ []*pollardv1.RawBlock, last block.Entry, _ error) {
	data, err := readObject(ctx, objects, object.name)
	if err != nil {
		return chunk, nil, last, err
	}
	var content pollardv1.ListRawBlocksResponse
	if proto.Unmarshal(data, &content) != nil || len(content.GetBlocks()) == 0 {
		return chunk, nil, last, newDamageError(objects, object.name, "it is not a chunk")
	}
	count := len(content.GetBlocks())
	last, err = block.DecodeEntry(content.GetBlocks()[count-1].GetEntry())
	if err != nil {
		return chunk, nil, last, newDamageError(objects, object.name, "%v", err)
	}
	chunk = Span{Name: object.name, First: object.height, Last: object.height + block.Height(count) - 1, LastTime: last.Timestamp}
	// A chunk of format 1 has no offset table.
	if field, _, _ := protowire.ConsumeTag(data); field == offsetTableField && len(data) >= getTableEnd(count) {
		chunk.Size, chunk.TableChecksum = len(data), chunk.getTableChecksum(data)
	}
	return chunk, content.GetBlocks(), last, nil
}

// offsetTable is the start of a chunk, up to its first block.
type offsetTable struct {
	data       []byte
	blockCount int
}

// getTableChecksum returns the checksum that is stored in data, which starts with the chunk's offset table.
func (s *Span) getTableChecksum(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data[getTableEnd(s.countBlocks())-checksumBytes:])
}

func (s *Span) verifyOffsetTable(data []byte) error {
	checksum := disk.ComputeChecksum(0, data[:len(data)-checksumBytes])
	if checksum != s.getTableChecksum(data) || s.TableChecksum != 0 && checksum != s.TableChecksum {
		return errors.New("the checksum of its offset table does not match")
	}
	return nil
}

// checkBlockHeight returns an error unless raw has the expected height. A chunk's checksums also hold for another chunk's bytes.
func checkBlockHeight(raw *pollardv1.RawBlock, expected block.Height) error {
	entry, err := block.DecodeEntry(raw.GetEntry())
	if err == nil && entry.Height != expected {
		return fmt.Errorf("it has a block of height %d, expected %d", entry.Height, expected)
	}
	return err
}

func (t offsetTable) getRow(index int) []byte {
	return t.data[len(t.data)-checksumBytes-(t.blockCount-index)*tableRowBytes:]
}

// getOffset returns the start of the block at index, which may be blockCount.
func (t offsetTable) getOffset(index int) int {
	if index == 0 {
		return len(t.data)
	}
	return int(binary.LittleEndian.Uint32(t.getRow(index - 1)))
}

// verifyBlocks checks data, which holds the blocks from index first up to end.
func (t offsetTable) verifyBlocks(data []byte, first, end int) error {
	for index, base := first, t.getOffset(first); index < end; index++ {
		if disk.ComputeChecksum(0, data[t.getOffset(index)-base:t.getOffset(index+1)-base]) != binary.LittleEndian.Uint32(t.getRow(index)[4:]) {
			return fmt.Errorf("the checksum of its block %d does not match", index)
		}
	}
	return nil
}
