package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// The first bytes of this package's hash preimages. They differ from block's domains.
const (
	domainState         = 0x30
	domainPrivateFields = 0x31
	domainLongRecord    = 0x32
	domainUpperRange    = 0x33
	domainUpperRanges   = 0x34
)

// dimensions is the part of a summary that locates an account, and the only part that evidence shows.
type dimensions struct {
	shard          block.ShardID
	shardCount     int
	accountCount   uint64
	extensionCount uint64
	ranges         accountRanges
}

// The numbers of extensions and of ranges are the upper halves of the first two words, so a state without any has
// the encoding and the root of format 1. These are their positions in the encoding.
const (
	extensionCountOffset = 4
	rangeCountOffset     = 12
)

func (d *dimensions) appendEncoding(buffer []byte) []byte {
	return d.ranges.appendEncoding(appendWords(buffer,
		d.extensionCount<<32|uint64(d.shard), uint64(len(d.ranges))<<32|uint64(d.shardCount), d.accountCount))
}

func (d *dimensions) decode(reader *codec.Reader) {
	first := readWord(reader, "shard and extension count", math.MaxUint64)
	d.shard, d.extensionCount = block.ShardID(first), first>>32
	counts := readWord(reader, "shard count", math.MaxUint64)
	d.shardCount = int(uint32(counts))
	d.accountCount = readWord(reader, "account count", MaxAccountCount)
	d.ranges = readAccountRanges(reader, counts>>32)
	if d.extensionCount > d.accountCount {
		reader.Failf("extension count is %d, above the account count of %d", d.extensionCount, d.accountCount)
	}
	if int(d.shard) >= d.shardCount || d.shardCount > block.MaxShardCount {
		reader.Failf("shard count is %d for shard %d, expected %d to %d", d.shardCount, d.shard, d.shard+1, block.MaxShardCount)
	}
}

// hashRoot returns the state root. privateHash is a result of hashPrivateFields, and upperHash one of hashUpperRanges.
func (d *dimensions) hashRoot(accountsRoot, extensionsRoot merkle.Hash, privateHash block.Hash, upperHash []byte) block.Hash {
	buffer := append(make([]byte, 0, 192), domainState)
	buffer = d.appendEncoding(append(append(buffer, accountsRoot[:]...), privateHash[:]...))
	if d.extensionCount > 0 {
		buffer = append(buffer, extensionsRoot[:]...)
	}
	return sha256.Sum256(append(buffer, upperHash...))
}

// summary is the part of a state that lies outside its trees. Use clone to copy that of a state that may change.
type summary struct {
	dimensions
	saltKey SaltKey
	// holdSlotCount counts open and free slots. The free ones form a stack whose top is freeHoldSlot
	// (0 if empty), so a prover can check which slot a new hold gets.
	holdSlotCount uint64
	freeHoldSlot  uint64
	// balanceSums is that of block.GenesisAsset.
	balanceSums
	upperRanges []upperRange
	inboxCursor uint64
	// inboxHeight is the height of the last consumed segment, so a prover can refuse a repeated one.
	inboxHeight block.Height
	inboxHash   block.Hash
	timestamp   block.Timestamp
	// lastCounterSerial is the greatest element of any CounterSerials.
	lastCounterSerial uint64
	// lostHeight is the result of GetLostHeight.
	lostHeight block.Height
	// rules are those of the last block that had any. hasRules is set with them, and while they are being decoded.
	rules    *block.LimitRules
	hasRules bool
}

// summaryBytes is the size of an encoded summary without ranges and extensions. With extensions, totalDebt follows.
const summaryBytes = 9*8 + len(block.Hash{}) + len(SaltKey{})

func (s *summary) appendEncoding(buffer []byte) []byte {
	buffer = appendWords(s.dimensions.appendEncoding(buffer),
		s.holdSlotCount, s.freeHoldSlot, s.totalMoney, s.inboxCursor, uint64(s.inboxHeight), uint64(s.timestamp))
	buffer = append(append(buffer, s.inboxHash[:]...), s.saltKey[:]...)
	if s.extensionCount > 0 {
		buffer = appendWords(buffer, s.totalDebt)
	}
	return buffer
}

