package store

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// stateObjectBytes is the size of each object of an exported state but the last.
const stateObjectBytes = 16 << 20

// snapshotDescriptor is the object that a wire.ShardSnapshot names. Nothing in it depends on the replica that wrote it.
type snapshotDescriptor struct {
	Version int
	ChainID string
	Shard   block.ShardID
	Number  block.Number
	// StateObjects hold the encoding of the state after block Number.
	StateObjects []string
	// Spans cover the blocks from 1 to Number.
	Spans [treeCount][]index.Span
	// Entry is the encoded entry of block Number, for when that block is lost. It is set only from cluster version 5 on.
	Entry []byte `json:",omitempty"`
}

// readDescriptor returns the descriptor of snapshot, which is empty if that has no block.
func readDescriptor(ctx context.Context, location Location, chainID block.Hash, snapshot *wire.ShardSnapshot) (*snapshotDescriptor, error) {
	descriptor, number := new(snapshotDescriptor), snapshot.GetNumber()
	if number == 0 {
		return descriptor, nil
	}
	data, err := location.ReadObject(ctx, snapshot.GetName())
	if err == nil {
		err = json.Unmarshal(data, descriptor)
	}
	switch {
	case err != nil:
	case descriptor.Version != formatVersion:
		err = fmt.Errorf("its format version is %d, but this release supports only %d", descriptor.Version, formatVersion)
	case descriptor.ChainID != chainID.String() || uint64(descriptor.Number) != number ||
		slices.ContainsFunc(descriptor.Spans[:], func(spans []index.Span) bool { return index.GetLastNumber(spans) != number }):
		err = fmt.Errorf("it describes block %d of chain %s, expected block %d of chain %s", descriptor.Number, descriptor.ChainID, number, chainID)
	}
	if err != nil {
		return nil, index.NewUnavailableError("read snapshot %s: %v", snapshot.GetName(), err)
	}
	return descriptor, nil
}

// ExportSnapshot uploads the state at the tip, and the index entries of the blocks after previous, which may be empty. It
// calls done on the loop, also if the store closes first. No error but damage affects the store.
func (s *Store) ExportSnapshot(previous *wire.ShardSnapshot, done func(*wire.ShardSnapshot, error)) {
	var snapshot *wire.ShardSnapshot
	var err error
	s.jobs.run(func() error {
		err = s.jobs.holdSlot(exportSlots, func(*jobSlot) (err error) {
			snapshot, err = s.WithContext(s.jobs.ctx).exportSnapshot(previous)
			return err
		})
		return nil
	}, func() {
		if errors.Is(err, ErrCorrupt) {
			s.jobs.reportError(err)
		}
		done(snapshot, err)
	})
}

func (s *Store) exportSnapshot(previous *wire.ShardSnapshot) (*wire.ShardSnapshot, error) {
	if tipNumber := uint64(s.Tip().Header.Number); tipNumber < previous.GetNumber() {
		return nil, fmt.Errorf("the replica has block %d, and the previous snapshot block %d", tipNumber, previous.GetNumber())
	} else if tipNumber == previous.GetNumber() && (tipNumber == 0 || !previous.GetIsIncomplete()) {
		return &wire.ShardSnapshot{Name: previous.GetName(), Number: tipNumber, Height: previous.GetHeight()}, nil
	}
	if missing := s.GetMissingHistoryNumber(); uint64(missing) > previous.GetNumber() {
		return nil, fmt.Errorf("the replica lacks the history up to block %d, and the previous snapshot has block %d", missing, previous.GetNumber())
	}
	descriptor, err := readDescriptor(s.ctx, s.options.Location, s.options.ChainID, previous)
	if err != nil {
		return nil, err
	}
	exported, entry, err := s.cloneVerifiedState()
	if err != nil {
		return nil, err
	}
	next := snapshotDescriptor{Number: entry.Header.Number, Spans: descriptor.Spans}
	if entry.Header.Format >= block.Format5 || previous.GetIsIncomplete() {
		next.Entry = entry.AppendEncoding(nil)
	}
	if next.StateObjects, err = s.writeStateObjects(exported, next.Number); err != nil {
		return nil, err
	}
	pace := s.newPacer(func() bool { return false })
	if previous.GetIsIncomplete() {
		err = s.completeLostSpans(&next, pace)
	}
	if err == nil && index.GetLastNumber(next.Spans[historyTree]) < uint64(next.Number) {
		err = s.exportEntries(&next, entry.Height, pace)
	}
	if err != nil {
		return nil, err
	}
	return s.options.writeDescriptor(s.ctx, next, entry.Height)
}

