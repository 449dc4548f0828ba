package location

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var (
	// ErrReplaced means that the location belongs to another generation.
	ErrReplaced = errors.New("a restored cluster has taken the location over")
	// ErrInvalidSuccessor means that an object has the name of a Successor, but is damaged or about another cluster.
	ErrInvalidSuccessor = errors.New("is not a valid successor object, but may have been one")
)

// Successor states that Generation has replaced Predecessor. It is stored once, under the prefix of Predecessor, so
// of all attempts to replace one generation in one location only one succeeds.
type Successor struct {
	ChainID     string
	Predecessor block.Generation
	// Invariant: Generation > Predecessor.
	Generation block.Generation
	// Attempt is the random ID of one run of a restore. It is empty if Generation was restored from another source.
	Attempt string
}

// FormatSuccessorName returns the name of the object that holds the Successor of predecessor.
func FormatSuccessorName(predecessor block.Generation) string {
	return formatGenerationObjectName(predecessor, "successor")
}

// ReadSuccessor returns nil if predecessor has no successor object.
func ReadSuccessor(ctx context.Context, objects objectstore.Store, chainID string, predecessor block.Generation) (*Successor, error) {
	name := FormatSuccessorName(predecessor)
	data, err := objects.ReadObject(ctx, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read %s/%s: %w", objects, name, err)
	}
	successor := new(Successor)
	content, _, isIntact := splitChecksum(data)
	if !isIntact || json.Unmarshal(content, successor) != nil ||
		successor.ChainID != chainID || successor.Predecessor != predecessor || successor.Generation <= predecessor {
		return nil, fmt.Errorf("%s/%s %w: put an intact copy back or, if no restore has replaced generation %d, remove it",
			objects, name, ErrInvalidSuccessor, predecessor)
	}
	return successor, nil
}

// listSuccession returns first, its successor, that one's successor and so on. With an error, it returns those before it.
func listSuccession(ctx context.Context, objects objectstore.Store, chainID string, first block.Generation) ([]block.Generation, error) {
	for generations := []block.Generation{first}; ; {
		successor, err := ReadSuccessor(ctx, objects, chainID, generations[len(generations)-1])
		if successor == nil {
			return generations, err
		}
		generations = append(generations, successor.Generation)
	}
}

// FindLastSuccessor returns the end of the succession that starts at first, which is first itself if that was not replaced.
func FindLastSuccessor(ctx context.Context, objects objectstore.Store, chainID string, first block.Generation) (block.Generation, error) {
	generations, err := listSuccession(ctx, objects, chainID, first)
	return generations[len(generations)-1], err
}

// create returns ErrConflict if the object exists with other content.
func (s *Successor) create(ctx context.Context, objects objectstore.Store) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	data, _ := prependChecksum(content)
	return createObject(ctx, objects, FormatSuccessorName(s.Predecessor), data)
}

// CreateSuccessors records that generation has replaced each of predecessors. It returns ErrConflict if another attempt was first.
func CreateSuccessors(ctx context.Context, objects objectstore.Store, chainID string, predecessors []block.Generation, generation block.Generation, attempt string) error {
	for _, predecessor := range predecessors {
		successor := Successor{ChainID: chainID, Predecessor: predecessor, Generation: generation, Attempt: attempt}
		if err := successor.create(ctx, objects); err != nil {
			return err
		}
	}
	return nil
}

// RestoredCluster describes the result of a restore.
type RestoredCluster struct {
	Generation block.Generation
	// Predecessors are the generations that get a successor object. None of them had one when the restore began.
	Predecessors []block.Generation
	// Attempt is that of Successor.
	Attempt string
	Height  block.Height
	// Snapshot is the one that the cluster continues, or nil.
	Snapshot  *wire.HistorySnapshot
	Endpoints []string
}

