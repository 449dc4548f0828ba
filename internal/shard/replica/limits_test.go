package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/leader"
)

func TestQueuesOfAStalledReplicaAreBounded(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	process := scheduler.NewProcess()
	env := &environment{view: &chain.View{Shards: make([]chain.ShardStatus, 1)}, Options: Options{
		Loop: process.NewLoop(""), FS: scheduler.NewDisk().Mount(process), Directory: "shard", Logger: slog.New(slog.DiscardHandler),
		LoadGenesis: func() (*state.State, error) {
			return state.NewState(state.SaltKey{}, 0, 1, 1, func(uint64) state.Account { return state.Account{} }), nil
		},
	}}
	s := &storage{env: env, onOpen: func() {}}
	s.open(func() error { return nil })
	scheduler.RunFor(time.Second)

	// The scheduler does not run again, so no save completes.
	c, r, held := &committer{env: env, storage: s}, &reader{env: env, storage: s}, &leadership{env: env}
	for number := range block.Number(100_000) {
		s.saveBody(block.Hash{byte(number), byte(number >> 8)}, new(block.Body).Encode(), func() {})
		c.queueEntry(&block.Entry{Header: block.Header{Number: number + 1}})
		r.waitForHeight(new(readRequest), 1, func(error) {})
		held.executeForwards([]*leader.Forward{{Epoch: 1}})
	}
	actual := [...]int{len(s.saves), len(c.entries), len(r.waiters), len(held.earlyForwards)}
	if expected := [...]int{maxPendingSaves, maxQueuedEntries, maxHeightWaiters, maxEarlyOperations}; actual != expected {
		t.Errorf("the replica holds %v saves, entries, reads and forwards, expected %v", actual, expected)
	}
}
