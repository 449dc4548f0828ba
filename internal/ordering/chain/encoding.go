package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Each encoding starts with FormatVersion and one of these kinds, and ends with a CRC-32C.
const (
	// kindFirstSnapshot is the snapshot of formats 1 and 2, which lacks the fields of appendAdditions.
	kindFirstSnapshot byte = iota + 1
	kindBlockEvent
	kindEpochEvent
	kindConfigEvent
	kindSnapshot
	kindClockEvent
	// kindClockSnapshot is kindSnapshot preceded by the view's Clock.
	kindClockSnapshot
)

// typicalElementBytes covers a pruned segment, or a credit with a short reference.
const typicalElementBytes = 40

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Encode returns the event's encoding, with the outbox segments pruned for which keep returns false.
// A nil keep prunes none.
func (e Event) Encode(keep func(destination block.ShardID) bool) []byte {
	buffer := append(make([]byte, 0, e.estimateSize(keep)), FormatVersion)
	switch {
	case e.Block != nil:
		buffer = e.Block.Outbox.AppendEncoding(e.Block.Entry.AppendEncoding(append(buffer, kindBlockEvent)), keep)
	case e.Epoch != nil:
		buffer = appendMessage(append(buffer, kindEpochEvent), e.Epoch)
	case e.Clock != nil:
		buffer = appendMessage(append(buffer, kindClockEvent), e.Clock)
	default:
		buffer = appendMessage(append(buffer, kindConfigEvent), e.Config)
	}
	return appendChecksum(buffer)
}

func (e Event) estimateSize(keep func(destination block.ShardID) bool) int {
	if e.Block == nil {
		return 0
	}
	// The extra element is for the version, the kind and the checksum.
	elementCount := len(e.Block.Outbox) + 1
	for index := range e.Block.Outbox {
		if segment := &e.Block.Outbox[index]; keep == nil || keep(segment.Destination) {
			elementCount += segment.Count
		}
	}
	return block.EntryBytes + elementCount*typicalElementBytes
}

// DecodeEvent is the inverse of Event.Encode. View.ApplyEvent checks the result against the chain.
func DecodeEvent(data []byte) (Event, error) {
	var event Event
	err := decodeChecksummed(data, func(reader *codec.Reader, kind byte) {
		switch kind {
		case kindBlockEvent:
			event.Block = &OrderedBlock{}
			event.Block.Entry.Decode(reader)
			event.Block.Outbox = block.ReadOutbox(reader)
		case kindEpochEvent:
			event.Epoch = &wire.EpochClaim{}
			readMessage(reader, event.Epoch)
		case kindConfigEvent:
			event.Config = &wire.Config{}
			readMessage(reader, event.Config)
		case kindClockEvent:
			event.Clock = &wire.ClockRecord{}
			readMessage(reader, event.Clock)
		default:
			reader.Failf("kind %d is not an event", kind)
		}
	})
	if err != nil {
		return Event{}, fmt.Errorf("decode chain event: %w", err)
	}
	return event, nil
}

// encodeSnapshot gives equal snapshots equal encodings.
func encodeSnapshot(view *View, inboxes map[block.ShardID][]queuedSegment) []byte {
	buffer := []byte{FormatVersion, kindSnapshot}
	if view.Clock != nil {
		buffer = appendMessage([]byte{FormatVersion, kindClockSnapshot}, view.Clock)
	}
	buffer = appendView(buffer, view)
	size := 0
	for _, segments := range inboxes {
		for index := range segments {
			size += binary.MaxVarintLen64 + len(segments[index].encoded)
		}
	}
	buffer = appendUvarints(slices.Grow(buffer, size), uint64(len(inboxes)))
	for _, shard := range slices.Sorted(maps.Keys(inboxes)) {
		buffer = appendUvarints(buffer, uint64(shard), uint64(len(inboxes[shard])))
		for _, segment := range inboxes[shard] {
			buffer = append(appendUvarints(buffer, uint64(segment.height)), segment.encoded...)
		}
	}
	return appendChecksum(appendAssets(buffer, view))
}

// assetsTag starts the end of a snapshot in which a shard has another asset than block.GenesisAsset.
const assetsTag = 1

func appendAssets(buffer []byte, view *View) []byte {
	if !slices.ContainsFunc(view.Shards, func(status ShardStatus) bool { return len(status.assets) > 0 }) {
		return buffer
	}
	buffer = append(buffer, assetsTag)
	for index := range view.Shards {
		status := &view.Shards[index]
		changes := status.assets.ListChangesFrom(nil)
		buffer = codec.AppendString(buffer, string(changes))
		changes.Visit(func(asset block.AssetID, _ block.AssetTotals) {
			buffer = status.closed.getSet(asset).appendEncoding(buffer)
		})
	}
	return buffer
}

func readAssets(reader *codec.Reader, view *View) {
	if tag := reader.ReadUint8(); tag != assetsTag {
		reader.Failf("section tag %d is unknown", tag)
	}
	for index := range view.Shards {
		status, changes := &view.Shards[index], block.ReadAssetChanges(reader)
		status.assets = status.assets.ApplyChanges(changes)
		changes.Visit(func(asset block.AssetID, totals block.AssetTotals) {
			status.closed = status.closed.putSet(asset, readAccountSet(reader, totals.AccountCount))
		})
	}
}

