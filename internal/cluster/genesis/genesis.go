// Package genesis builds and loads the state of a chain at height 0.
package genesis

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// MaxAccounts limits the accounts of a genesis, at five times the largest planned size.
	MaxAccounts = 2_000_000_000
	// BalancesDirectory holds one state file per shard if the opening balances were imported.
	BalancesDirectory = "balances"
)

// BuildUniform returns a genesis, without Config, in which accounts 1..accountCount each hold balance.
// Nodes compute its states from these numbers, so it has no files.
func BuildUniform(ctx context.Context, shardCount int, accountCount, balance uint64) (*wire.Genesis, error) {
	switch {
	case accountCount < 1 || accountCount > MaxAccounts:
		return nil, fmt.Errorf("accounts is %d, expected 1 to %d", accountCount, MaxAccounts)
	case balance == 0:
		return nil, errors.New("initial-balance is 0, expected a positive amount: the supply is fixed at genesis")
	case balance > block.MaxAmount/accountCount:
		return nil, fmt.Errorf("the supply overflows: %d accounts with initial-balance %d exceed %d", accountCount, balance, uint64(block.MaxAmount))
	}
	return buildGenesis(ctx, shardCount, balance, func(saltKey state.SaltKey, shard block.ShardID) (*state.State, error) {
		return newUniformState(saltKey, shard, shardCount, block.CountShardAccounts(accountCount, shard, shardCount), balance), nil
	})
}

// LoadState returns a shard's state at height 0, after checking its root. directory contains
// BalancesDirectory if the opening balances were imported.
func LoadState(genesis *wire.Genesis, directory string, shard block.ShardID) (*state.State, error) {
	expected := genesis.GetShards()[shard]
	var shardState *state.State
	if balance := genesis.GetUniformBalance(); balance != 0 {
		saltKey, err := state.ParseSaltKey(genesis.GetSaltKey())
		if err != nil {
			return nil, err
		}
		shardState = newUniformState(saltKey, shard, int(genesis.GetShardCount()), expected.GetAccountCount(), balance)
	} else {
		file, err := os.Open(GetStatePath(directory, shard))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if shardState, err = state.ReadState(file); err != nil {
			return nil, fmt.Errorf("read %s: %w", file.Name(), err)
		}
	}
	if root := shardState.ComputeRoot(); !bytes.Equal(root[:], expected.GetStateRoot()) {
		return nil, fmt.Errorf("the opening balances of shard %d have root %s, expected %x", shard, root, expected.GetStateRoot())
	}
	return shardState, nil
}

// GetStatePath returns the path of a shard's imported opening balances under directory.
func GetStatePath(directory string, shard block.ShardID) string {
	return filepath.Join(directory, BalancesDirectory, fmt.Sprintf("shard-%d.state", shard))
}

// SaveState writes the file that LoadState reads.
func SaveState(directory string, state *state.State) error {
	size, _ := state.WriteTo(io.Discard) // io.Discard returns no error.
	encoded := bytes.NewBuffer(make([]byte, 0, size))
	if _, err := state.WriteTo(encoded); err != nil {
		return err
	}
	return datadir.WriteFile(GetStatePath(directory, state.Shard()), encoded.Bytes())
}

// CheckShardCount returns an error if a chain cannot have shardCount shards.
func CheckShardCount(shardCount int) error {
	if shardCount < 1 || shardCount > block.MaxShardCount {
		return fmt.Errorf("shards is %d, expected 1 to %d", shardCount, block.MaxShardCount)
	}
	return nil
}

func newUniformState(saltKey state.SaltKey, shard block.ShardID, shardCount int, accountCount, balance uint64) *state.State {
	return state.NewState(saltKey, shard, shardCount, accountCount, func(uint64) state.Account { return state.Account{Balance: balance} })
}

// buildGenesis hashes the shards in parallel, with one state per core in memory.
func buildGenesis(ctx context.Context, shardCount int, uniformBalance uint64,
	buildState func(state.SaltKey, block.ShardID) (*state.State, error),
) (*wire.Genesis, error) {
	if err := CheckShardCount(shardCount); err != nil {
		return nil, err
	}
	var saltKey state.SaltKey
	rand.Read(saltKey[:])
	genesis := &wire.Genesis{
		FormatVersion: chain.FormatVersion, SaltKey: saltKey[:], CreatedAt: time.Now().UnixMicro(),
		ShardCount: uint32(shardCount), UniformBalance: uniformBalance, Shards: make([]*wire.GenesisShard, shardCount),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range block.ShardID(shardCount) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			state, err := buildState(saltKey, shard)
			if err != nil {
				return err
			}
			root := state.ComputeRoot()
			genesis.Shards[shard] = &wire.GenesisShard{AccountCount: state.AccountCount(), TotalMoney: state.TotalMoney(), StateRoot: root[:]}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, shard := range genesis.Shards {
		genesis.Supply += shard.TotalMoney
	}
	return genesis, nil
}

// CountAccounts returns the number of accounts at height 0.
func CountAccounts(genesis *wire.Genesis) uint64 {
	var count uint64
	for _, shard := range genesis.GetShards() {
		count += shard.GetAccountCount()
	}
	return count
}
