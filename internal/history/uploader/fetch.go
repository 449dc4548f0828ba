package uploader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	// These limit one step of the upload, to about 30 MB of plain transfers.
	minStepBlocks, maxStepBlocks = 4, query.MaxBodiesCount
	maxStepWeight                = 100 * block.MaxWeight
	// bodiesTimeout covers the failover of a read to another replica.
	bodiesTimeout = 2 * time.Second
)

// fetchBlocks calls done on the loop with the blocks of the next step, from height first. If a shard does not answer,
// they end before its first block, and the error is returned only if none is left.
func (u *upload) fetchBlocks(first block.Height, done func(blocks []*pollardv1.RawBlock, hasMore bool, err error)) {
	limit := cmp.Or(u.stepBlockLimit, maxStepBlocks)
	if first > u.Chain.View().Height {
		// A manifest without blocks keeps the other nodes from taking over, so a node that is cut off must write none.
		u.Chain.ReadIndex(func(_ block.Height, err error) { u.post(func() { done(nil, false, err) }) })
		return
	}
	u.Chain.ListEntries(first, limit, true, func(records []client.ChainRecord, err error) {
		u.post(func() {
			if len(records) == 0 {
				done(nil, false, cmp.Or(err, client.ErrUnavailable))
				return
			}
			count, weight := 0, 0
			for ; count < len(records) && weight < maxStepWeight; count++ {
				weight += records[count].Entry.Header.Weight
			}
			hasMore := count < len(records) || count == limit
			u.fetchBodies(records[:count], func(blocks []*pollardv1.RawBlock, err error) {
				// After an outage, a link may be too slow for a whole step within bodiesTimeout.
				u.stepBlockLimit = min(limit+limit/4, maxStepBlocks)
				if err != nil {
					u.stepBlockLimit = max(count/2, minStepBlocks)
				}
				if len(blocks) > 0 {
					err = nil
				}
				done(blocks, hasMore, err)
			})
		})
	})
}

// fetchBodies calls done on the loop with the longest prefix of records whose bodies have arrived.
func (s *session) fetchBodies(records []client.ChainRecord, done func([]*pollardv1.RawBlock, error)) {
	batches := query.GroupBodyReads(len(records), func(index int) *block.Header { return &records[index].Entry.Header })
	blocks, remainingCount := make([]*pollardv1.RawBlock, len(records)), len(batches)
	var firstErr error
	for _, indexes := range batches {
		first, last := &records[indexes[0]].Entry, &records[indexes[len(indexes)-1]].Entry
		request := &wire.BodiesQuery{FirstNumber: uint64(first.Header.Number), Count: uint32(len(indexes))}
		s.Shards.ReadBodies(first.Header.Shard, last.Height, request, bodiesTimeout, func(bodies [][]byte, err error) {
			s.post(func() {
				if err == nil && len(bodies) != len(indexes) {
					err = fmt.Errorf("got %d bodies, expected %d", len(bodies), len(indexes))
				}
				for position := 0; err == nil && position < len(bodies); position++ {
					record := &records[indexes[position]]
					blocks[indexes[position]], err = location.NewRawBlock(&record.Entry, record.Proof, bodies[position], record.Config)
				}
				if err != nil && firstErr == nil {
					firstErr = fmt.Errorf("read block %d of shard %d: %w", first.Header.Number, first.Header.Shard, err)
				}
				remainingCount--
				if remainingCount == 0 {
					done(blocks[:slices.Index(append(blocks, nil), nil)], firstErr)
				}
			})
		})
	}
}
