package block

import "fmt"

// A restored cluster has lost whatever followed its backup, so it must never give a name from that lost history a
// new meaning. Each restore therefore starts a Generation, which is part of its epochs and of its new account IDs:
//
//	epoch = generation * epochsPerGeneration + leader changes since the restore
//	row   = generation << accountIndexBits | index in the shard's array
//	ID    = row * shard count + shard, or (row + 1) * shard count on shard 0
//
// A block names its epoch, so execution knows the generation from the body alone. The array stays dense: after a
// restore, the index of a lost account belongs to an account of another generation, and so to another ID.

// Generation identifies one restore or forced recovery of a chain. A chain that has had neither has generation 0.
type Generation uint64

const (
	// MaxGeneration is the greatest result of GetMaxGeneration. It keeps epochs below 2^53.
	MaxGeneration Generation = 4000 * MaxShardCount
	// ReadOnlyGeneration belongs to every read-only copy, which creates no account.
	ReadOnlyGeneration = MaxGeneration + 1

	accountIndexBits    = 31
	epochsPerGeneration = 1_000_000_000
)

// GetMaxGeneration returns the limit that keeps the account IDs of shardCount shards below 2^53.
func GetMaxGeneration(shardCount int) Generation { return MaxGeneration / Generation(shardCount) }

// generationRangeDivisor limits a draw to a part of the remaining generations, which leaves enough for hundreds of further ones.
const generationRangeDivisor = 32

// GetMaxGenerationStep returns how far above used the result of DrawGeneration can be.
func GetMaxGenerationStep(used Generation, shardCount int) Generation {
	return (max(GetMaxGeneration(shardCount), used+1)-used-1)/generationRangeDivisor + 1
}

// DrawGeneration returns a generation above used. It depends on random, which makes it unlikely to be in use even if the
// operator has forgotten a restore.
func DrawGeneration(used Generation, shardCount int, random uint64) (Generation, error) {
	if limit := GetMaxGeneration(shardCount); used >= limit {
		return 0, fmt.Errorf("no generation follows %d: the limit is %d", used, limit)
	}
	return used + 1 + Generation(random)%GetMaxGenerationStep(used, shardCount), nil
}

// FirstEpoch returns the epoch in which the generation starts. Like epoch 0, it has no blocks.
func (g Generation) FirstEpoch() Epoch { return Epoch(g * epochsPerGeneration) }

// Generation returns the generation in which the epoch was granted.
func (e Epoch) Generation() Generation { return Generation(e / epochsPerGeneration) }

// Generation returns the generation in which the account was created. id must not be 0.
func (id AccountID) Generation(shardCount int) Generation {
	return Generation((uint64(id) - 1) / uint64(shardCount) >> accountIndexBits)
}

// NewAccountID returns the ID of the account that the generation creates at index.
func (g Generation) NewAccountID(shard ShardID, index uint64, shardCount int) AccountID {
	return NewAccountID(shard, uint64(g)<<accountIndexBits|index, shardCount)
}
