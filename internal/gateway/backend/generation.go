package backend

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

var errSealed = connect.NewError(connect.CodeFailedPrecondition,
	"this cluster's chain is sealed, so it accepts no operations: use the cluster that is restored from it")

// GetGeneration returns the value of a response's generation field.
func (l *Ledger) GetGeneration() uint32 { return uint32(l.Chain.View().Generation()) }

// KnowsGeneration reports whether CheckGeneration needs no ordering majority, and so does not block.
func (l *Ledger) KnowsGeneration(generation *uint32) bool {
	if generation == nil {
		return true
	}
	_, isKnown := l.Chain.View().GetSharedHeight(block.Generation(*generation))
	return isKnown
}

// CheckGeneration returns an error if height, which the caller learned in generation, means something else now. A nil
// generation requires nothing.
func (l *Ledger) CheckGeneration(ctx context.Context, generation *uint32, height uint64) error {
	// An unknown generation may be newer than the node's view. What a view says about a known one is permanent.
	if !l.KnowsGeneration(generation) {
		if _, err := l.NewViewChecker(ctx).ConfirmView(); err != nil {
			return err
		}
	}
	view := l.Chain.View()
	if generation == nil || view.IsHeightConfirmed(block.Generation(*generation), block.Height(height)) {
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
	case chain.IsSealed(view.Config):
		return errSealed
	case view.Config.GetHistory().GetIsFenced():
		return errFenced
	}
	return nil
}

// WaitUntilWritable is CheckWritable for a new call, which is also refused while the node proposes no blocks.
func (l *Ledger) WaitUntilWritable(ctx context.Context) error {
	if err := l.waitForFenceCheck(ctx); err != nil {
		return err
	}
	return l.checkSuspension()
}

// IsWritableNow reports whether WaitUntilWritable would return nil without waiting.
func (l *Ledger) IsWritableNow() bool {
	return !l.MayBeFenced() && l.CheckWritable() == nil && l.checkSuspension() == nil
}

func (l *Ledger) checkSuspension() error {
	if l.GetSuspensionCause == nil {
		return nil
	}
	if cause := l.GetSuspensionCause(); cause != nil {
		return connect.Errorf(connect.CodeUnavailable, "this node proposes no blocks: %v", cause)
	}
	return nil
}

// ConfirmWritable reports whether an ordering majority confirms that this node belongs to a cluster that accepts operations.
func (l *Ledger) ConfirmWritable(ctx context.Context) bool {
	if l.Chain.View() == nil {
		return false
	}
	_, err := l.ReadCurrentHeight(ctx)
	return err == nil && l.CheckWritable() == nil && chain.FindNode(l.Chain.View().Config, l.Node.Name()) != nil
}
