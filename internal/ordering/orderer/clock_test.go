package orderer_test

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

const day = 24 * time.Hour

// setWallOffset also starts the hosts that are down.
func (c *cluster) setWallOffset(offset time.Duration, hosts ...*machine) {
	c.startMachines(hosts...)
	for _, host := range hosts {
		host.process.WallOffset = offset
	}
}

// requireTimeOffset orders a block, and compares its timestamp and the node's ledger time with the true time.
func (c *cluster) requireTimeOffset(expected, tolerance time.Duration) {
	c.t.Helper()
	c.orderBlocks(1)
	for _, timestamp := range []block.Timestamp{c.nodes[0].client.View().Timestamp, c.nodes[0].client.LedgerTime()} {
		if offset := timestamp.Time().Sub(simulator.StartTime.Add(c.Now())); (offset - expected).Abs() > tolerance {
			c.t.Fatalf("at %v: ledger time is off by %v, expected %v", c.Now(), offset, expected)
		}
	}
}

func (c *cluster) requirePendingStep(expected, tolerance time.Duration) {
	c.t.Helper()
	leader, _ := c.waitForLeader()
	if size := ledgertime.DecodeStep(leader.orderer.Status().GetPendingStep()).Size; (size - expected).Abs() > tolerance {
		c.t.Fatalf("at %v: the pending step is %v, expected %v", c.Now(), size, expected)
	}
}

func (c *cluster) requireLead(minimum, maximum time.Duration) {
	c.t.Helper()
	for _, node := range c.nodes {
		if lead := node.client.View().GetLead(); lead < minimum || lead > maximum {
			c.t.Fatalf("at %v: %s has the lead %v, expected %v to %v", c.Now(), node.name, lead, minimum, maximum)
		}
	}
}

func TestStepOfAllClocksSurvivesFailoversAndRestarts(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{30 * time.Minute, day, -day} {
		c := startCluster(t, 1)
		c.setWallOffset(offset, c.listMachines()...)
		c.RunFor(time.Second)
		for count := range ordererCount {
			leader, followers := c.waitForLeader()
			c.cutPower(append(followers[:count:count], leader)...)
			c.RunFor(3 * time.Second)
			c.setWallOffset(offset, c.orderers...)
			c.requireTimeOffset(0, 20*time.Millisecond)
			c.requirePendingStep(offset, 20*time.Millisecond)
		}
		c.setWallOffset(0, c.listMachines()...)
		c.RunFor(time.Second)
		c.requireTimeOffset(0, 20*time.Millisecond)
		c.requirePendingStep(0, 0)
	}
}

func TestClocksOfOrderersThatStoppedDuringAStepDoNotCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.setWallOffset(day, c.orderers[2:]...)
	c.RunFor(time.Second)
	c.requirePendingStep(day, time.Second)
	c.cutPower(c.orderers[3:]...)
	c.RunFor(10 * time.Second)
	c.requirePendingStep(0, 0)
}

func TestHeartbeatsThatWaitedOutAPauseAreNoStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	leader.process.Pause()
	c.RunFor(100 * time.Millisecond)
	c.cutPower(followers...)
	c.RunFor(10 * time.Second)
	leader.process.Resume()
	if c.RunUntil(time.Second, func() bool { return leader.orderer.Status().GetPendingStep() != nil }) {
		t.Errorf("status is %v, expected no pending step", leader.orderer.Status())
	}
}

func TestLeadIsRecordedWhileTheClocksAreBehind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.setWallOffset(-day, c.orderers...)
	c.RunFor(200 * time.Millisecond)
	c.requireLead(day, day+time.Second)

	// The record is in checkpoints and snapshots.
	c.orderBlocks(40)
	c.cutPower(c.nodes[1], c.orderers[0], c.orderers[1])
	c.setWallOffset(-day, c.listMachines()...)
	c.waitForConvergence()
	c.requireLead(day, day+time.Second)

	for _, host := range c.orderers {
		host.process.Pause()
		c.AfterFunc(10*time.Second, host.process.Resume)
	}
	c.RunUntil(11*time.Second, func() bool {
		c.requireLead(day, day+time.Second)
		return false
	})

	c.setWallOffset(0, c.orderers...)
	c.RunFor(200 * time.Millisecond)
	c.requireLead(0, 0)
}

func TestSlowDisksDoNotMultiplyARecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.waitForConvergence()
	for _, host := range c.orderers {
		host.process.MaxWorkDelay, host.process.WallOffset = 200*time.Millisecond, -day
	}
	updateCount := len(c.nodes[0].updates)
	c.RunFor(3 * time.Second)
	if updates := c.nodes[0].updates[updateCount:]; len(updates) != 1 || len(updates[0].Events) != 1 {
		t.Errorf("the updates are %+v, expected one with one record", updates)
	}
}

func TestNodeHasTheLedgerTimeWithItsFirstView(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.cutPower(c.listMachines()...)
	c.RunFor(time.Minute)
	c.startMachines(c.listMachines()...)
	c.waitUntil("a view", func() bool { return c.nodes[0].client.View() != nil })
	if lag := simulator.StartTime.Add(c.Now()).Sub(c.nodes[0].client.LedgerTime().Time()); lag > time.Second {
		t.Errorf("the node's ledger time lags by %v, expected at most 1 s", lag)
	}
}

func TestLedgerTimeIsRightFifteenMinutesAfterALongStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.cutPower(c.listMachines()...)
	c.RunFor(day)
	c.startMachines(c.listMachines()...)
	c.RunFor(3 * time.Second)
	// Fewer processes save real time. The two orderers then have to learn the step's age.
	c.cutPower(c.listMachines()[3:]...)
	c.RunFor(ledgertime.StepoutInterval - 4*time.Second)
	c.startMachines(c.listMachines()...)
	c.requireTimeOffset(-day, 2*time.Second)
	c.requirePendingStep(day, 2*time.Second)
	c.RunFor(3 * time.Second)
	c.requireTimeOffset(0, 20*time.Millisecond)
}

func TestStopIsMeasuredBeforeTheLogIsReplayed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.cutPower(c.listMachines()...)
	c.setWallOffset(day, c.listMachines()...)
	for _, host := range c.orderers {
		host.process.MaxWorkDelay = 10 * time.Second
		c.AfterFunc(time.Second, func() { host.process.MaxWorkDelay = simulator.DefaultMaxWorkDelay })
	}
	c.RunFor(10 * time.Second)
	c.requireTimeOffset(0, 2*time.Second)
}

func TestIdleTimeDoesNotCountAsAStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.RunFor(150 * time.Second)
	c.cutPower(c.listMachines()...)
	c.RunFor(59 * time.Minute)
	c.startMachines(c.listMachines()...)
	c.requireTimeOffset(0, 20*time.Millisecond)
}

func TestLongStopReopensNoPeriodThatAReaderHasSeenEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	c.RunFor(30 * time.Second)
	reader := c.nodes[0]
	periodEnd, updateCount := reader.client.LedgerTime(), len(reader.updates)
	for range 24 {
		reader.client.ReadIndex(func(block.Height, error) {})
		c.RunFor(250 * time.Millisecond)
	}
	c.RunFor(10 * time.Second)
	if recordCount := len(reader.updates) - updateCount; recordCount > 2 {
		t.Errorf("6 s of reads caused %d records, expected at most 2", recordCount)
	}
	c.cutPower(c.listMachines()...)
	c.RunFor(2 * day)
	c.startMachines(c.listMachines()...)
	c.orderBlocks(1)
	if timestamp := reader.client.View().Timestamp; timestamp <= periodEnd {
		t.Errorf("a new block is dated %v, expected a time after %v", timestamp.Time(), periodEnd.Time())
	}
}

func TestFirstStartLongAfterTheGenesisTakesTheWallClocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.genesis.CreatedAt = simulator.StartTime.Add(-day).UnixMicro()
	c.startChain()
	c.requireTimeOffset(0, 20*time.Millisecond)
}

func TestHeartbeatsThatWaitedOutANodePauseDoNotLowerLedgerTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(1)
	for _, node := range c.nodes {
		node.process.Pause()
	}
	c.RunFor(500 * time.Millisecond)
	c.cutPower(c.orderers...)
	c.RunFor(18 * time.Second)
	for _, node := range c.nodes {
		node.process.Resume()
	}
	c.RunUntil(time.Second, func() bool {
		if lag := simulator.StartTime.Add(c.Now()).Sub(c.nodes[0].client.LedgerTime().Time()); lag > 100*time.Millisecond {
			t.Fatalf("the node's ledger time lags by %v, expected at most 100 ms", lag)
		}
		return false
	})
	c.startMachines(c.orderers...)
	c.requireTimeOffset(0, 100*time.Millisecond)
}
