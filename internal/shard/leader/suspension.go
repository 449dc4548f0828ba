package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// isSuspended reports whether the shard has lost blocks, and waits for the operator. It consumes no credit meanwhile, so that the
// incoming limits which the operator repeats apply to all of them.
func (e *environment) isSuspended() bool { return chain.IsSuspended(e.View.Config, e.Shard) }

// mustAwaitReopening reports whether the shard is suspended after a loss of blocks, and operation is not one with which an operator
// repeats a lost restriction. Any payment could be one that a lost freeze, limit or cancellation had prevented. An escrow also
// waits for the reopening of its coordinator.
func (a *admission) mustAwaitReopening(operation *block.Operation) bool {
	if !a.env.isSuspended() {
		// A suspended coordinator would neither pay the escrow out nor return it.
		return operation.GetStage() == block.StageEscrow &&
			chain.IsSuspended(a.env.View.Config, operation.Details.EscrowAccount.Shard(len(a.env.View.Shards)))
	}
	switch operation.Kind {
	case block.KindFreeze, block.KindUnfreeze, block.KindSetLimits, block.KindSetCode, block.KindCancel, block.KindVoid:
		return false
	default:
		return true
	}
}