// HandOver gives the location to a restored cluster, and returns the first manifest of its prefix, which has the blocks
// of h. It returns ErrConflict if another attempt was first. After any other error it may be repeated.
func (h *Head) HandOver(ctx context.Context, restored RestoredCluster) (*Head, error) {
	first := h.Manifest
	first.SealLocation = ""
	// The new owner relies on this manifest, and a restore has read every other object that it adds to the snapshot.
	if _, err := h.ReadChainState(ctx, h.ChainState); errors.Is(err, ErrDamaged) {
		first.ChainState = restored.Snapshot.GetChainState()
	} else if err != nil {
		return nil, err
	}
	first.Restores, first.Endpoints = map[block.Generation]block.Height{restored.Generation: restored.Height}, restored.Endpoints
	maps.Copy(first.Restores, h.Restores)
	if first.Owner != nil {
		first.Uploader, first.UploaderHost, first.Settings.HistoryLocation = "", "", h.objects.String()
		first.Snapshot, first.PendingSnapshot, first.RepairedManifest = restored.Snapshot.GetName(), "", 0
	}
	return h.startPrefix(ctx, first, restored.Generation, restored.Predecessors, restored.Attempt)
}

// findPredecessors returns the generations that need a successor object before generation may write after h. The error
// wraps ErrReplaced if it may not.
func (h *Head) findPredecessors(ctx context.Context, chainID string, generation block.Generation) ([]block.Generation, error) {
	current := h.GetGeneration()
	// In the shared prefix of a backup by command, a later generation does not exclude an earlier one.
	if h.IsEmpty() || h.ContinuesSharedPrefix() && h.Owner == nil && current > generation {
		current = generation
	}
	newest, err := FindLastSuccessor(ctx, h.objects, chainID, generation)
	if err == nil && newest == generation && current != generation {
		newest, err = FindLastSuccessor(ctx, h.objects, chainID, current)
	}
	switch {
	case err != nil || newest == generation:
		return nil, err
	case newest == current && current < generation:
		return []block.Generation{current}, nil
	default:
		return nil, newReplacedError(h.objects, newest, generation)
	}
}

func newReplacedError(objects objectstore.Store, owner, generation block.Generation) error {
	return fmt.Errorf("%w: %s belongs to generation %d, and this cluster has generation %d", ErrReplaced, objects, owner, generation)
}

// commitInOwnPrefix creates next as the manifest that follows h, under the prefix of generation.
func (h *Head) commitInOwnPrefix(ctx context.Context, next Manifest, generation block.Generation) (*Head, error) {
	if !h.ContinuesSharedPrefix() && h.GetGeneration() == generation {
		return h.Amend(ctx, func(amended *Manifest) { *amended = next })
	}
	predecessors, err := h.findPredecessors(ctx, next.ChainID, generation)
	if err != nil {
		return nil, err
	}
	return h.startPrefix(ctx, next, generation, predecessors, "")
}

// startPrefix ends the shared prefix if h continues that, creates the successor objects, and then creates first as the first
// manifest of generation. Each step is a conditional write, and succeeds again if the same attempt repeats it.
func (h *Head) startPrefix(ctx context.Context, first Manifest, generation block.Generation, predecessors []block.Generation, attempt string) (_ *Head, err error) {
	first.clearTransientFields()
	first.LastGeneration = max(first.LastGeneration, generation)
	if first.Owner != nil {
		first.Owner = &generation
	}
	if h.ContinuesSharedPrefix() {
		last := first
		last.NextGeneration, last.Nonce, last.isTakeover = &generation, attempt, h.IsOwnedByOther(generation)
		if h, err = h.Amend(ctx, func(amended *Manifest) { *amended = last }); err != nil {
			return nil, err
		}
		first.Origin = h.Origin // Format 1 had no such object.
	}
	if err := CreateSuccessors(ctx, h.objects, first.ChainID, predecessors, generation, attempt); err != nil {
		return nil, err
	}
	first.Number = GetFirstManifestNumber(generation)
	return h.createNext(ctx, first)
}
