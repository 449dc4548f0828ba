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
	// bodiesTimeout covers the failover of a read to another replica.
	bodiesTimeout = 2 * time.Second
	// maxRequestedWeight limits the bodies that are requested and have not arrived, and so their queue on the node's link.
	maxRequestedWeight = 100 * block.MaxWeight
)

// stepFetch gets the blocks of one step. If a shard does not answer, they end before its first block, and err is set only if none is left.
type stepFetch struct {
	blocks  []*pollardv1.RawBlock
	weight  int
	hasMore bool
	err     error

	isDone   bool
	duration time.Duration
	onDone   func()
}

// waitForBlocks calls done on the loop once the fetch has ended, which may be at once.
func (f *stepFetch) waitForBlocks(done func()) {
	if f.isDone {
		done()
	} else {
		f.onDone = done
	}
}

// startFetch starts the fetch of the blocks from height first.
func (u *upload) startFetch(first block.Height) *stepFetch {
	fetch, limits, startTime := new(stepFetch), u.stepLimits, u.Loop.Now()
	u.nextStepTime = startTime.Add(uploadInterval)
	finish := func(err error) {
		if len(fetch.blocks) == 0 {
			fetch.err = err
		}
		fetch.isDone, fetch.duration = true, u.Loop.Now().Sub(startTime)
		if fetch.onDone != nil {
			fetch.onDone()
		}
	}
	if first > u.Chain.View().Height {
		// A manifest without blocks keeps the other nodes from taking over, so a node that is cut off must write none.
		u.Chain.ReadIndex(func(_ block.Height, err error) { u.post(func() { finish(err) }) })
		return fetch
	}
	u.Chain.ListEntries(first, limits.getBlockCount(), true, func(records []client.ChainRecord, err error) {
		u.post(func() {
			if len(records) == 0 {
				finish(cmp.Or(err, client.ErrUnavailable))
				return
			}
			count := 0
			for weight := 0; count < len(records) && weight < limits.getWeight(); count++ {
				weight += records[count].Entry.Header.Weight
			}
			fetch.hasMore = count < len(records) || count == limits.getBlockCount()
			u.fetchBodies(records[:count], func(blocks []*pollardv1.RawBlock, err error) {
				u.stepLimits.recordFetch(count, err)
				fetch.blocks = blocks
				for index := range blocks {
					fetch.weight += records[index].Entry.Header.Weight
				}
				finish(err)
			})
		})
	})
	return fetch
}

// bodyFetch reads the bodies of records, with at most about maxRequestedWeight at a time.
type bodyFetch struct {
	*session
	records []client.ChainRecord
	blocks  []*pollardv1.RawBlock
	// unsentBatches has the indexes in records of each remaining request. Their first indexes ascend.
	unsentBatches              [][]int
	openCount, requestedWeight int
	firstErr                   error
	done                       func([]*pollardv1.RawBlock, error)
}

// fetchBodies calls done on the loop with the longest prefix of records whose bodies have arrived.
func (s *session) fetchBodies(records []client.ChainRecord, done func([]*pollardv1.RawBlock, error)) {
	fetch := &bodyFetch{session: s, records: records, blocks: make([]*pollardv1.RawBlock, len(records)), done: done}
	fetch.unsentBatches = query.GroupBodyReads(len(records), func(index int) *block.Header { return &records[index].Entry.Header })
	fetch.sendRequests()
}

// sendRequests sends none after a failure, since the prefix ends before their blocks.
func (f *bodyFetch) sendRequests() {
	for ; len(f.unsentBatches) > 0 && f.firstErr == nil && f.requestedWeight < maxRequestedWeight; f.unsentBatches = f.unsentBatches[1:] {
		f.requestBatch(f.unsentBatches[0])
	}
	if f.openCount == 0 {
		f.done(f.blocks[:slices.Index(append(f.blocks, nil), nil)], f.firstErr)
	}
}

func (f *bodyFetch) requestBatch(indexes []int) {
	first, last := &f.records[indexes[0]].Entry, &f.records[indexes[len(indexes)-1]].Entry
	weight := 0
	for _, index := range indexes {
		weight += f.records[index].Entry.Header.Weight
	}
	f.openCount, f.requestedWeight = f.openCount+1, f.requestedWeight+weight
	request := &wire.BodiesQuery{FirstNumber: uint64(first.Header.Number), Count: uint32(len(indexes))}
	f.Shards.ReadBodies(first.Header.Shard, last.Height, request, bodiesTimeout, func(bodies [][]byte, err error) {
		f.post(func() {
			if err == nil && len(bodies) != len(indexes) {
				err = fmt.Errorf("got %d bodies, expected %d", len(bodies), len(indexes))
			}
			for position := 0; err == nil && position < len(bodies); position++ {
				record := &f.records[indexes[position]]
				f.blocks[indexes[position]], err = location.NewRawBlock(&record.Entry, record.Proof, bodies[position], record.Config)
			}
			if err != nil && f.firstErr == nil {
				f.firstErr = fmt.Errorf("read block %d of shard %d: %w", first.Header.Number, first.Header.Shard, err)
			}
			f.openCount, f.requestedWeight = f.openCount-1, f.requestedWeight-weight
			f.sendRequests()
		})
	})
}
