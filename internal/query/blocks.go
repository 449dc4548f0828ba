package query

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

// The limits of one BodiesQuery. A unit of weight takes under 300 bytes, so an answer is under 10 MB.
const (
	MaxBodiesCount  = 1024
	MaxBodiesWeight = 4 * block.MaxWeight
)

func (r *reader) readBodies(query *wire.BodiesQuery) ([][]byte, error) {
	first, count := block.Number(query.GetFirstNumber()), block.Number(query.GetCount())
	if first == 0 || first > r.number || count > min(r.number-first+1, MaxBodiesCount) {
		return nil, fmt.Errorf("%d blocks from number %d are out of range: the newest is %d", count, first, r.number)
	}
	bodies, weight := make([][]byte, count), 0
	for index := range count {
		entry, encoded, err := r.view.Store.ReadBlock(first + index)
		if err != nil {
			return nil, err
		}
		if weight += entry.Header.Weight; weight > MaxBodiesWeight {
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
