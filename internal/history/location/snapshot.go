package location

import (
	"context"

	"google.golang.org/protobuf/proto"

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

// GetShardSnapshot returns an empty snapshot, which stands for the genesis, if snapshot is nil.
func GetShardSnapshot(snapshot *wire.HistorySnapshot, shard int) *wire.ShardSnapshot {
	if snapshot == nil {
		return new(wire.ShardSnapshot)
	}
	return snapshot.GetShards()[shard]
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

func (h *Head) writeChainState(ctx context.Context, height block.Height, encoded []byte) (string, error) {
	return writeObject(ctx, h.objects, formatHeightPrefix("chain", uint64(height)), encoded)
}
