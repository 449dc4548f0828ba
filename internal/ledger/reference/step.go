package reference

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// ImportTable finds an account of an imported genesis by the bytes of its reference. It returns 0 for any other reference.
type ImportTable interface {
	FindAccount(reference string) (block.AccountID, error)
}

// Ledger has the facts that the rules depend on. It must not change while a machine uses it.
type Ledger struct {
	ShardCount int
	// Table is nil unless the node has the references of an imported genesis.
	Table ImportTable
	// ImportedCounts has each shard's number of imported accounts. It is empty without an import.
	ImportedCounts []uint64
	// FirstVersion4Height is 0 if the chain has no activation of cluster version 4.
	FirstVersion4Height block.Height
	// HasLostBlocks reports whether the chain has discarded blocks of a shard. It is called after a read of that shard.
	HasLostBlocks func(block.ShardID) bool
}

// IsImported reports whether account, which may be 0, is one of an imported genesis.
func (l *Ledger) IsImported(account block.AccountID) bool {
	return account != 0 && len(l.ImportedCounts) > 0 && account.Index(l.ShardCount) < l.ImportedCounts[account.Shard(l.ShardCount)]
}

// StepKind tells what a machine needs next.
type StepKind uint8

const (
	// StepNone means that the machine has ended.
	StepNone StepKind = iota
	// StepReadOperation reads the operation with the ID at Height or above.
	StepReadOperation
	// StepReadEarlierOperation reads it at exactly Height, which is the same for all machines of a Ledger.
	StepReadEarlierOperation
	// StepSearchShards is StepReadOperation on every shard, and has Shard 0. Its result is that of the first shard that has the ID.
	StepSearchShards
	// StepReadAccount reads Account at Height or above.
	StepReadAccount
	// StepReadOpeningAccount reads it at height 0.
	StepReadOpeningAccount
	// StepReserve and StepCreate submit Operation, and wait until it is final.
	StepReserve
	StepCreate
)

// Step is one request to one shard. The steps of any machines that agree in Kind and Shard can run as one batch.
type Step struct {
	Kind      StepKind
	Shard     block.ShardID
	Height    block.Height
	ID        block.OperationID
	Account   block.AccountID
	Operation *block.Operation
}

// Result answers a Step.
type Result struct {
	// Err and Height belong to a read. An account that does not exist is an error.
	Err    error
	Height block.Height
	// Recorded is nil if no operation has the ID.
	Recorded   *block.Operation
	IsTreasury bool
	Code       uint16
	// Receipt answers a submission.
	Receipt receipt.Receipt
}

// Machine is a Lookup or a Creation.
type Machine interface {
	GetStep() Step
	// HandleResult requires a step other than StepNone.
	HandleResult(result Result)
}
