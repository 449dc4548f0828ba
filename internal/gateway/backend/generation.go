package backend

import (
	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// GetGeneration returns the value of a response's generation field.
func (l *Ledger) GetGeneration() uint32 { return uint32(l.Chain.View().Generation()) }

// CheckGeneration returns an error if height, which the caller learned in generation, means something else now. A nil
// generation requires nothing.
func (l *Ledger) CheckGeneration(generation *uint32, height uint64) error {
	view := l.Chain.View()
	if generation == nil || view.SharesHeight(block.Generation(*generation), block.Height(height)) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "height %d of generation %d was lost in a restore: the cluster runs generation %d",
		height, *generation, view.Generation())
}

// CheckWritable returns an error if the cluster must accept no operation, because another one may spend the same money.
func (l *Ledger) CheckWritable() error {
	switch view := l.Chain.View(); {
	case view.Generation() == block.ReadOnlyGeneration:
		return connect.NewError(connect.CodeFailedPrecondition, "this cluster is a read-only copy, and accepts no operations")
	case view.Config.GetHistory().GetIsFenced():
		return connect.NewError(connect.CodeFailedPrecondition,
			"a restored cluster has taken this ledger over, or its backup has final blocks that this cluster lacks, so this one accepts no operations")
	}
	return nil
}
