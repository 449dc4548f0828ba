// Package ledger holds the state of a shard and its transition function. The leader (Builder), the
// replicas (State.ApplyBody), the provers (VerifyBlock) and the audit (Builder.ReplayBlock) all run
// the same function. The package is pure: it reads no clock and starts no I/O.
package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/merkle"
)

const (
	// formatVersion is the first byte of an encoded state and of a witness.
	formatVersion = 1
	// domainState is the first byte of the preimage of a state root. It differs from block's domains.
	domainState = 0x30

	// An account is two little-endian words: Balance with Frozen in the top bit, and Held with Treasury.
	accountBytes    = 16
	accountsPerLeaf = merkle.LeafBytes / accountBytes
	flagBit         = 1 << 63

	// MaxAccountCount limits the accounts of one shard.
	MaxAccountCount = merkle.MaxLeafCount * accountsPerLeaf
)

// Account is the state of one account.
type Account struct {
	// Balance includes Held. Invariant: Held <= Balance <= block.MaxAmount.
	Balance, Held    uint64
	Frozen, Treasury bool
}

func decodeAccount(encoded *[accountBytes]byte) Account {
	first, second := binary.LittleEndian.Uint64(encoded[:]), binary.LittleEndian.Uint64(encoded[8:])
	return Account{Balance: first &^ flagBit, Held: second &^ flagBit, Frozen: first >= flagBit, Treasury: second >= flagBit}
}

func (a Account) encode(encoded *[accountBytes]byte) {
	if a.Frozen {
		a.Balance |= flagBit
	}
	if a.Treasury {
		a.Held |= flagBit
	}
	binary.LittleEndian.PutUint64(encoded[:], a.Balance)
	binary.LittleEndian.PutUint64(encoded[8:], a.Held)
}

// summary is the part of a state that lies outside its two trees.
type summary struct {
	shard        block.ShardID
	shardCount   int
	accountCount uint64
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

const summaryBytes = 9*8 + len(block.Hash{})

func (s *summary) appendEncoding(buffer []byte) []byte {
	for _, value := range [...]uint64{
		uint64(s.shard), uint64(s.shardCount), s.accountCount, s.holdSlotCount, s.freeHoldSlot, s.totalMoney,
		s.inboxCursor, uint64(s.inboxHeight), uint64(s.timestamp),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return append(buffer, s.inboxHash[:]...)
}

func (s *summary) decode(reader *codec.Reader) {
	readField := func(name string, limit uint64) uint64 {
		var encoded [8]byte
		reader.ReadFixed(encoded[:])
		value := binary.LittleEndian.Uint64(encoded[:])
		if value > limit {
			reader.Failf("%s is %d, above the limit of %d", name, value, limit)
			return 0
		}
		return value
	}
	const unlimited = ^uint64(0)
	s.shard = block.ShardID(readField("shard", block.MaxShardCount-1))
	s.shardCount = int(readField("shard count", block.MaxShardCount))
	s.accountCount = readField("account count", MaxAccountCount)
	s.holdSlotCount = readField("hold slot count", merkle.MaxLeafCount)
	s.freeHoldSlot = readField("free hold slot", s.holdSlotCount)
	s.totalMoney = readField("total money", block.MaxAmount)
	s.inboxCursor = readField("inbox cursor", unlimited)
	s.inboxHeight = block.Height(readField("inbox height", unlimited))
	s.timestamp = block.Timestamp(readField("timestamp", unlimited))
	reader.ReadFixed(s.inboxHash[:])
	if int(s.shard) >= s.shardCount {
		reader.Failf("shard %d is not below the shard count of %d", s.shard, s.shardCount)
	}
}

func (s *summary) combineRoots(accountsRoot, holdsRoot merkle.Hash) block.Hash {
	buffer := append(make([]byte, 0, 256), domainState)
	buffer = append(append(buffer, accountsRoot[:]...), holdsRoot[:]...)
	return sha256.Sum256(s.appendEncoding(buffer))
}

func (s *summary) countAccountLeaves() int {
	return int((s.accountCount + accountsPerLeaf - 1) / accountsPerLeaf)
}

// State is the state of one shard, as flat arrays without a tree. Any number of goroutines may use
// it while none calls ApplyBody.
type State struct {
	summary
	accounts leafArray
	holds    leafArray

	// holdSlots maps each open hold to its slot. It is nil until findHoldSlot derives it from holds.
	holdSlots map[block.Key]uint64
	// visitAccount is the argument of the running ApplyBody, and visitedAccounts what it has received.
	visitAccount    func(index uint64, before Account)
	visitedAccounts indexSet
	// expiries is nil unless a Builder owns the state.
	expiries *expiryQueue
}

// NewState returns a genesis state. It calls getAccount for each index in ascending order, and
// panics if an account has Held set or the balances exceed block.MaxAmount.
func NewState(shard block.ShardID, shardCount int, accountCount uint64, getAccount func(index uint64) Account) *State {
	s := &State{summary: summary{shard: shard, shardCount: shardCount, accountCount: accountCount}}
	s.accounts.leaves = merkle.AllocateArray(s.countAccountLeaves() * merkle.LeafBytes)
	for index := range accountCount {
		account := getAccount(index)
		if account.Held != 0 || account.Balance > block.MaxAmount-s.totalMoney {
			panic(fmt.Sprintf("genesis account %d of shard %d is %+v, after a sum of %d", index, shard, account, s.totalMoney))
		}
		s.totalMoney += account.Balance
		account.encode((*[accountBytes]byte)(s.accounts.leaves[index*accountBytes:]))
	}
	return s
}

// Clone returns an independent copy.
func (s *State) Clone() *State {
	return &State{
		summary:  s.summary,
		accounts: s.accounts.clone(),
		holds:    s.holds.clone(),
	}
}

// ComputeRoot hashes the whole state.
func (s *State) ComputeRoot() block.Hash {
	return s.combineRoots(merkle.NewTree(s.accounts.leaves).Root(), merkle.NewTree(s.holds.leaves).Root())
}

// GetAccount returns the account at index, or the zero Account if index is not below AccountCount.
func (s *State) GetAccount(index uint64) Account {
	if index >= s.accountCount {
		return Account{}
	}
	return decodeAccount((*[accountBytes]byte)(s.accounts.leaves[index*accountBytes:]))
}

// Shard returns the shard whose state this is.
func (s *State) Shard() block.ShardID { return s.shard }

// ShardCount returns the number of shards of the chain.
func (s *State) ShardCount() int { return s.shardCount }

// AccountCount returns the number of accounts.
func (s *State) AccountCount() uint64 { return s.accountCount }

// TotalMoney returns the sum of all balances.
func (s *State) TotalMoney() uint64 { return s.totalMoney }

// InboxCursor returns the number of credits that the shard has consumed.
func (s *State) InboxCursor() uint64 { return s.inboxCursor }

// InboxHeight returns the height of the last consumed inbox segment, or 0.
func (s *State) InboxHeight() block.Height { return s.inboxHeight }
