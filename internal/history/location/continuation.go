package location

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// ErrTakenOver means that a restored cluster owns the location.
var ErrTakenOver = errors.New("a restored cluster has taken the location over")

var errDiverged = errors.New("their histories have diverged: use another location")

// Cluster describes a cluster that is about to write to a location.
type Cluster struct {
	ChainID    string
	Height     block.Height
	Generation block.Generation
	// Settings and Endpoints replace those of the restored cluster in a reclaim.
	Settings  Settings
	Endpoints []string
	// ReadChainHash returns the chain hash at a height up to Height, in hexadecimal.
	ReadChainHash func(block.Height) (string, error)
}

// CheckContinuation returns an error unless the cluster may extend the location. cluster must have been read after h.
// The error wraps ErrTakenOver only if there is no other obstacle.
func (h *Head) CheckContinuation(cluster Cluster) error {
	switch {
	case cluster.Generation == block.ReadOnlyGeneration:
		return errors.New("the cluster is a read-only copy, which writes to no location")
	case h.IsEmpty():
		return nil
	case h.ChainID != cluster.ChainID:
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", h.objects, h.ChainID, cluster.ChainID)
	}
	var chainHash string
	if h.Height <= cluster.Height {
		var err error
		if chainHash, err = cluster.ReadChainHash(h.Height); err != nil {
			return err
		}
	}
	switch {
	case chainHash != h.ChainHash:
		return fmt.Errorf("the cluster does not have the block at height %d of the backup in %s, so %w", h.Height, h.objects, errDiverged)
	case h.IsOwnedByOther(cluster.Generation):
		return fmt.Errorf("%w: %s belongs to generation %d, and this cluster has generation %d", ErrTakenOver, h.objects, *h.Owner, cluster.Generation)
	}
	return nil
}
