package orderer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (c *cluster) changeConfig(change func(*wire.Config)) {
	config := proto.CloneOf(c.nodes[0].client.View().Config)
	change(config)
	c.requireNoError(c.proposeCommand(c.nodes[0], &wire.Command{Command: &wire.Command_ConfigChange{
		ConfigChange: &wire.ConfigChange{PreviousVersion: config.GetVersion(), Config: config},
	}}))
}

func TestRefusalsKeepTheirKind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	for expected, command := range map[error]*wire.Command{
		chain.ErrInvalidProof: c.buildBlock(node, "forged"),
		chain.ErrInvalid:      {},
		chain.ErrConflict:     buildClaimCommand(0, 2),
	} {
		if err := c.proposeCommand(node, command); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	c.orderBlocks(1)
	if c.exposedHeight != 1 {
		t.Errorf("height is %d, expected 1", c.exposedHeight)
	}
}

func TestStreamLeavesFailedOrderer(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, *machine){
		"killed":     func(c *cluster, source *machine) { c.cutPower(source) },
		"paused":     func(_ *cluster, source *machine) { source.process.Pause() },
		"slow disk":  func(_ *cluster, source *machine) { source.process.MaxWorkDelay = time.Hour },
		"lost peers": func(c *cluster, source *machine) { c.partitionNetwork([]*machine{source}, c.orderers) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.RunFor(6 * time.Second)
			sources := map[string]string{}
			c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
				if _, isUpdate := message.(*wire.StreamUpdate); isUpdate {
					sources[to] = from.Name
				}
				return true
			}
			c.orderBlocks(1)
			c.waitForConvergence()
			for index, node := range c.nodes {
				if sources[node.name] != c.orderers[index].name {
					t.Fatalf("streams come from %v, expected one orderer for each node", sources)
				}
			}
			injectFault(c, c.orderers[2])
			c.RunFor(225*time.Millisecond - c.orderBlocks(1))
			if height := c.nodes[2].client.View().Height; height != 2 {
				t.Errorf("height is %d, expected 2", height)
			}
		})
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, _ := c.waitForLeader()
	leader.process.MaxWorkDelay = time.Hour
	c.orderBlocks(1)
	c.waitUntil("a handover", func() bool { return leader.orderer.Status().GetRole() == "follower" })
	c.orderBlocks(1)
}

func TestNoElectionWithoutLeaderFault(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	term := leader.orderer.Status().GetTerm()
	for _, host := range followers {
		host.process.Pause()
		c.RunFor(time.Second)
		host.process.Resume()
		c.network.Isolate(host.name)
		c.RunFor(time.Second)
		c.network.Heal()
		c.partitionNetwork([]*machine{host}, []*machine{leader})
		c.restartWithDisk(host, c.NewDisk())
		c.RunFor(2 * time.Second)
		c.network.Heal()
		c.orderBlocks(3)
		c.waitForConvergence()
	}
	if status := leader.orderer.Status(); status.GetTerm() != term || status.GetRole() != "leader" {
		t.Errorf("status is %v, expected the leader of term %d", status, term)
	}
}

func TestTwoWrongClocksDoNotMoveLedgerTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		c := startCluster(t, 1)
		leader, followers := c.waitForLeader()
		leader.process.WallOffset, followers[0].process.WallOffset, c.nodes[0].process.WallOffset = offset, offset, offset
		c.RunFor(time.Second)
		c.orderBlocks(1)
		for _, timestamp := range []block.Timestamp{c.nodes[0].client.View().Timestamp, c.nodes[0].client.LedgerTime()} {
			if difference := timestamp.Time().Sub(simulator.StartTime.Add(c.Now())); difference.Abs() > 20*time.Millisecond {
				t.Errorf("offset %v moved ledger time by %v", offset, difference)
			}
		}
	}
}

func TestChainQueries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	client := c.nodes[0].client
	c.requireNoError(c.proposeCommand(c.nodes[1], c.buildBlock(c.nodes[1], validProof)))
	// Each of these configurations fills half a reply, so the queries need several pages.
	for _, letter := range []byte("abc") {
		c.changeConfig(func(config *wire.Config) { config.ArchiveLocation = string(slices.Repeat([]byte{letter}, 600<<10)) })
		c.orderBlocks(2)
	}
	c.changeConfig(func(config *wire.Config) { config.ArchiveLocation = "" })
	records := c.listRecords()
	if len(records) != 7 {
		t.Fatalf("there are %d records, expected 7", len(records))
	}
	entries, err := waitForResult(c, func(done func([]block.Entry, error)) { client.ListShardEntries(0, 1, 5, done) })
	if err != nil || len(entries) != 5 || entries[0] != records[1].Entry || entries[4] != records[5].Entry {
		t.Errorf("shard entries are %v with error %v, expected heights 2 to 6", entries, err)
	}
	for index, record := range records {
		for offset := range block.Timestamp(2) {
			height, err := waitForResult(c, func(done func(block.Height, error)) { client.FindHeight(record.Entry.Timestamp-1+offset, done) })
			if expected := index + int(offset); err != nil || int(height) != expected {
				t.Errorf("FindHeight returned %d and error %v, expected %d", height, err, expected)
			}
		}
	}
	var heights []block.Height
	for _, record := range records {
		if record.Config != nil {
			heights = append(heights, record.Entry.Height)
		}
	}
	if expected := []block.Height{1, 2, 4, 6}; !slices.Equal(heights, expected) {
		t.Errorf("configurations have heights %v, expected %v", heights, expected)
	}
}

