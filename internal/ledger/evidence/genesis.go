package evidence

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// EncodeGenesis encodes the fields that the chain ID covers. It leaves out Config, which has the tokens.
// The result has the salt key: it is for auditors and backups, never for Evidence.
func EncodeGenesis(genesis *wire.Genesis) ([]byte, error) {
	covered := proto.CloneOf(genesis)
	covered.Config = nil
	return proto.Marshal(covered)
}

// DecodeGenesis is the inverse of EncodeGenesis.
func DecodeGenesis(encoded []byte) (*wire.Genesis, error) {
	genesis := new(wire.Genesis)
	if err := proto.Unmarshal(encoded, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if count := len(genesis.GetShards()); count == 0 || count > block.MaxShardCount || count != int(genesis.GetShardCount()) {
		return nil, fmt.Errorf("genesis lists %d shards and has shard count %d", count, genesis.GetShardCount())
	}
	if _, err := state.ParseSaltKey(genesis.GetSaltKey()); err != nil {
		return nil, err
	}
	for index, shard := range genesis.GetShards() {
		if len(shard.GetStateRoot()) != len(block.Hash{}) {
			return nil, fmt.Errorf("genesis root of shard %d has %d bytes", index, len(shard.GetStateRoot()))
		}
	}
	return genesis, nil
}
