package chain

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrSealed refuses the blocks of a sealed chain. It is a conflict, since those blocks break no rule.
var ErrSealed = fmt.Errorf("%w: it is sealed, and orders no more blocks", ErrConflict)

// IsSealed reports whether the chain has ended. Its height is then final, but its configuration can still change.
func IsSealed(config *wire.Config) bool { return config.GetSeal() != nil }

// GetEndHeight returns the last block of the ledger that a sealed chain or a read-only copy has. Another cluster orders the later ones.
func (v *View) GetEndHeight() (height block.Height, hasEnded bool) {
	// A copy that release 5 has restored is not sealed, and has later blocks of its own.
	if generations := v.Config.GetGenerations(); v.Generation() == block.ReadOnlyGeneration {
		return block.Height(generations[len(generations)-1].GetParentHeight()), true
	}
	return v.Height, IsSealed(v.Config)
}

// IsReplaced reports whether the cluster has found that a restored one has replaced it.
func IsReplaced(config *wire.Config) bool {
	return config.GetSeal().GetSuccessorGeneration() != 0 || config.GetHistory().GetIsFenced()
}

// MayContinueUploads reports whether the cluster may continue a location that another generation owns, if it has all that
// location's blocks. A location that has lost its newest objects can be back at a generation that this one has replaced.
func (v *View) MayContinueUploads(owner block.Generation) bool {
	return GetActiveVersion(v.Config) >= version.V5 && v.SharesHeight(owner, 0)
}

func checkSealKept(before, after *wire.Config) error {
	switch {
	case IsSealed(before) && !proto.Equal(before.GetSeal(), after.GetSeal()):
		return fmt.Errorf("seal changes from {%v} to {%v}, but a seal is permanent", before.GetSeal(), after.GetSeal())
	case IsSealed(after) && GetActiveVersion(before) < version.V5:
		return fmt.Errorf("a seal needs cluster version %d, but %d is active", version.V5, GetActiveVersion(before))
	}
	return nil
}