// completeLostSpans limits the lost spans of next to the cold blocks, and uploads the ID entries that the store keeps for those. Without
// them, a store that is installed from the location could not tell whether any random ID is new.
func (s *Store) completeLostSpans(next *snapshotDescriptor, pace index.Pace) error {
	cold := s.cold.Load()
	if cold.Number > next.Number {
		return fmt.Errorf("the blocks up to %d have become cold during the export of block %d", cold.Number, next.Number)
	}
	for tree, spans := range next.Spans {
		next.Spans[tree] = index.TrimLostSpans(spans, uint64(cold.Number), uint64(cold.Height))
	}
	if cold.IDKeyLimit == math.MaxUint64 && cold.getMissingNumber() == 0 {
		// All replicas descend from one result of InstallState, so none has those entries. Their ranges keep new IDs usable.
		for position := range next.Spans[idTree] {
			next.Spans[idTree][position].NarrowKeyRanges(cold.Spans[idTree])
		}
		return nil
	}
	return s.trees[idTree].ExportLocalEntries(next.Spans[idTree], func(entry *index.Entry) {
		entry.Values[1] = max(entry.Values[1], heightFlag) // This removes a checksum, and keeps a height.
	}, pace)
}

// exportEntries extends the spans of next to its block, which is at height.
func (s *Store) exportEntries(next *snapshotDescriptor, height block.Height, pace index.Pace) (err error) {
	// The history tree goes first, because the ID tree's entries take their heights from it.
	converter := entryConverter{firstNumber: index.GetLastNumber(next.Spans[historyTree]) + 1}
	export := index.Export{
		Previous: next.Spans[historyTree], LastNumber: uint64(next.Number), LastHeight: uint64(height),
		LocalKeys: &index.KeyRange{First: firstSegmentKey, Last: math.MaxUint64},
		Convert:   converter.convertHistoryEntry, Attachments: next.StateObjects, Pace: pace,
	}
	if next.Spans[historyTree], err = s.trees[historyTree].ExportEntries(export); err != nil {
		return err
	}
	if err := converter.checkBlocks(next.Number); err != nil {
		return err
	}
	export.Previous, export.Convert, export.Attachments, export.LocalKeys = next.Spans[idTree], converter.convertIDEntry, nil, nil
	next.Spans[idTree], err = s.trees[idTree].ExportEntries(export)
	return err
}

// writeDescriptor completes and stores descriptor, whose block is at height.
func (o *Options) writeDescriptor(ctx context.Context, descriptor snapshotDescriptor, height block.Height) (*wire.ShardSnapshot, error) {
	descriptor.Version, descriptor.ChainID, descriptor.Shard = formatVersion, o.ChainID.String(), o.Shard
	data, err := json.Marshal(descriptor)
	if err != nil {
		return nil, err
	}
	name, err := o.Location.WriteObject(ctx, fmt.Sprintf("%ssnapshot-%d", o.getObjectPrefix(), descriptor.Number), data)
	return &wire.ShardSnapshot{Name: name, Number: uint64(descriptor.Number), Height: uint64(height)}, err
}

func (o *Options) getObjectPrefix() string { return fmt.Sprintf("shards/%04d/", o.Shard) }

func (s *Store) writeStateObjects(exported *state.State, number block.Number) ([]string, error) {
	objects := objectWriter{ctx: s.ctx, location: s.options.Location, prefix: fmt.Sprintf("%sstate-%d", s.options.getObjectPrefix(), number)}
	writer := bufio.NewWriterSize(&objects, min(stateObjectBytes, int(exported.ListAssets().CountAccounts())*32+4096))
	_, err := exported.WriteTo(writer)
	err = errors.Join(err, writer.Flush())
	return objects.names, err
}

// objectWriter stores the data of each call as objects of at most stateObjectBytes.
type objectWriter struct {
	ctx      context.Context
	location Location
	prefix   string
	names    []string
}

func (w *objectWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, stateObjectBytes) {
		name, err := w.location.WriteObject(w.ctx, w.prefix, part)
		if err != nil {
			return 0, err
		}
		w.names = append(w.names, name)
	}
	return len(data), nil
}

// entryConverter replaces the values that refer to the local log.
type entryConverter struct {
	firstNumber uint64
	// heights has the height of each block from firstNumber, and blockEntryCount counts those blocks' entries.
	heights         []uint64
	blockEntryCount int
}

func (c *entryConverter) convertHistoryEntry(entry *index.Entry) {
	if entry.Key != firstBlockKey+c.firstNumber+uint64(len(c.heights)) {
		return
	}
	c.blockEntryCount++
	if c.blockEntryCount%blockEntryCount == 0 {
		c.heights = append(c.heights, entry.Values[0])
	} else {
		entry.Values[0] = 0 // The position of the body or the commit; see blockInfo.appendEntries.
	}
}

// skipLostBlocks passes the blocks that follow the converted ones in spans without a table.
func (c *entryConverter) skipLostBlocks(spans []index.Span) {
	for _, span := range spans {
		if next := c.firstNumber + uint64(len(c.heights)); !span.HasTable() && span.FirstNumber <= next && next <= span.LastNumber {
			*c = entryConverter{firstNumber: span.LastNumber + 1}
		}
	}
}

// checkBlocks fails unless the converted entries describe every block up to last.
func (c *entryConverter) checkBlocks(last block.Number) error {
	if next := c.firstNumber + uint64(len(c.heights)); next != uint64(last)+1 {
		return fmt.Errorf("the index lacks block %d", next)
	}
	return nil
}

func (c *entryConverter) convertIDEntry(entry *index.Entry) {
	entry.Values[1] = heightFlag | c.heights[entry.Number-c.firstNumber]
}
