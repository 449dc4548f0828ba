package orderer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// startSkippingCluster returns a new chain whose first skippingCount orderers refuse every block of shard 0.
// No orderer exchanges digests with them until the network's filter is removed.
func startSkippingCluster(t *testing.T, seed uint64, skippingCount int) *cluster {
	c := newCluster(t, seed)
	for index, host := range c.orderers {
		state := chain.NewState(c.genesis)
		if index < skippingCount {
			state.Shards[0].Root = block.Hash{2}
		}
		c.requireNoError(orderer.Restore(host.disk.Mount(c.NewProcess()), dataDirectory, host.name, state, func(func(*wire.ChainRecord, error) bool) {}))
	}
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		if envelope.GetDigest() == nil ||
			!slices.ContainsFunc(c.orderers[:skippingCount], func(host *machine) bool { return host.name == from.Name || host.name == to }) {
			return true
		}
		// The rest of the heartbeat arrives, since a leader needs the clocks of a majority.
		envelope.Digest = nil
		for _, host := range c.orderers {
			if host.name == to && host.orderer != nil {
				host.orderer.HandleMessage(from, envelope)
			}
		}
		return false
	}
	c.startMachines(c.listMachines()...)
	c.RunFor(time.Second)
	for shard, node := range c.nodes {
		c.requireNoError(c.proposeCommand(node, buildClaimCommand(shard, 1)))
	}
	return c
}

func TestDivergedOrdererServesNoNodeAndRepairsItself(t *testing.T) {
	t.Parallel()
	for _, skippingCount := range []int{1, 2} {
		for _, isRestarted := range []bool{false, true} {
			c := startSkippingCluster(t, 1, skippingCount)
			c.orderBlocks(40)
			c.RunFor(6 * time.Second) // The first node's stream would now return to the first orderer.
			c.orderBlocks(1)
			c.requireWaitingFor(c.orderers[0], "confirm its chain hash")
			if isRestarted {
				c.cutPower(c.listMachines()...)
				c.startMachines(c.listMachines()...)
			}
			c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
				_, isChunk := message.(*wire.ChainSnapshotChunk)
				return !isChunk || to != c.orderers[0].name
			}
			if skippingCount > 1 {
				c.RunFor(time.Second)
				c.requireWaitingFor(c.orderers[0], "the operator to choose")
				c.restartWithDisk(c.orderers[1], c.NewDisk())
			}
			c.waitUntil("a status that names the divergence", func() bool {
				return strings.Contains(c.orderers[0].orderer.Status().GetWaitingFor(), "has discarded a state that had diverged")
			})
			c.network.Filter = nil
			c.orderBlocks(2)
			for _, host := range c.orderers {
				c.requireStoredChain(host)
				isMovedAside := slices.ContainsFunc(host.disk.ListFiles(), func(path string) bool { return strings.Contains(path, "damaged") })
				if isMovedAside != (host == c.orderers[0]) {
					t.Errorf("with %d diverged orderers, the data of %s was moved aside: %t", skippingCount, host.name, isMovedAside)
				}
			}
		}
	}
}

func TestOrdererHaltsBeforeAnEntryOfALaterRelease(t *testing.T) {
	t.Parallel()
	for expected, change := range map[string]func(*wire.Proposal){
		"format version is 200": func(proposal *wire.Proposal) { proposal.GetCommand().GetRun()[0] = 200 },
		"proof does not verify": func(proposal *wire.Proposal) { run := proposal.GetCommand().GetRun(); run[len(run)-1]++ },
		"unknown fields": func(proposal *wire.Proposal) {
			proposal.GetCommand().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
		},
		"activates cluster version": func(proposal *wire.Proposal) {
			proposal.Command.Command = &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: &wire.Config{ActiveVersion: version.Max + 1}}}
		},
	} {
		c := startCluster(t, 1)
		c.orderBlocks(2)
		c.waitForConvergence()
		_, followers := c.waitForLeader()
		old := followers[0]
		// The entries reach this orderer as a leader of a later release would have written them.
		c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			envelope, _ := proto.Clone(message).(*wire.OrdererEnvelope)
			if to != old.name || len(envelope.GetEntries()) == 0 {
				return true
			}
			for _, entry := range envelope.GetEntries() {
				proposal := new(wire.Proposal)
				c.requireNoError(proto.Unmarshal(entry.GetData(), proposal))
				change(proposal)
				proposal.LeaderVersion = version.Max + 1
				entry.Data, _ = proto.Marshal(proposal)
			}
			old.orderer.HandleMessage(from, envelope)
			return false
		}
		c.orderBlocks(3)
		c.RunFor(time.Second)
		c.requireWaitingFor(old, expected)
		if status := old.orderer.Status(); status.GetRole() != "halted" || status.GetHeight() != 2 {
			t.Errorf("status is %v, expected a halt at height 2", status)
		}
	}
}

func TestUnreadableCommandOfTheSameReleaseIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	config := proto.CloneOf(c.genesis.GetConfig())
	config.ActiveVersion = version.Max + 1
	for _, command := range []*wire.Command{
		{Command: &wire.Command_Run{Run: []byte{200}}},
		{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: config}}},
	} {
		if err := c.proposeCommand(c.nodes[0], command); err == nil || !strings.Contains(err.Error(), chain.ErrInvalid.Error()) {
			t.Errorf("error is %v, expected %v", err, chain.ErrInvalid)
		}
	}
	c.orderBlocks(1)
	c.waitForConvergence()
}
