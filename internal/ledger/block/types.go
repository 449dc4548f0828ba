// Package block defines operations, block bodies, headers and chain entries, with their canonical
// encodings and hashes. It is pure: it performs no I/O and reads no clock.
package block

import (
	"encoding/hex"
	"math"
	"time"

	"github.com/google/uuid"
)

// FormatVersion is the first byte of every top-level encoding in this package, except headers and bodies: see Format.
const FormatVersion = 1

const (
	// MaxWeight is the capacity of one proof, and so of one block: see Operation.Weight. A consumed
	// credit weighs 1. The cost model fixes this value.
	MaxWeight = 8192
	// MaxSegmentCredits limits the credits from one block to one shard. The destination consumes a
	// segment whole, so half of MaxWeight leaves it room for its own operations.
	MaxSegmentCredits = MaxWeight / 2
	// MaxLegs limits the credits of one split payment.
	MaxLegs = 64
	// MaxLinkedOperations limits a group of linked operations. Even a group of the largest splits then fits
	// in an empty block, and its credits in one segment.
	MaxLinkedOperations = MaxSegmentCredits / MaxLegs
	// MaxReferenceBytes limits the caller's text on an operation: see also MaxShortReferenceBytes.
	MaxReferenceBytes = 512
	// MaxAmount bounds amounts, balances and the supply, so that the sum of two cannot overflow.
	MaxAmount = math.MaxInt64
	// MaxShardCount limits the shards of a chain.
	MaxShardCount = 1024
	// MaxRunBlocks limits the blocks under one proof.
	MaxRunBlocks = 256
	// MaxProofBytes limits an encoded proof, which lists the hashes of up to MaxRunBlocks headers.
	MaxProofBytes = 16 << 10
)

type (
	// AccountID identifies an account. IDs start at 1.
	AccountID uint64
	// ShardID identifies a shard, from 0.
	ShardID uint32
	// Height is a position in the global order of blocks. Height 0 is genesis.
	Height uint64
	// Number is a block's position in its shard. Number 0 is genesis.
	Number uint64
	// Epoch counts a shard's leaders. Epoch 0 has no leader.
	Epoch uint64
	// Timestamp is ledger time, in microseconds since the Unix epoch.
	Timestamp uint64
	// CallerID identifies the name of the API token that submitted an operation: see chain.ListCallerNames.
	// It is 0 if there is none.
	CallerID uint32
	// Hash is a SHA-256 digest.
	Hash [32]byte
	// OperationID is the UUID that the caller chose for an operation.
	OperationID [16]byte
)

// The first byte of each hashed encoding, so that no two kinds of value share a hash.
const (
	domainHeader byte = 0x10 + iota
	domainOperation
	domainOperations
	domainSegment
	domainOutbox
	domainInbox
	domainChain
	domainHeaderFields
	domainSalt
	domainPayeeSecret
	domainPayeeNode
	domainLimitRules
	domainGroup
)

func (h Hash) String() string         { return hex.EncodeToString(h[:]) }
func (id OperationID) String() string { return uuid.UUID(id).String() }

// NewTimestamp converts a calendar time. A time before 1970 becomes 0.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(max(t.UnixMicro(), 0)) }

// Time converts t to a calendar time in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Shard returns the shard that holds the account.
func (id AccountID) Shard(shardCount int) ShardID { return ShardID(uint64(id) % uint64(shardCount)) }

// Index returns the account's index in its shard's array. IDs of different generations share an index, so it does
// not tell whether the account exists: see HasAccount of chain.View and state.State.
func (id AccountID) Index(shardCount int) uint64 {
	return (uint64(id) - 1) / uint64(shardCount) % (1 << accountIndexBits)
}

// NewAccountID is the inverse of AccountID.Shard and AccountID.Index in generation 0.
func NewAccountID(shard ShardID, index uint64, shardCount int) AccountID {
	if shard == 0 {
		index++
	}
	return AccountID(index*uint64(shardCount) + uint64(shard))
}

// CountShardAccounts returns how many of the accounts 1..total the shard holds.
func CountShardAccounts(total uint64, shard ShardID, shardCount int) uint64 {
	count := total / uint64(shardCount)
	if shard != 0 && uint64(shard) <= total%uint64(shardCount) {
		count++
	}
	return count
}

// Key is an operation's identity for ever. From is 0 for an account creation or a reservation, whose identity holds
// within the shard that it names.
type Key struct {
	From AccountID
	ID   OperationID
}
