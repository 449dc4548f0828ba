package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// mustAwaitReopening reports whether the shard is suspended after a loss of blocks, and operation is not one with which an operator
// repeats a lost restriction. Any payment could be one that a lost freeze, limit or cancellation had prevented.
func (a *admission) mustAwaitReopening(operation *block.Operation) bool {
	if !chain.IsSuspended(a.env.View.Config, a.env.Shard) {
		return false
	}
	switch operation.Kind {
	case block.KindFreeze, block.KindUnfreeze, block.KindSetLimits, block.KindSetCode, block.KindCancel, block.KindVoid:
		return false
	default:
		return true
	}
}
