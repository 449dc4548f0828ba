// Package ledger holds the state of a shard and its transition function. The leader (Builder), the
// replicas (State.ApplyBody), the provers (VerifyBlock) and the audit (Builder.ReplayBlock) all run
// the same function. The package is pure: it reads no clock and starts no I/O.
package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/merkle"
)

const (
	// formatVersion is the first byte of an encoded state, a witness and an account's path.
	formatVersion = 1

	// An account is two little-endian words: Balance with Frozen in the top bit, and Held with Treasury.
	accountBytes = 16
	flagBit      = 1 << 63
	holdBytes    = merkle.LeafBytes

	// MaxAccountCount limits the accounts of one shard.
	MaxAccountCount = merkle.MaxLeafCount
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

// State is the state of one shard, as flat arrays without a tree. Any number of goroutines may use
// it while none calls ApplyBody.
type State struct {
	summary
	accounts recordArray
	holds    recordArray

	// holdSlots maps each open hold to its slot. It is nil until findHoldSlot derives it from holds.
	holdSlots map[block.Key]uint64
	// visitAccount is the argument of the running ApplyBody, and visitedAccounts what it has received.
	visitAccount    func(index uint64, before Account)
	visitedAccounts *indexSet
	// expiries is nil unless a Builder owns the state.
	expiries *expiryQueue
}

// NewState returns a genesis state. It calls getAccount for each index in ascending order, and
// panics if an account has Held set or the balances exceed block.MaxAmount.
func NewState(saltKey SaltKey, shard block.ShardID, shardCount int, accountCount uint64, getAccount func(index uint64) Account) *State {
	initial := summary{dimensions: dimensions{shard: shard, shardCount: shardCount, accountCount: accountCount}, saltKey: saltKey}
	s := assembleState(initial, merkle.AllocateArray(int(accountCount)*accountBytes), nil)
	for index := range accountCount {
		account := getAccount(index)
		if account.Held != 0 || account.Balance > block.MaxAmount-s.totalMoney {
			panic(fmt.Sprintf("genesis account %d of shard %d is %+v, after a sum of %d", index, shard, account, s.totalMoney))
		}
		s.totalMoney += account.Balance
		account.encode((*[accountBytes]byte)(s.accounts.records[index*accountBytes:]))
	}
	return s
}

// assembleState takes ownership of the encoded accounts and holds.
func assembleState(fields summary, accounts, holds []byte) *State {
	return &State{
		summary:  fields,
		accounts: recordArray{records: accounts, leafFormat: leafFormat{accountBytes, newSaltGenerator(fields.saltKey, fields.shard)}},
		holds:    recordArray{records: holds, leafFormat: leafFormat{recordBytes: holdBytes}},
	}
}

// Clone returns an independent copy.
func (s *State) Clone() *State { return s.CloneInto(nil) }

// CloneBuffer is memory for the accounts of one clone.
type CloneBuffer []byte

// NewCloneBuffer takes the page faults of a clone in advance. They cost several times as much as the copy.
func NewCloneBuffer(accountCount uint64) CloneBuffer {
	return merkle.AllocateArray(int(accountCount) * accountBytes)
}

// CloneInto is Clone, and takes ownership of buffer.
func (s *State) CloneInto(buffer CloneBuffer) *State {
	return assembleState(s.summary, s.accounts.cloneRecords(buffer), s.holds.cloneRecords(nil))
}

// SaltKey returns the argument of NewState.
func (s *State) SaltKey() SaltKey { return s.saltKey }

// ComputeRoot hashes the whole state.
func (s *State) ComputeRoot() block.Hash {
	return s.combineRoots(merkle.ComputeRoot(&s.accounts), merkle.ComputeRoot(&s.holds))
}

// GetAccount returns the account at index, or the zero Account if index is not below AccountCount.
func (s *State) GetAccount(index uint64) Account {
	if index >= s.accountCount {
		return Account{}
	}
	return decodeAccount((*[accountBytes]byte)(s.accounts.records[index*accountBytes:]))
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
