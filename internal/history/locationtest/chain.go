// Package locationtest makes valid chains in the form in which a location stores them.
package locationtest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Chain is a random chain with imported opening balances. Its proofs are arbitrary bytes.
type Chain struct {
	*ledgertest.Chain
	// Raw[h-1] belongs to height h.
	Raw []*pollardv1.RawBlock
	t   testing.TB
}

// NewChain returns a chain of blockCount blocks. All chains have one genesis, and those of one seed the same blocks.
func NewChain(t testing.TB, seed uint64, blockCount int) *Chain {
	c := &Chain{Chain: ledgertest.NewChain(t, rand.New(rand.NewPCG(seed, seed)).IntN), t: t}
	return c.Extend(blockCount)
}

// Extend appends blockCount blocks, and returns c.
func (c *Chain) Extend(blockCount int) *Chain {
	c.AppendRandomBlocks(blockCount)
	for _, ordered := range c.Blocks[len(c.Raw):] {
		var config *wire.Config
		if len(c.Raw) == 0 {
			config = &wire.Config{ActiveVersion: version.Max, Placements: make([]*wire.Placement, ledgertest.ShardCount)}
		}
		raw, err := location.NewRawBlock(&ordered.Entry, fmt.Append(nil, "proof ", len(c.Raw)), ordered.EncodedBody, config)
		if err != nil {
			c.t.Fatal(err)
		}
		c.Raw = append(c.Raw, raw)
	}
	return c
}

// GetOrigin returns the chain's origin, with a table of references of two parts.
func (c *Chain) GetOrigin() location.OriginSource {
	return location.OriginSource{
		Genesis:        c.Genesis,
		LoadState:      func(shard block.ShardID) (*state.State, error) { return ledgertest.NewGenesisState(shard), nil },
		ReadReferences: func(part int) ([]byte, error) { return [][]byte{{1}, {2}, nil}[part], nil },
	}
}
