package query

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The limits of one BodiesQuery. A unit of weight takes under 300 bytes, so an answer is under 10 MB.
const (
	MaxBodiesCount  = 1024
	MaxBodiesWeight = 4 * block.MaxWeight
)

// maxPrefetchedBodies full blocks take a small part of the location's cache.
const maxPrefetchedBodies = 64

func (r *reader) readBodies(query *wire.BodiesQuery) ([][]byte, error) {
	first, count := block.Number(query.GetFirstNumber()), block.Number(query.GetCount())
	if first == 0 || first > r.number || count > min(r.number-first+1, MaxBodiesCount) {
		return nil, fmt.Errorf("%d blocks from number %d are out of range: the newest is %d", count, first, r.number)
	}
	bodies, weight := make([][]byte, count), 0
	for index := range count {
		if index%maxPrefetchedBodies == 0 {
			r.view.prefetchBlocks(first+index, first+min(index+maxPrefetchedBodies, count)-1)
		}
		entry, encoded, err := r.view.Store.ReadBlock(first + index)
		if err != nil {
			return nil, err
		}
		weight += entry.Header.Weight
		if weight > MaxBodiesWeight {
			return nil, fmt.Errorf("%d blocks from number %d are above the weight limit of %d", count, first, MaxBodiesWeight)
		}
		bodies[index] = encoded
	}
	return bodies, nil
}

func (v *View) decodeBlock(number block.Number) (block.Entry, *block.Body, error) {
	entry, encoded, err := v.Store.ReadBlock(number)
	if err != nil {
		return block.Entry{}, nil, err
	}
	body, err := block.DecodeBody(encoded)
	return entry, body, err
}

// GroupBodyReads divides count blocks of consecutive heights among queries. Each group lists the indexes of
// consecutive blocks of one shard, within the limits of a BodiesQuery.
func GroupBodyReads(count int, getHeader func(index int) *block.Header) (groups [][]int) {
	type openGroup struct{ position, weight int }
	open := map[block.ShardID]*openGroup{}
	for index := range count {
		header := getHeader(index)
		group := open[header.Shard]
		if group == nil || group.weight+header.Weight > MaxBodiesWeight || len(groups[group.position]) == MaxBodiesCount {
			group = &openGroup{position: len(groups)}
			open[header.Shard], groups = group, append(groups, nil)
		}
		group.weight, groups[group.position] = group.weight+header.Weight, append(groups[group.position], index)
	}
	return groups
}
