package location

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// replaceChainState gives the manifest a state from which a writer can continue.
func (r *Repair) replaceChainState(ctx context.Context) error {
	// The first writer of a manifest of format 1 replays all its chunks.
	if r.ChainState == "" {
		return nil
	}
	// Earlier releases need a chunk to end at the state's height, which holds only for the chunks that were listed with it.
	if !r.isChanged && r.lineage != nil && r.lineage.Height <= r.Height {
		if _, err := OpenWriter(ctx, r.Head, r.Head); !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	state, err := r.DeriveChainState(ctx, r.Height)
	if errors.Is(err, ErrDamaged) && r.source.ReadChainState != nil {
		state, err = r.source.ReadChainState()
	}
	if errors.Is(err, ErrDamaged) {
		return nil // Only a writer needs it, and so only a cluster, which can supply it to another repair.
	} else if err != nil {
		return err
	}
	r.ChainState, err = r.WriteChainState(ctx, state)
	r.isChanged = r.isChanged || r.ChainState != r.stored.ChainState
	return err
}

// WriteChainState stores state, reads it back and returns its name.
func (r *Repair) WriteChainState(ctx context.Context, state *chain.State) (string, error) {
	name, err := r.writeChainState(ctx, state.Height, state.Encode())
	if err == nil {
		_, err = readObject(ctx, r.objects, name)
	}
	return name, err
}

// DeriveChainState returns the orderers' state at height. It replays the blocks after the newest state in the location, listed
// or not, that is intact and of this history. The error wraps ErrDamaged if a lost range follows all such states.
func (r *Repair) DeriveChainState(ctx context.Context, height block.Height) (*chain.State, error) {
	var lost LostRange
	for _, candidate := range r.LostRanges {
		if candidate.First <= height {
			lost = candidate
		}
	}
	states := heightLister{objects: r.objects, group: "chain"}
	for last := height; last > 0 && last >= lost.Last; last = max(last/heightsPerDirectory*heightsPerDirectory, 1) - 1 {
		listed, err := states.listObjects(ctx, max(last/heightsPerDirectory*heightsPerDirectory, lost.Last), last)
		if err != nil {
			return nil, err
		}
		for _, object := range slices.Backward(listed) {
			if state, err := r.replayChainState(ctx, object.name, height); !errors.Is(err, ErrDamaged) {
				return state, err
			}
		}
	}
	if lost.Last > 0 {
		return nil, fmt.Errorf("%w, and no state of the orderers up to height %d follows them", lost, height)
	}
	return r.replayChainState(ctx, "", height)
}

// replayChainState brings the state in the object name to height. The error wraps ErrDamaged if that is of another history.
func (r *Repair) replayChainState(ctx context.Context, name string, height block.Height) (*chain.State, error) {
	state, err := r.ReadChainState(ctx, name)
	if err != nil {
		return nil, err
	}
	replayer := Writer{state: state}
	for raw, err := range r.ReadBlocks(ctx, state.Height+1, height) {
		if err != nil {
			return nil, err
		}
		if _, err := replayer.replayBlocks([]*pollardv1.RawBlock{raw}); err != nil {
			return nil, newDamageError(r.objects, name, "%v", err)
		}
	}
	return state, r.checkChainHash(ctx, state.Height, state.ChainHash.String())
}
