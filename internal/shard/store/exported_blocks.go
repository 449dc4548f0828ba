package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// ExportedBlock is an ordered block from the location. Body matches Entry, and must not be modified.
type ExportedBlock struct {
	Entry block.Entry
	Body  []byte
}

// ReadExportedBlocks returns up to limit of the blocks that snapshot covers, from block first, which may be above the
// store's tip. It requires WithContext, and each of its errors is ErrUnavailable.
func (s *Store) ReadExportedBlocks(snapshot *wire.ShardSnapshot, first block.Number, limit int) ([]ExportedBlock, error) {
	descriptor, err := readDescriptor(s.ctx, s.options.Location, s.options.ChainID, snapshot)
	if err != nil || first > descriptor.Number {
		return nil, err
	}
	options := s.options.getTreeOptions(historyTree, s.catalog.seed)
	options.MemtableEntries = 0
	tree, _ := index.Open(options, nil, index.Cold{Number: uint64(descriptor.Number), KeyLimit: math.MaxUint64, Spans: descriptor.Spans[historyTree]}) // It opens no file.
	exported := Store{content: s.content, ctx: s.ctx, trees: [treeCount]*index.Tree{historyTree: tree.WithContext(s.ctx)}}
	blocks := make([]ExportedBlock, min(limit, int(descriptor.Number-first)+1))
	err = s.ForEachRead(len(blocks), func(position int) error {
		number := first + block.Number(position)
		info, err := exported.getBlockInfo(number)
		if err == nil {
			blocks[position].Entry, blocks[position].Body, err = s.readColdBlock(number, info.height)
		}
		return err
	})
	if err != nil {
		return nil, index.NewUnavailableError("read blocks from %d of snapshot %s: %v", first, snapshot.GetName(), err)
	}
	return blocks, nil
}

// ReadUploadedBlocks returns the blocks of the longest prefix of entries that the location has, or ErrUnavailable if that
// is empty. It needs no snapshot, and requires WithContext.
func (s *Store) ReadUploadedBlocks(entries []block.Entry) ([]ExportedBlock, error) {
	blocks, errs := make([]ExportedBlock, len(entries)), make([]error, len(entries))
	_ = s.ForEachRead(len(entries), func(position int) error { // An error of a later block must not end the earlier reads.
		expected := &entries[position]
		entry, body, err := s.options.Location.ReadUploadedBlock(s.ctx, expected.Height)
		if err == nil && entry.Header.BodyHash != expected.Header.BodyHash {
			err = fmt.Errorf("the body has hash %s, expected %s", entry.Header.BodyHash, expected.Header.BodyHash)
		}
		blocks[position], errs[position] = ExportedBlock{Entry: *expected, Body: body}, err
		return nil
	})
	switch failed := slices.IndexFunc(errs, func(err error) bool { return err != nil }); {
	case failed == 0:
		return nil, index.NewUnavailableError("read height %d: %v", entries[0].Height, errs[0])
	case failed > 0:
		return blocks[:failed], nil
	}
	return blocks, nil
}
