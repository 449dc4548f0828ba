package loadgen

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/pollard-pay/pollard/client"
)

// pacer releases scheduled work in ticks that are at least interval apart.
type pacer struct {
	ctx       context.Context
	startedAt time.Time
	interval  time.Duration
	// tick is the offset of the current tick. Work up to it is due.
	tick time.Duration
}

// waitUntil returns once offset is due, or false if the context ends first.
func (p *pacer) waitUntil(offset time.Duration) bool {
	if offset <= p.tick {
		return true
	}
	// Ticks are multiples of interval, so that the calls of all schedules share their writes.
	select {
	case <-time.After(max(offset, p.tick.Truncate(p.interval)+p.interval) - time.Since(p.startedAt)):
		p.tick = time.Since(p.startedAt)
	case <-p.ctx.Done():
	}
	return p.ctx.Err() == nil
}

// submitter sends scheduled payments without waiting for earlier answers.
type submitter struct {
	options  *Options
	caller   caller
	recorder *recorder
	calls    sync.WaitGroup
}

func (s *submitter) runSchedule(pacer *pacer, payments schedule) {
	var due, sorted []payment
	flush := func() {
		s.recorder.bindPayments(due)
		ordered := due
		if !s.options.SendsWholeCalls {
			sorted = sortByShard(sorted, due, len(s.recorder.Shards))
			ordered = sorted
		}
		for chunk := range slices.Chunk(ordered, s.options.getCallSize()) {
			s.submitPayments(chunk)
		}
		due = due[:0]
	}
	defer flush()
	for next := range payments {
		if next.offset > pacer.tick || len(due) == client.MaxBatchSize {
			flush()
			if !pacer.waitUntil(next.offset) {
				return
			}
		}
		due = append(due, next)
	}
}

// sortByShard copies payments into buffer, with a stable counting sort by the payer's shard. Receipts
// arrive shard by shard, so that each group then touches adjacent memory.
func sortByShard(buffer, payments []payment, shardCount int) []payment {
	sorted := append(buffer[:0], payments...)
	if len(payments) < shardCount {
		return sorted
	}
	starts := make([]int, shardCount+1)
	for index := range payments {
		starts[payments[index].from%uint64(shardCount)+1]++
	}
	for shard := range shardCount {
		starts[shard+1] += starts[shard]
	}
	for _, next := range payments {
		start := &starts[next.from%uint64(shardCount)]
		sorted[*start] = next
		*start++
	}
	return sorted
}

func (s *submitter) submitPayments(payments []payment) {
	b, now := &batch{transfers: make([]transferState, len(payments))}, time.Now()
	for index := range payments {
		if payments[index].id == uuid.Nil {
			payments[index].id = generateID(now, s.options.RandomIDs)
		}
		b.transfers[index].payment = payments[index]
	}
	if !s.recorder.recordSubmission(b) {
		return
	}
	s.calls.Add(1)
	s.caller.submitBatch(b, func(updates []client.Update) {
		s.recorder.recordUpdates(b, updates)
		if b.openCount == 0 {
			s.calls.Done()
		}
	})
}

// generateID returns a UUID of version 7 or, if isRandom, 4. Unlike client.NewID, it takes no lock and
// reads no clock.
func generateID(now time.Time, isRandom bool) (id uuid.UUID) {
	high := uint64(now.UnixMilli())<<16 | 0x7000 | rand.Uint64()&0xfff
	if isRandom {
		high = rand.Uint64()&^0xf000 | 0x4000
	}
	binary.BigEndian.PutUint64(id[:8], high)
	binary.BigEndian.PutUint64(id[8:], rand.Uint64()>>2|1<<63)
	return id
}
