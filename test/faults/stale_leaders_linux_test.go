package faults

import (
	"context"
	"fmt"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// staleCallTimeout is shorter than the replacement of a leader that hears no orderer.
const staleCallTimeout = 400 * time.Millisecond

// askStaleLeaders has a leader miss the order of one block, which another node shows. The history checker judges the answers.
func askStaleLeaders(c *testCluster) {
	for index := range history.ProbeClosureCount {
		c.waitUntil(c.resendThroughStaleLeader)
		c.healCluster()
		c.payClosedAccountThroughStaleLeader(index)
		c.healCluster()
	}
}

// submitBriefly records a submission, whatever its answer is.
func (c *testCluster) submitBriefly(node string, wait api.Wait, transfer *api.Transfer) {
	ctx, cancel := context.WithTimeout(c.t.Context(), staleCallTimeout)
	defer cancel()
	receipt, err := c.workload.SubmitTransfer(ctx, c.getNodeIndex(node), wait, transfer)
	harness.LogStep(c.t, node, "answers", receipt, err)
}

func (c *testCluster) resendThroughStaleLeader() error {
	leader, transfer := c.getStatus("node-1").Shards[0].Leader, c.workload.NewProbeTransfer(0, 1)
	other := c.listNames("node", leader)[0]
	accepted, _ := c.workload.SubmitTransfer(c.t.Context(), c.getNodeIndex(other), api.Wait_WAIT_ACCEPTED, transfer)
	err := c.blockAtStage(stageEntry, accepted, c.listNames("orderer"), []string{leader})
	c.orderTransfer(other, transfer)
	c.submitBriefly(leader, api.Wait_WAIT_ACCEPTED, transfer)
	return err
}

// payClosedAccountThroughStaleLeader tries to learn of a closure on shard 0 from a rejection, and then pays that account from shard 1.
func (c *testCluster) payClosedAccountThroughStaleLeader(index int) {
	var closer, lagging string
	c.waitUntil(func() error {
		shards := c.getStatus("node-1").Shards
		closer, lagging = shards[0].Leader, shards[1].Leader
		if closer == lagging {
			return fmt.Errorf("%s leads shards 0 and 1, expected different leaders", closer)
		}
		return nil
	})
	closure, debit, credit, err := c.workload.CloseProbeAccount(c.t.Context(), c.getNodeIndex(closer), index)
	if err == nil {
		c.submitBriefly(closer, api.Wait_WAIT_ACCEPTED, debit)
		err = c.blockAtStage(stageEntry, closure, c.listNames("orderer"), []string{lagging})
	}
	if err != nil {
		harness.LogStep(c.t, "this closure shows nothing:", err)
		return
	}
	c.submitBriefly(closer, api.Wait_WAIT_FINAL, debit)
	c.submitBriefly(lagging, api.Wait_WAIT_ACCEPTED, credit)
}
