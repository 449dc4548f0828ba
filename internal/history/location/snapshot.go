package location

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// WriteSnapshot stores snapshot, whose Name must be empty, and returns that name.
func (h *Head) WriteSnapshot(ctx context.Context, snapshot *wire.HistorySnapshot) (string, error) {
	data, err := proto.Marshal(snapshot)
	if err != nil {
		return "", err
	}
	return writeObject(ctx, h.objects, formatHeightPrefix("snapshots", snapshot.GetHeight()), data)
}

// ReadSnapshot is the inverse of WriteSnapshot. The result has its Name.
func (h *Head) ReadSnapshot(ctx context.Context, name string) (*wire.HistorySnapshot, error) {
	data, err := readObject(ctx, h.objects, name)
	if err != nil {
		return nil, err
	}
	snapshot := new(wire.HistorySnapshot)
	err = proto.Unmarshal(data, snapshot)
	snapshot.Name = name
	return snapshot, err
}

// RepairSnapshot is ReadSnapshot, but first writes a damaged object again. A verified snapshot is part of the cluster's
// configuration, which the next block records.
func (h *Head) RepairSnapshot(ctx context.Context, name string) (*wire.HistorySnapshot, error) {
	snapshot, damage := h.ReadSnapshot(ctx, name)
	if !errors.Is(damage, ErrDamaged) {
		return snapshot, damage
	}
	var millions, units uint64
	if _, err := fmt.Sscanf(name, "snapshots/%d/%d-", &millions, &units); err != nil {
		return nil, damage
	}
	height := millions*1e6 + units
	for raw, err := range h.ReadBlocks(ctx, block.Height(height+1), h.Height) {
		var record *wire.ChainRecord
		if err == nil {
			record, err = DecodeRecord(raw)
		}
		if err != nil {
			return nil, fmt.Errorf("%w, and its repair has failed: %w", damage, err)
		}
		if snapshot = record.GetConfig().GetHistory().GetSnapshot(); snapshot.GetName() == name {
			snapshot.Name = ""
			if _, err := h.WriteSnapshot(ctx, snapshot); err != nil {
				return nil, err
			}
			return h.ReadSnapshot(ctx, name)
		} else if snapshot.GetHeight() > height {
			break
		}
	}
	return nil, fmt.Errorf("%w, and no block records that snapshot", damage)
}

// GetEndHeight returns the height of the newest block in any shard's part of snapshot.
func GetEndHeight(snapshot *wire.HistorySnapshot) uint64 {
	height := snapshot.GetHeight()
	for _, shard := range snapshot.GetShards() {
		height = max(height, shard.GetHeight())
	}
	return height
}

// ReadChainState returns the orderers' state in the object name, or for an empty name their state at height 0.
func (h *Head) ReadChainState(ctx context.Context, name string) (*chain.State, error) {
	if name == "" {
		genesis, err := h.ReadGenesis(ctx)
		if err != nil {
			return nil, err
		}
		return chain.NewState(genesis), nil
	}
	data, err := readObject(ctx, h.objects, name)
	if err != nil {
		return nil, err
	}
	return chain.DecodeState(data)
}

// RepairChainState writes the orderers' state in the object name again if that is damaged. It replays the blocks from the
// state in baseName, or from the genesis if that is not an earlier one.
func (h *Head) RepairChainState(ctx context.Context, name, baseName string) error {
	_, damage := h.ReadChainState(ctx, name)
	if !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if baseName >= name { // Names sort by height.
		baseName = ""
	}
	state, err := h.ReadChainState(ctx, baseName)
	if err != nil {
		return err
	}
	replayer := Writer{state: state}
	for raw, err := range h.ReadBlocks(ctx, state.Height+1, h.Height) {
		if err == nil {
			_, err = replayer.replayBlocks([]*pollardv1.RawBlock{raw})
		}
		if err != nil {
			return fmt.Errorf("%w, and its repair has failed: %w", damage, err)
		}
		if prefix := formatHeightPrefix("chain", uint64(state.Height)); strings.HasPrefix(name, prefix) {
			if _, err = writeObject(ctx, h.objects, prefix, state.Encode()); err == nil {
				_, err = h.ReadChainState(ctx, name)
			}
			return err
		}
	}
	return damage
}
