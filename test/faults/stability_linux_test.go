package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

const (
	slowLinkDelay = 200 * time.Millisecond
	slowDiskDelay = 500 * time.Millisecond
	// stabilityDuration is many times what a failover and the return of a preferred leader take.
	stabilityDuration = 8 * faultDuration
	// maxLeaderChanges allows a move at the onset of a condition, a return, and a second move.
	maxLeaderChanges = 3
)

func slowAllLinks(c *testCluster) {
	c.requireStableLeadership(func() {
		c.delaySenders(slowLinkDelay/2, c.listNames("")...)
		time.Sleep(stabilityDuration)
	})
}

func slowAllDisks(c *testCluster) {
	for _, name := range slices.Concat(c.listNames("orderer"), c.listNames("node")) {
		c.attachSlowDisk(name)
	}
	c.requireStableLeadership(func() {
		for _, disk := range c.slowDisks {
			disk.setDelay(slowDiskDelay / 2)
		}
		time.Sleep(stabilityDuration)
	})
}

// flapLeaderLinks cuts both leaders off for longer than the failure detectors need, again and again.
func flapLeaderLinks(c *testCluster) {
	const cutDuration, healedDuration = 700 * time.Millisecond, 1300 * time.Millisecond
	leaders := c.listLeaders()
	c.requireStableLeadership(func() {
		for range stabilityDuration / (cutDuration + healedDuration) {
			c.isolateProcesses(leaders...)
			c.keepLinksBlocked(cutDuration)
			c.healLinks()
			time.Sleep(healedDuration)
		}
	})
}

// overloadCluster sends full batches to every node as fast as they are accepted or refused.
func overloadCluster(c *testCluster) {
	const callersPerNode = 4
	c.requireStableLeadership(func() {
		var callers sync.WaitGroup
		defer callers.Wait()
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		var isOverloaded atomic.Bool
		for _, node := range slices.Repeat(c.listNames("node"), callersPerNode) {
			callers.Go(func() {
				for ctx.Err() == nil {
					request := &api.CreateTransfersRequest{Wait: api.Wait_WAIT_ACCEPTED}
					for index := range client.MaxBatchSize {
						request.Transfers = append(request.Transfers, newGenesisTransfer(uint32(index%shardCount)))
					}
					response, _ := c.getClient(node).CreateTransfers(ctx, request) // Timeouts are expected too.
					if slices.ContainsFunc(response.GetReceipts(), func(receipt *api.Receipt) bool { return receipt.Reason == "overloaded" }) {
						isOverloaded.Store(true)
					}
				}
			})
		}
		time.Sleep(stabilityDuration)
		c.waitUntil(func() error {
			if !isOverloaded.Load() {
				return errors.New("no transfer has been refused as overloaded")
			}
			return nil
		})
	})
}

// newGenesisTransfer returns a transfer between genesis accounts of one shard, which the workload does not use.
func newGenesisTransfer(shard uint32) *api.Transfer {
	return &api.Transfer{Id: uuid.NewString(), From: uint64(2*shardCount + shard), To: uint64(3*shardCount + shard), Amount: 1}
}

// requireStableLeadership limits the leader changes of each shard and of the orderers while keepFault runs,
// and requires progress before the fault is healed.
func (c *testCluster) requireStableLeadership(keepFault func()) {
	c.t.Helper()
	before := c.countLeaderChanges()
	keepFault()
	c.waitForProgress()
	for group, count := range c.countLeaderChanges() {
		harness.LogStep(c.t, group, "changed its leader", count-before[group], "times")
		if count > before[group]+maxLeaderChanges {
			c.t.Errorf("%s changed its leader %d times, expected at most %d", group, count-before[group], maxLeaderChanges)
		}
	}
}

// countLeaderChanges returns each shard's epoch and the orderers' term.
func (c *testCluster) countLeaderChanges() map[string]uint64 {
	counts := map[string]uint64{}
	for _, node := range c.listNames("node") {
		status := c.getStatus(node)
		for _, shard := range status.Shards {
			group := fmt.Sprint("shard ", shard.Shard)
			counts[group] = max(counts[group], shard.Epoch)
		}
		for _, orderer := range status.Orderers {
			counts["the ordering group"] = max(counts["the ordering group"], orderer.Term)
		}
	}
	return counts
}
