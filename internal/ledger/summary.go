package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/merkle"
)

// The first bytes of this package's hash preimages. They differ from block's domains.
const (
	domainState         = 0x30
	domainPrivateFields = 0x31
)

// dimensions is the part of a summary that locates an account, and the only part that evidence shows.
type dimensions struct {
	shard        block.ShardID
	shardCount   int
	accountCount uint64
}

func (d *dimensions) appendEncoding(buffer []byte) []byte {
	return appendWords(buffer, uint64(d.shard), uint64(d.shardCount), d.accountCount)
}

func (d *dimensions) decode(reader *codec.Reader) {
	d.shard = block.ShardID(readWord(reader, "shard", block.MaxShardCount-1))
	d.shardCount = int(readWord(reader, "shard count", block.MaxShardCount))
	d.accountCount = readWord(reader, "account count", MaxAccountCount)
	if int(d.shard) >= d.shardCount {
		reader.Failf("shard %d is not below the shard count of %d", d.shard, d.shardCount)
	}
}

// findAccount returns the index of an account of this shard.
func (d *dimensions) findAccount(id block.AccountID) (uint64, error) {
	index := id.Index(d.shardCount)
	if index >= d.accountCount || block.NewAccountID(d.shard, index, d.shardCount) != id {
		return 0, fmt.Errorf("account %d does not exist on shard %d", id, d.shard)
	}
	return index, nil
}

// hashRoot returns the state root. privateHash is a result of hashPrivateFields.
func (d *dimensions) hashRoot(accountsRoot merkle.Hash, privateHash block.Hash) block.Hash {
	buffer := append(make([]byte, 0, 128), domainState)
	return sha256.Sum256(d.appendEncoding(append(append(buffer, accountsRoot[:]...), privateHash[:]...)))
}

// summary is the part of a state that lies outside its two trees.
type summary struct {
	dimensions
	saltKey SaltKey
	// holdSlotCount counts open and free slots. The free ones form a stack whose top is freeHoldSlot
	// (0 if empty), so a prover can check which slot a new hold gets.
	holdSlotCount uint64
	freeHoldSlot  uint64
	// totalMoney is the sum of all balances. Invariant: totalMoney <= block.MaxAmount.
	totalMoney  uint64
	inboxCursor uint64
	// inboxHeight is the height of the last consumed segment, so a prover can refuse a repeated one.
	inboxHeight block.Height
	inboxHash   block.Hash
	timestamp   block.Timestamp
}

const summaryBytes = 9*8 + len(block.Hash{}) + len(SaltKey{})

func (s *summary) appendEncoding(buffer []byte) []byte {
	buffer = appendWords(s.dimensions.appendEncoding(buffer),
		s.holdSlotCount, s.freeHoldSlot, s.totalMoney, s.inboxCursor, uint64(s.inboxHeight), uint64(s.timestamp))
	return append(append(buffer, s.inboxHash[:]...), s.saltKey[:]...)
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
}

// hashPrivateFields commits to everything but the accounts. saltKey is in the preimage, so it hides the rest.
func (s *summary) hashPrivateFields(holdsRoot merkle.Hash) block.Hash {
	buffer := append(make([]byte, 0, 256), domainPrivateFields)
	return sha256.Sum256(s.appendEncoding(append(buffer, holdsRoot[:]...)))
}

func (s *summary) combineRoots(accountsRoot, holdsRoot merkle.Hash) block.Hash {
	return s.hashRoot(accountsRoot, s.hashPrivateFields(holdsRoot))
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
