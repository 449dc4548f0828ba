package block

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// The sizes of the encodings of a block without debt or closures. They are for sizing buffers.
const (
	HeaderBytes = 1 + 8*32 + 8*8 + 3
	EntryBytes  = HeaderBytes + 2*8 + 32
)

// MaxEntryBytes bounds an encoded entry.
const MaxEntryBytes = EntryBytes + 2*binary.MaxVarintLen64 + maxClosuresBytes + maxSectionsBytes

const maxClosuresBytes = MaxWeight * binary.MaxVarintLen32

// Header is what a proof covers and the orderers check. Counts and totals are those after the block. AccountCount,
// TotalMoney and TotalDebt describe GenesisAsset.
type Header struct {
	ChainID        Hash
	ParentHash     Hash // zero in block 1
	OldRoot        Hash
	NewRoot        Hash
	BodyHash       Hash
	OperationsRoot Hash
	InboxHash      Hash // see ExtendInboxHash
	OutboxRoot     Hash

	Shard        ShardID
	Epoch        Epoch
	Number       Number
	Timestamp    Timestamp // the ledger time at which every operation of the block ran
	AccountCount uint64
	TotalMoney   uint64 // the sum of the positive balances
	TotalDebt    uint64 // the sum of what overdrawn accounts owe
	InboxCursor  uint64 // the number of credits that the shard has ever consumed
	Weight       int    // see Body.Weight
	Format       Format
	Closures     Closures
	Assets       AssetChanges // needs Format5
	Rules        RulesID      // that of Body.Rules
}

// Closures lists the indexes of the accounts that a block closed, as varints. The header carries them to
// every node, whose leaders then refuse payments to those accounts.
type Closures string

// VisitIndexes calls visit for each account index. It stops at a malformed one, which Decode refuses.
func (c Closures) VisitIndexes(visit func(index uint64)) { _ = c.decodeIndexes(visit) }

// CheckIndexes returns an error unless every index is that of a created account.
func (c Closures) CheckIndexes(assets ShardAssets) (err error) {
	c.VisitIndexes(func(index uint64) {
		if !assets.HasIndex(index) {
			err = fmt.Errorf("closed account index is %d, but its asset has %d accounts", index, assets.Get(GetIndexAsset(index)).AccountCount)
		}
	})
	return err
}

func (c Closures) decodeIndexes(visit func(index uint64)) error {
	if c == "" {
		return nil
	}
	reader := codec.NewReader([]byte(c))
	for reader.Offset() < len(c) {
		if index := reader.ReadBounded("closed account index", 1<<accountIndexBits-1); reader.Err() == nil {
			visit(uint64(index))
		}
	}
	return reader.Err()
}

// ListClosures returns the value of Header.Closures.
func (b *Body) ListClosures(shardCount int) Closures {
	var encoded []byte
	for position := range b.Operations {
		if operation := &b.Operations[position]; operation.Kind == KindCloseAccount && operation.Result == ResultOK {
			encoded = binary.AppendUvarint(encoded, operation.From.Index(shardCount))
		}
	}
	return Closures(encoded)
}

func (h *Header) listHashes() [8]*Hash {
	return [...]*Hash{
		&h.ChainID, &h.ParentHash, &h.OldRoot, &h.NewRoot, &h.BodyHash, &h.OperationsRoot, &h.InboxHash, &h.OutboxRoot,
	}
}

// AppendEncoding appends the header's canonical encoding.
func (h *Header) AppendEncoding(buffer []byte) []byte {
	buffer = append(buffer, h.Format.getVersion())
	for _, hash := range h.listHashes() {
		buffer = append(buffer, hash[:]...)
	}
	buffer = appendUint64s(buffer, uint64(h.Shard), uint64(h.Weight), uint64(h.Epoch), uint64(h.Number),
		uint64(h.Timestamp), h.AccountCount, h.TotalMoney, h.InboxCursor)
	if h.Format < Format3 {
		return buffer
	}
	buffer = codec.AppendString(binary.AppendUvarint(buffer, h.TotalDebt), string(h.Closures))
	if h.Format >= Format5 {
		buffer = h.appendSections(buffer)
	}
	return buffer
}

// Decode overwrites the header with the next one of reader.
func (h *Header) Decode(reader *codec.Reader) {
	h.Format = readFormat(reader)
	h.decodeFields(reader)
}

func (h *Header) decodeFields(reader *codec.Reader) {
	for _, hash := range h.listHashes() {
		reader.ReadFixed(hash[:])
	}
	shard, weight := readUint64(reader), readUint64(reader)
	if shard >= MaxShardCount || weight > MaxWeight {
		reader.Failf("header has shard %d and weight %d, limits are %d and %d", shard, weight, MaxShardCount-1, MaxWeight)
	}
	h.Shard, h.Weight = ShardID(shard), int(weight)
	h.Epoch, h.Number, h.Timestamp = Epoch(readUint64(reader)), Number(readUint64(reader)), Timestamp(readUint64(reader))
	h.AccountCount, h.TotalMoney, h.InboxCursor = readUint64(reader), readUint64(reader), readUint64(reader)
	h.TotalDebt, h.Closures, h.Assets, h.Rules = 0, "", "", RulesID{}
	if h.Format >= Format3 {
		h.TotalDebt, h.Closures = reader.ReadUvarint(), Closures(reader.ReadBytes("closure bytes", maxClosuresBytes))
		if err := h.Closures.decodeIndexes(func(uint64) {}); err != nil {
			reader.Failf("closures: %w", err)
		}
	}
	if h.Format >= Format5 {
		h.readSections(reader)
	}
}

// Entry is an ordered header.
type Entry struct {
	Header Header
	Height Height
	// Timestamp is the time of ordering. It never decreases with Height.
	Timestamp Timestamp
	ChainHash Hash
}

// ExtendChainHash returns the chain hash at height. The chain hash at height 0 is the chain ID.
func ExtendChainHash(previous Hash, height Height, timestamp Timestamp, headerHash Hash) Hash {
	return extendHash(domainChain, previous, headerHash, uint64(height), uint64(timestamp))
}

// AppendEncoding appends the entry's encoding.
func (e *Entry) AppendEncoding(buffer []byte) []byte {
	return e.AppendChainFields(e.Header.AppendEncoding(buffer))
}

// AppendChainFields appends every field but Header.
func (e *Entry) AppendChainFields(buffer []byte) []byte {
	buffer = appendUint64s(buffer, uint64(e.Height), uint64(e.Timestamp))
	return append(buffer, e.ChainHash[:]...)
}

// Decode overwrites the entry with the next one of reader.
func (e *Entry) Decode(reader *codec.Reader) {
	e.Header.Decode(reader)
	e.DecodeChainFields(reader)
}

// DecodeChainFields is the inverse of AppendChainFields.
func (e *Entry) DecodeChainFields(reader *codec.Reader) {
	e.Height, e.Timestamp = Height(readUint64(reader)), Timestamp(readUint64(reader))
	reader.ReadFixed(e.ChainHash[:])
}

// DecodeEntry decodes a buffer that holds exactly one entry.
func DecodeEntry(data []byte) (Entry, error) {
	var entry Entry
	reader := codec.NewReader(data)
	entry.Decode(reader)
	if err := reader.Finish(); err != nil {
		return Entry{}, fmt.Errorf("decode chain entry: %w", err)
	}
	return entry, nil
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func readUint64(reader *codec.Reader) uint64 {
	var encoded [8]byte
	reader.ReadFixed(encoded[:])
	return binary.LittleEndian.Uint64(encoded[:])
}
