package location

import (
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A substitute has the hash of the body that it replaces, so the hash chain accepts both. A chunk that no manifest lists may have the
// wrong one: the original from another backup, or a substitute of a recovery that was interrupted.

// Substitution is a range of lost blocks of one shard. FirstNumber and PlanHash are those of block.Loss.
type Substitution struct {
	Shard                   block.ShardID
	FirstNumber, LastNumber block.Number
	PlanHash                uint64
}

// Substitutions is shared between manifests, and never modified.
type Substitutions []Substitution

// ListSubstitutions returns those that the chain records in config.
func ListSubstitutions(config *wire.Config) (listed Substitutions) {
	for _, loss := range config.GetBlockLosses() {
		listed = listed.addRange(Substitution{block.ShardID(loss.GetShard()), block.Number(loss.GetFirstNumber()), block.Number(loss.GetLastNumber()), loss.GetPlanHash()})
	}
	return listed
}

// addRange returns a copy that has added. It extends an element with the same first block and PlanHash.
func (s Substitutions) addRange(added Substitution) Substitutions {
	result := slices.Clone(s)
	for index, known := range result {
		if known.Shard == added.Shard && known.FirstNumber == added.FirstNumber && known.PlanHash == added.PlanHash {
			result[index].LastNumber = max(known.LastNumber, added.LastNumber)
			return result
		}
	}
	return append(result, added)
}

// countMatchingBlocks returns the length of the longest prefix of blocks that has exactly the substitutes of s.
func (s Substitutions) countMatchingBlocks(blocks []*pollardv1.RawBlock) int {
	for index, raw := range blocks {
		if body, err := block.PeekBody(raw.GetBody()); err != nil || !s.matchesBody(body) {
			return index
		}
	}
	return len(blocks)
}

// matchesBody uses the first range that has body, since a later recovery that continues a loss repeats its FirstNumber.
func (s Substitutions) matchesBody(body *block.Body) bool {
	for _, known := range s {
		if known.Shard == body.Shard && known.FirstNumber <= body.Number && body.Number <= known.LastNumber {
			return body.Substitute != nil && body.Substitute.FirstNumber == known.FirstNumber && body.Substitute.PlanHash == known.PlanHash
		}
	}
	return body.Substitute == nil
}