func (s *summary) decode(reader *codec.Reader) {
	s.dimensions.decode(reader)
	s.holdSlotCount = readWord(reader, "hold slot count", merkle.MaxLeafCount)
	s.freeHoldSlot = readWord(reader, "free hold slot", s.holdSlotCount)
	s.totalMoney = readWord(reader, "total money", block.MaxAmount)
	s.inboxCursor = readWord(reader, "inbox cursor", math.MaxUint64)
	s.inboxHeight = block.Height(readWord(reader, "inbox height", math.MaxUint64))
	s.timestamp = block.Timestamp(readWord(reader, "timestamp", math.MaxUint64))
	reader.ReadFixed(s.inboxHash[:])
	reader.ReadFixed(s.saltKey[:])
	if s.extensionCount > 0 {
		s.totalDebt = readWord(reader, "total debt", block.MaxAmount)
	}
}

// The words of the summary's long record, which has what appendEncoding lacks. Add new ones at the end.
const (
	// totalDebtWord is set in a state without extensions.
	totalDebtWord = iota
	counterSerialWord
	upperRangeCountWord
	hasRulesWord
	lostHeightWord
	summaryWordCount
)

// appendLongRecord appends nothing if every word is 0, as in each state before Format5.
func (s *summary) appendLongRecord(buffer []byte) []byte {
	words := [summaryWordCount]uint64{upperRangeCountWord: uint64(len(s.upperRanges)), lostHeightWord: uint64(s.lostHeight)}
	if s.extensionCount == 0 {
		words[totalDebtWord] = s.totalDebt
	}
	words[counterSerialWord], words[hasRulesWord] = s.lastCounterSerial, selectBit(s.hasRules, 1)
	if words == [summaryWordCount]uint64{} {
		return buffer
	}
	return appendSparseWords(buffer, words[:])
}

// decodeLongRecord completes decode.
func (s *summary) decodeLongRecord(long []byte) error {
	if len(long) == 0 {
		return nil
	}
	var words [summaryWordCount]uint64
	if err := decodeSparseWords(long, words[:]); err != nil {
		return fmt.Errorf("decode the summary's long record: %w", err)
	}
	if s.extensionCount == 0 {
		s.totalDebt = words[totalDebtWord]
	}
	s.lastCounterSerial, s.hasRules, s.lostHeight = words[counterSerialWord], words[hasRulesWord] != 0, block.Height(words[lostHeightWord])
	s.upperRanges = make([]upperRange, min(words[upperRangeCountWord], block.MaxAssetCount))
	if s.totalDebt > block.MaxAmount || !bytes.Equal(s.appendLongRecord(nil), long) {
		return fmt.Errorf("the summary's long record %x is not canonical, or its total debt is out of range", long)
	}
	return nil
}

// hashPrivateFields commits to everything but the accounts and their extensions. saltKey is in the preimage, so it hides the rest.
func (s *summary) hashPrivateFields(holdsRoot merkle.Hash) block.Hash {
	buffer := append(make([]byte, 0, 256), domainPrivateFields)
	buffer = s.appendUpperRanges(s.appendLongRecord(s.appendEncoding(append(buffer, holdsRoot[:]...))))
	if s.hasRules {
		hash := s.rules.GetID().Hash
		buffer = append(buffer, hash[:]...)
	}
	return sha256.Sum256(buffer)
}

// combineRoots returns the state root. roots has the root of each of State.listArrays.
func (s *summary) combineRoots(roots []merkle.Hash) block.Hash {
	accounts, holds, extensions := roots[0], roots[1], roots[2]
	return s.hashRoot(accounts, extensions, s.hashPrivateFields(holds), hashUpperRanges(s.listRangeHashes(roots[fixedArrayCount:])))
}

// countRecords returns the length of the array at a position of State.listArrays.
func (s *summary) countRecords(position int) uint64 {
	if position >= fixedArrayCount {
		return s.getUpperRange(position - fixedArrayCount).accountCount
	}
	return [...]uint64{s.accountCount, s.holdSlotCount, s.extensionCount}[position]
}

func appendWords(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func readWord(reader *codec.Reader, name string, limit uint64) uint64 {
	var encoded [8]byte
	reader.ReadFixed(encoded[:])
	value := binary.LittleEndian.Uint64(encoded[:])
	if value > limit {
		reader.Failf("%s is %d, above the limit of %d", name, value, limit)
		return 0
	}
	return value
}