func TestNewShardArrivesWithItsInboxAndNoGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.orderBlocks(3)
	c.waitForConvergence()
	node := c.nodes[2]
	if outbox := node.updates[len(node.updates)-1].Events[0].Block.Outbox; outbox[0].Credits != nil {
		t.Errorf("%s received the credits of shard %d, which it does not host", node.name, outbox[0].Destination)
	}
	node.updates = nil
	c.changeConfig(func(config *wire.Config) { config.Placements[1].Learners = []string{node.name} })
	c.orderBlocks(10)
	c.RunFor(time.Second)
	blockCount, creditCount := 0, 0
	for _, update := range node.updates {
		if update.Snapshot != nil {
			creditCount = len(update.Snapshot.Inboxes[1])
		}
		for _, event := range update.Events {
			if event.Block != nil {
				blockCount, creditCount = blockCount+1, creditCount+len(event.Block.Outbox[0].Credits)
			}
		}
	}
	if blockCount != 10 || creditCount != 13 {
		t.Errorf("%s received %d blocks and %d credits, expected 10 and 13", node.name, blockCount, creditCount)
	}

	c.changeConfig(func(config *wire.Config) { config.Placements[0].Learners = []string{node.name} })
	c.waitUntil("a snapshot on an idle chain", func() bool {
		snapshot := node.updates[len(node.updates)-1].Snapshot
		return snapshot != nil && len(snapshot.Inboxes) == nodeCount
	})
}

func TestLaggingProcessesCatchUpBySnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, followers := c.waitForLeader()
	c.orderBlocks(5)
	c.partitionNetwork([]*machine{followers[0], c.nodes[1]}, c.listMachines())
	c.orderBlocks(95)
	c.network.Heal()
	c.requireStoredChain(followers[0])
	updates := c.nodes[1].updates
	if snapshot := updates[len(updates)-1].Snapshot; snapshot == nil || len(snapshot.Inboxes[1]) != 100 {
		t.Errorf("last update has snapshot %v, expected one with 100 inbox segments", snapshot)
	}
}

func TestRestoredGroupContinuesTheChain(t *testing.T) {
	t.Parallel()
	original := startCluster(t, 1)
	original.orderBlocks(5)
	original.changeConfig(func(config *wire.Config) {
		config.Placements[1].Learners, config.Placements[2].Learners = []string{"node-1"}, []string{"node-1"}
	})
	original.RunFor(time.Second)
	updates := original.nodes[0].updates
	state, err := chain.RestoreState(updates[len(updates)-1].Snapshot)
	original.requireNoError(err)

	c := newCluster(t, 2)
	c.chainHashes = original.chainHashes
	restore := func(disk *simulator.Disk, name string, records []client.ChainRecord) error {
		return orderer.Restore(disk.Mount(c.NewProcess()), dataDirectory, name, state, func(yield func(*wire.ChainRecord, error) bool) {
			for _, record := range records {
				if !yield(&wire.ChainRecord{Entry: record.Entry.AppendEncoding(nil), Proof: record.Proof, Config: record.Config}, nil) {
					return
				}
			}
		})
	}
	records := original.listRecords()
	if restore(c.NewDisk(), "orderer-1", records[1:]) == nil || restore(c.NewDisk(), "orderer-1", records[:4]) == nil {
		t.Error("Restore accepted an incomplete chain")
	}
	for _, host := range c.orderers {
		c.requireNoError(restore(host.disk, host.name, records))
	}
	if restore(c.orderers[0].disk, "orderer-1", records) == nil {
		t.Error("Restore overwrote existing data")
	}
	c.startMachines(c.listMachines()...)
	c.orderBlocks(2)
	c.requireStoredChain(c.orderers[3])
	if c.exposedHeight != 7 {
		t.Errorf("height is %d, expected 7", c.exposedHeight)
	}
}

func TestResentProposalEntersTheLogOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RunFor(time.Second)
	leader, _ := c.waitForLeader()
	lastIndex := leader.orderer.Status().GetLastIndex()
	for _, host := range c.orderers {
		host.process.MaxWorkDelay = time.Hour
	}
	if err := c.proposeCommand(c.nodes[0], c.buildBlock(c.nodes[0], validProof)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("error is %v, expected ErrUnavailable", err)
	}
	if count := leader.orderer.Status().GetLastIndex() - lastIndex; count != 1 {
		t.Errorf("the log grew by %d entries, expected 1", count)
	}
}

func TestNodeThatNoOrdererHearsIsUnhealthy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0]
	for _, host := range c.orderers {
		c.network.Block(node.name, host.name)
	}
	c.RunFor(1100 * time.Millisecond)
	if node.client.Health().Healthy {
		t.Error("the node is healthy although no orderer hears it")
	}
	c.network.Unblock(node.name, c.orderers[3].name)
	c.waitForConvergence()
	c.orderBlocks(1)
}

func TestResumedOrdererGetsEachEntryAboutOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paused, _ := c.waitForLeader()
	paused.process.Pause()
	c.orderBlocks(10)
	c.RunFor(2 * time.Second)
	entryCount := 0
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		if envelope, _ := message.(*wire.OrdererEnvelope); to == paused.name {
			entryCount += len(envelope.GetEntries())
		}
		return true
	}
	paused.process.Resume()
	c.waitForConvergence()
	if entryCount > 3*11 {
		t.Errorf("the leader sent %d entries, expected at most 3 copies of 11", entryCount)
	}
}
