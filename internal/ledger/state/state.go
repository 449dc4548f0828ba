package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
)

const (
	// formatVersion is the first byte of an encoded state, a witness and an account's path.
	formatVersion = 1
	// longFormatVersion replaces it in a state or a witness that has a long record, which only a block of Format5 can cause.
	longFormatVersion = 2

	holdBytes = merkle.LeafBytes

	// MaxAccountCount limits the genesis asset's accounts on one shard.
	MaxAccountCount = block.FirstSystemIndex
)

// State is the state of one shard, as flat arrays without a tree. Any number of goroutines may use
// it while none calls ApplyBody.
type State struct {
	summary
	accounts recordArray
	holds    recordArray
	// extensions grows only before Format5; see account_records.go.
	extensions recordArray
	// upperArrays has the accounts of each of upperRanges. A prover's state starts with the arrays of the ranges that its block adds.
	upperArrays []*recordArray

	// generation, settings and lateDebits are those of the block that is being executed.
	generation block.Generation
	settings   Settings
	lateDebits block.LateDebitsByKind
	// calendar is the cache of getCalendar.
	calendar calendar
	// While isLinking is set, each change appends its inverse to undoSteps; see link.go.
	isLinking bool
	undoSteps []func()
	// holdSlots maps each open hold to its slot. It is nil until indexHolds derives it from holds.
	holdSlots map[block.Key]uint64
	// diversionSlots is the same for diversions. unrecorded has the records that must follow the running input in its block.
	diversionSlots map[block.Key][]uint64
	unrecorded     []block.Operation
	// visitAccount is the argument of the running ApplyBody.
	visitAccount func(index uint64, stored ShortWords)
	// expiries is nil unless a Builder owns the state.
	expiries *expiryIndex
	// pendingOverlay is set from Cloner.FinishShared until a Builder has hashed the accounts.
	pendingOverlay *overlay
}

// NewState returns a genesis state. It calls getAccount for each index in ascending order, and
// panics if an account has a hold, a debt or a closure, or the balances exceed block.MaxAmount.
func NewState(saltKey SaltKey, shard block.ShardID, shardCount int, accountCount uint64, getAccount func(index uint64) Account) *State {
	initial := summary{dimensions: dimensions{shard: shard, shardCount: shardCount, accountCount: accountCount}, saltKey: saltKey}
	s := assembleState(initial, merkle.AllocateArray(int(accountCount)*accountBytes), nil, nil)
	for index := range accountCount {
		var update accountUpdate
		s.loadAccount(index, &update)
		update.Account = getAccount(index)
		if update.Held != 0 || update.Overdrawn != 0 || update.Closed || update.Balance > block.MaxAmount-s.totalMoney {
			panic(fmt.Sprintf("genesis account %d of shard %d is %+v, after a sum of %d", index, shard, update.Account, s.totalMoney))
		}
		s.storeAccount(&update)
	}
	return s
}

// assembleState takes ownership of fields and the encoded records. The result has no upper arrays.
func assembleState(fields summary, accounts, holds, extensions []byte) *State {
	s := &State{summary: fields}
	s.accounts.records, s.holds.records, s.extensions.records = accounts, holds, extensions
	s.accounts.leafFormat = leafFormat{recordBytes: accountBytes, longWordCount: accountWordCount, salts: newSaltGenerator(s.saltKey, 0, s.shard)}
	s.holds.leafFormat = leafFormat{recordBytes: holdBytes, markerOffset: holdMarkerOffset, longWordCount: holdWordCount}
	s.extensions.leafFormat = leafFormat{recordBytes: extensionBytes, salts: newSaltGenerator(s.saltKey, extensionSaltDomain, s.shard)}
	return s
}

// fixedArrayCount is the number of a state's arrays before upperArrays. Each array has a Merkle tree.
const fixedArrayCount = 3

var arrayNames = [fixedArrayCount]string{"accounts", "holds", "extensions"}

// listArrays gives the order of the arrays in every encoding and list.
func (s *State) listArrays() []*recordArray {
	return append([]*recordArray{&s.accounts, &s.holds, &s.extensions}, s.upperArrays...)
}

// SaltKey returns the argument of NewState.
func (s *State) SaltKey() SaltKey { return s.saltKey }

// ComputeRoot hashes the whole state.
func (s *State) ComputeRoot() block.Hash { return s.combineRoots(computeRoots(s.listArrays())) }

func computeRoots(arrays []*recordArray) (roots []merkle.Hash) {
	for _, array := range arrays {
		roots = append(roots, merkle.ComputeRoot(array))
	}
	return roots
}

// Shard returns the shard whose state this is.
func (s *State) Shard() block.ShardID { return s.shard }

// ShardCount returns the number of shards of the chain.
func (s *State) ShardCount() int { return s.shardCount }

// AccountCount returns the number of the genesis asset's accounts.
func (s *State) AccountCount() uint64 { return s.accountCount }

// TotalDebt returns the sum of what the genesis asset's accounts owe.
func (s *State) TotalDebt() uint64 { return s.totalDebt }

// TotalMoney returns the sum of the genesis asset's positive balances.
func (s *State) TotalMoney() uint64 { return s.totalMoney }

// InboxCursor returns the number of credits that the shard has consumed.
func (s *State) InboxCursor() uint64 { return s.inboxCursor }

// InboxHeight returns the height of the last consumed inbox segment, or 0.
func (s *State) InboxHeight() block.Height { return s.inboxHeight }
