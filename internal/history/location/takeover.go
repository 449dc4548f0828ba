package location

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ProbeTimeout is the time within which a live cluster answers a probe, also if its uploader has just failed. It
// decides only whether a restore is refused. What stops the old cluster is the manifest of TakeOver.
const ProbeTimeout = 6 * time.Second

// generationRangeDivisor limits a restore's choice to a part of the remaining generations, which leaves enough for
// hundreds of further restores.
const generationRangeDivisor = 32

// Probe asks the owner to write the next manifest. An idle cluster writes none otherwise. If only the marker cannot be
// written, it returns the probe with the error.
func (h *Head) Probe(ctx context.Context) (*Head, error) {
	probe, err := h.Amend(ctx, func(next *Manifest) { next.IsProbe, next.Nonce = true, rand.Text() })
	if err != nil {
		return nil, err
	}
	// The marker must precede only the takeover. Before the probe, it could name a manifest that another writer creates.
	name := formatProbeMarkerName(probe.Number)
	if err := h.objects.WriteObject(ctx, name, []byte(name)); err != nil {
		return probe, fmt.Errorf("write %s/%s: %w", h.objects, name, err)
	}
	return probe, nil
}

// formatProbeMarkerName names the object that says, by its existence alone, that the manifest of number may be a probe.
func formatProbeMarkerName(number uint64) string { return fmt.Sprintf("probes/%012d", number) }

// IsCopy reports whether the objects were copied from another location, which may have issued more generations since.
func (h *Head) IsCopy() bool { return h.Location != "" && h.Location != h.objects.String() }

// ChooseGeneration returns the generation of a restore: requested, or for 0 one above all that the location has
// issued. That one is random, because another backup of the ledger may have issued generations too.
func (h *Head) ChooseGeneration(requested block.Generation, shardCount int) (block.Generation, error) {
	switch next, limit := h.LastGeneration+1, block.GetMaxGeneration(shardCount); {
	case requested == 0 && h.IsCopy():
		return 0, fmt.Errorf("%s is a copy of %s, so it cannot tell which account IDs are in use: "+
			"pass --generation with a number that no restore of this ledger has had, at least %d, or --read-only", h.objects, h.Location, next)
	case max(requested, next) > limit:
		return 0, fmt.Errorf("generation %d is above the limit of %d", max(requested, next), limit)
	case requested == 0:
		offset, err := rand.Int(rand.Reader, big.NewInt(int64(limit-next)/generationRangeDivisor+1))
		if err != nil {
			return 0, err
		}
		return next + block.Generation(offset.Uint64()), nil
	case requested < next:
		return 0, fmt.Errorf("generation %d may be in use: %s has issued those up to %d", requested, h.objects, h.LastGeneration)
	default:
		return requested, nil
	}
}

// RestoredCluster describes the result of a restore.
type RestoredCluster struct {
	Height block.Height
	// Snapshot is the one that the cluster continues, or nil.
	Snapshot  *wire.HistorySnapshot
	Endpoints []string
	// Nonce, if not empty, makes a repeated TakeOver succeed if an earlier one has written its manifest.
	Nonce string
}

// TakeOver records that generation is in use and, if a cluster uploads to the location, makes it the owner. That
// fences the old cluster. It returns ErrConflict unless h is the newest head.
func (h *Head) TakeOver(ctx context.Context, generation block.Generation, restored RestoredCluster) (*Head, error) {
	snapshot, restores := restored.Snapshot, map[block.Generation]block.Height{generation: restored.Height}
	maps.Copy(restores, h.Restores)
	// The new owner relies on this manifest, and a restore has read every other object that it adds to the snapshot.
	chainState := h.ChainState
	if _, err := h.ReadChainState(ctx, chainState); errors.Is(err, ErrDamaged) {
		chainState = snapshot.GetChainState()
	} else if err != nil {
		return nil, err
	}
	return h.Amend(ctx, func(next *Manifest) {
		next.LastGeneration, next.Nonce, next.ChainState = generation, cmp.Or(restored.Nonce, rand.Text()), chainState
		next.Restores, next.Endpoints = restores, restored.Endpoints
		if next.Owner != nil {
			next.Owner, next.Uploader, next.UploaderHost = &generation, "", ""
			next.Snapshot, next.PendingSnapshot, next.RepairedManifest = snapshot.GetName(), "", 0
		}
	})
}
