package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// FormatVersion is the version of wire.Genesis and of this package's encodings.
const FormatVersion = 1

// ComputeChainID hashes every field of genesis except Config, so a cluster that is restored on other
// machines keeps its chain ID.
func ComputeChainID(genesis *wire.Genesis) block.Hash {
	return HashGenesisCommitment(EncodeGenesisCommitment(genesis))
}

// EncodeGenesisCommitment returns the state root of each shard, followed by one hash of the other fields
// that the chain ID covers. It reveals neither the salt key nor any amount, so evidence may contain it.
func EncodeGenesisCommitment(genesis *wire.Genesis) []byte {
	private := codec.AppendString([]byte("pollard genesis"), genesis.GetSaltKey())
	private = appendUvarints(private, uint64(genesis.GetFormatVersion()), uint64(genesis.GetCreatedAt()),
		uint64(genesis.GetShardCount()), genesis.GetSupply(), genesis.GetUniformBalance())
	var roots []byte
	for _, shard := range genesis.GetShards() {
		private = appendUvarints(private, shard.GetAccountCount(), shard.GetTotalMoney(), uint64(len(shard.GetStateRoot())))
		roots = append(roots, shard.GetStateRoot()...)
	}
	if hash := genesis.GetReferencesHash(); len(hash) > 0 {
		private = codec.AppendString(private, hash)
	}
	privateHash := sha256.Sum256(private)
	return append(roots, privateHash[:]...)
}

// HashGenesisCommitment returns the chain ID for a result of EncodeGenesisCommitment.
func HashGenesisCommitment(commitment []byte) block.Hash {
	return sha256.Sum256(append([]byte("pollard chain ID"), commitment...))
}

// ValidateGenesis checks the format version, the shards against the supply, and the configuration.
func ValidateGenesis(genesis *wire.Genesis) error {
	shardCount := int(genesis.GetShardCount())
	switch {
	case genesis.GetFormatVersion() != FormatVersion:
		return fmt.Errorf("genesis format_version is %d, expected %d", genesis.GetFormatVersion(), FormatVersion)
	case shardCount < 1 || shardCount > block.MaxShardCount:
		return fmt.Errorf("genesis shard_count is %d, expected 1 to %d", shardCount, block.MaxShardCount)
	case len(genesis.GetShards()) != shardCount:
		return fmt.Errorf("genesis lists %d shards, but shard_count is %d", len(genesis.GetShards()), shardCount)
	case genesis.GetSupply() > block.MaxAmount:
		return fmt.Errorf("genesis supply %d is above the limit of %d", genesis.GetSupply(), uint64(block.MaxAmount))
	}
	remaining := genesis.GetSupply()
	for index, shard := range genesis.GetShards() {
		if size := len(shard.GetStateRoot()); size != len(block.Hash{}) {
			return fmt.Errorf("genesis state_root of shard %d has %d bytes, expected %d", index, size, len(block.Hash{}))
		}
		if shard.GetTotalMoney() > remaining {
			return fmt.Errorf("genesis shards 0 to %d hold more than the supply of %d", index, genesis.GetSupply())
		}
		remaining -= shard.GetTotalMoney()
	}
	if remaining != 0 {
		return fmt.Errorf("genesis shards hold %d less than the supply of %d", remaining, genesis.GetSupply())
	}
	return ValidateConfig(genesis.GetConfig(), shardCount)
}

// NewView returns the view at height 0.
func NewView(genesis *wire.Genesis) *View {
	chainID := ComputeChainID(genesis)
	view := &View{
		ChainID:   chainID,
		Timestamp: block.Timestamp(max(genesis.GetCreatedAt(), 0)),
		ChainHash: chainID,
		Config:    genesis.GetConfig(),
		Shards:    make([]ShardStatus, len(genesis.GetShards())),
	}
	for index, shard := range genesis.GetShards() {
		status := &view.Shards[index]
		status.AccountCount, status.TotalMoney = shard.GetAccountCount(), shard.GetTotalMoney()
		copy(status.Root[:], shard.GetStateRoot())
	}
	return view
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}
