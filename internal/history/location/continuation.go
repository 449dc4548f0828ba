package location

import (
	"context"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Cluster describes a cluster that is about to write to a location.
type Cluster struct {
	ChainID    string
	Height     block.Height
	Generation block.Generation
	// MayReplace, if not nil, reports whether the cluster may continue the uploads of another generation.
	MayReplace func(owner block.Generation) bool
	// ReadChainHash returns the chain hash at a height up to Height, in hexadecimal.
	ReadChainHash func(block.Height) (string, error)
}

// CheckContinuation returns an error unless the cluster may extend the location. cluster must have been read after h.
func (h *Head) CheckContinuation(ctx context.Context, cluster Cluster) error {
	switch {
	case cluster.Generation == block.ReadOnlyGeneration:
		return errors.New("the cluster is a read-only copy, which writes to no location")
	case !h.IsEmpty() && h.ChainID != cluster.ChainID:
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", h.objects, h.ChainID, cluster.ChainID)
	case h.IsOwnedByOther(cluster.Generation) && (cluster.MayReplace == nil || !cluster.MayReplace(*h.Owner)):
		return newReplacedError(h.objects, *h.Owner, cluster.Generation)
	}
	if _, err := h.findPredecessors(ctx, cluster.ChainID, cluster.Generation); err != nil || h.IsEmpty() {
		return err
	}
	var chainHash string
	if h.Height <= cluster.Height {
		var err error
		if chainHash, err = cluster.ReadChainHash(h.Height); err != nil {
			return err
		}
	}
	if chainHash != h.ChainHash {
		return fmt.Errorf("the cluster does not have the block at height %d of the backup in %s, so their histories have diverged: use another location", h.Height, h.objects)
	}
	return nil
}
