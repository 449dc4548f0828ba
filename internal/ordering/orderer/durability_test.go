package orderer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// requireDurableRecords cuts the power of host, and checks that its disk has the records up to height.
func (c *cluster) requireDurableRecords(host *machine, height block.Height) {
	c.t.Helper()
	c.cutPower(host)
	c.editStorage(host, func(data *storage.Storage) {
		if records, err := data.Chain.LoadRecords(1, height); err != nil || len(records) != int(height) {
			c.t.Fatalf("%s has %d durable records with error %v, expected %d", host.name, len(records), err, height)
		}
	})
}

func TestChainSurvivesReplacingEachOrdererOfAnIdleLedger(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(5)
	for _, host := range c.orderers {
		c.restartWithDisk(host, c.NewDisk())
		c.waitUntil("a status without a wait", func() bool {
			return host.orderer.Status().GetHeight() == 5 && host.orderer.Status().GetWaitingFor() == ""
		})
		c.requireDurableRecords(host, 5)
		c.startMachines(host)
		c.waitForConvergence()
	}
	c.cutPower(c.listMachines()...)
	c.startMachines(c.listMachines()...)
	c.requireStoredChain(c.orderers[0])
}

func TestRecordsAreDurableBeforeASnapshotReplacesTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startCluster(t, seed)
		_, followers := c.waitForLeader()
		host := followers[2]
		c.orderBlocks(5)
		c.waitForConvergence()
		c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
			envelope, _ := message.(*wire.OrdererEnvelope)
			_, isReply := message.(*wire.ChainReply)
			return to != host.name || !isReply && len(envelope.GetEntries()) == 0
		}
		c.orderBlocks(45)
		c.waitUntil("a snapshot", func() bool { return host.orderer.Status().GetHeight() > 5 })
		c.RunFor(20 * time.Millisecond)
		c.requireDurableRecords(host, 5)
	}
}

func TestRecordsOfAnIdleLedgerBecomeDurable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(2)
	c.RunFor(2 * time.Second)
	c.requireDurableRecords(c.orderers[0], 2)
}
