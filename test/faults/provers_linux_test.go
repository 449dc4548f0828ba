package faults

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/google/uuid"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

var proverStallDuration = flag.Duration("prover-stall", faultDuration, "the time for which a full backlog must stay constant")

// throttleProver lets prover-1 run a tenth of the time. Even shards that are pinned to it must progress.
func throttleProver(c *testCluster) {
	const timeSlice = 10 * time.Millisecond
	pid := c.GetProcess("prover-1").PID
	ctx, cancel := context.WithCancel(c.t.Context())
	var throttle sync.WaitGroup
	defer throttle.Wait()
	defer cancel()
	throttle.Go(func() {
		// A signal fails only after an exit, which waitForProgress reports.
		for ctx.Err() == nil {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(9 * timeSlice)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			time.Sleep(timeSlice)
		}
	})
	c.requireProgressDuringFault()
}

func pauseSharedProvers(c *testCluster) {
	c.pauseProcesses("prover-1")
	c.requireProgressDuringFault()
	c.pauseProcesses("prover-2")
	c.requireStall()
	requireBoundedBacklog(c)
}

func pausePinnedProvers(c *testCluster) {
	c.pauseProcesses("prover-1")
	c.requireStall(listPinnedShards(0)...)
	requireBoundedBacklog(c)
	c.waitForProgress(listPinnedShards(0)...)
	c.pauseProcesses("prover-2")
	c.requireStall()
}

// requireBoundedBacklog waits until shard 0, which has no prover, refuses transfers and seals no more blocks.
func requireBoundedBacklog(c *testCluster) {
	c.waitUntil(func() error {
		receipt, err := c.submitTransfer("node-1", api.Wait_WAIT_ACCEPTED, &api.Transfer{Id: uuid.NewString(), From: shardCount, To: 1, Amount: 1})
		if receipt.GetStatus() != api.Status_STATUS_REFUSED || receipt.RetryAfterMs == 0 {
			return fmt.Errorf("a transfer has receipt {%v} and error %v, expected a temporary refusal", receipt, err)
		}
		return nil
	})
	// A stall of the machine can change the leader, or raise the cap.
	c.waitUntilSteady(func() error {
		before := c.getStatus("node-1").Shards[0]
		time.Sleep(*proverStallDuration)
		if after := c.getStatus("node-1").Shards[0]; after.UnorderedBlocks != before.UnorderedBlocks || after.Epoch != before.Epoch || after.Problem == "" {
			return fmt.Errorf("shard {%v} became {%v}, expected a constant backlog and epoch, and a problem", before, after)
		}
		return nil
	})
}