// DecodeSnapshot is the inverse of State.CaptureSnapshot.
func DecodeSnapshot(data []byte) (*Snapshot, error) {
	snapshot := &Snapshot{Inboxes: map[block.ShardID][]block.InboxSegment{}}
	err := decodeChecksummed(data, func(reader *codec.Reader, kind byte) {
		var clock *wire.ClockRecord
		if kind == kindClockSnapshot {
			clock, kind = &wire.ClockRecord{}, kindSnapshot
			readMessage(reader, clock)
		}
		if kind != kindSnapshot && kind != kindFirstSnapshot {
			reader.Failf("kind %d is not a snapshot", kind)
		}
		snapshot.View = readView(reader)
		if kind == kindSnapshot {
			readAdditions(reader, snapshot.View)
		}
		snapshot.View.Clock = clock
		shards := snapshot.View.Shards
		for range reader.ReadCount("inbox count", len(shards)) {
			shard := reader.ReadBounded("shard", len(shards)-1)
			snapshot.Inboxes[block.ShardID(shard)] = readInbox(reader, &shards[shard])
		}
		if reader.Offset() < len(data)-crc32.Size {
			readAssets(reader, snapshot.View)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("decode chain snapshot: %w", err)
	}
	return snapshot, nil
}

func readInbox(reader *codec.Reader, status *ShardStatus) []block.InboxSegment {
	segments, end := make([]block.InboxSegment, reader.ReadCount("segment count", math.MaxInt32)), status.InboxCursor
	for index := range segments {
		segments[index] = block.InboxSegment{Height: block.Height(reader.ReadUvarint()), Credits: block.ReadCredits(reader)}
		end += uint64(len(segments[index].Credits))
	}
	if end != status.InboxEnd {
		reader.Failf("inbox ends at credit %d, expected %d", end, status.InboxEnd)
	}
	return segments
}

func appendView(buffer []byte, view *View) []byte {
	buffer = append(append(buffer, view.ChainID[:]...), view.ChainHash[:]...)
	buffer = appendMessage(buffer, view.Config)
	buffer = appendUvarints(buffer, uint64(view.Height), uint64(view.Timestamp), uint64(len(view.Shards)))
	for index := range view.Shards {
		status := &view.Shards[index]
		buffer = codec.AppendString(buffer, status.Leader)
		for _, hash := range status.listHashes() {
			buffer = append(buffer, hash[:]...)
		}
		for _, value := range status.listIntegers() {
			buffer = appendUvarints(buffer, *value)
		}
	}
	return appendAdditions(buffer, view)
}

// appendAdditions appends the fields that format 3 adds to a view.
func appendAdditions(buffer []byte, view *View) []byte {
	for index := range view.Shards {
		status := &view.Shards[index]
		buffer = status.closed.getSet(block.GenesisAsset).appendEncoding(appendUvarints(buffer, status.TotalDebt))
		buffer = appendUvarints(buffer, uint64(len(status.Adopted)))
		for _, id := range status.Adopted {
			buffer = append(appendUvarints(buffer, uint64(id.Epoch), uint64(id.Number)), id.Hash[:]...)
		}
	}
	return buffer
}

func readAdditions(reader *codec.Reader, view *View) {
	for index := range view.Shards {
		status := &view.Shards[index]
		status.TotalDebt, status.closed = reader.ReadUvarint(), status.closed.putSet(block.GenesisAsset, readAccountSet(reader, status.AccountCount))
		for range reader.ReadCount("adopted block count", MaxAdoptedBlocks) {
			id := BlockID{Epoch: block.Epoch(reader.ReadUvarint()), Number: block.Number(reader.ReadUvarint())}
			reader.ReadFixed(id.Hash[:])
			status.Adopted = append(status.Adopted, id)
		}
	}
}

func readView(reader *codec.Reader) *View {
	view := &View{Config: &wire.Config{}}
	reader.ReadFixed(view.ChainID[:])
	reader.ReadFixed(view.ChainHash[:])
	readMessage(reader, view.Config)
	view.Height, view.Timestamp = block.Height(reader.ReadUvarint()), block.Timestamp(reader.ReadUvarint())
	view.Shards = make([]ShardStatus, reader.ReadCount("shard count", block.MaxShardCount))
	for index := range view.Shards {
		status := &view.Shards[index]
		status.Leader = string(reader.ReadBytes("leader name length", MaxNameBytes))
		for _, hash := range status.listHashes() {
			reader.ReadFixed(hash[:])
		}
		for _, value := range status.listIntegers() {
			*value = reader.ReadUvarint()
		}
	}
	if count := len(view.Config.GetPlacements()); count != len(view.Shards) {
		reader.Failf("config has %d placements for %d shards", count, len(view.Shards))
	}
	return view
}

func (s *ShardStatus) listHashes() []*block.Hash {
	return []*block.Hash{&s.Hash, &s.Root, &s.InboxHash}
}

func (s *ShardStatus) listIntegers() []*uint64 {
	return []*uint64{
		(*uint64)(&s.Epoch), &s.Incarnation, (*uint64)(&s.Number), (*uint64)(&s.Height),
		&s.AccountCount, &s.TotalMoney, &s.InboxCursor, &s.InboxEnd,
	}
}

func appendMessage(buffer []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		// Every message in the state was unmarshalled from a command or from the genesis file.
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return codec.AppendString(buffer, encoded)
}

func readMessage(reader *codec.Reader, message proto.Message) {
	if err := proto.Unmarshal(reader.ReadBytes("message length", MaxConfigBytes), message); err != nil {
		reader.Failf("unmarshal %T: %w", message, err)
	}
}

func appendChecksum(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, checksumTable))
}

func decodeChecksummed(data []byte, decode func(reader *codec.Reader, kind byte)) error {
	size := len(data) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(data[size:]) != crc32.Checksum(data[:size], checksumTable) {
		return errors.New("checksum does not match")
	}
	reader := codec.NewReader(data[:size])
	reader.ReadVersion(FormatVersion)
	decode(reader, reader.ReadUint8())
	return reader.Finish()
}
