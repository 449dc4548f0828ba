package orderer_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// version3CheckpointIndex is above 1, as in a cluster that has run for a while.
const version3CheckpointIndex = 1025

// newVersion3Cluster returns a stopped cluster from before version 4, with one log entry for each of changes.
func newVersion3Cluster(t *testing.T, seed uint64, leaderVersion uint32, changes ...func(*wire.ConfigChange)) *cluster {
	c := newCluster(t, seed)
	c.genesis.Config.ActiveVersion = 0
	checkpoint := &wire.ChainSnapshot{Position: &wire.LogPosition{Term: 1, Index: version3CheckpointIndex}, State: chain.NewState(c.genesis).Encode()}
	var entries []*raftpb.Entry
	for offset, modify := range changes {
		change := &wire.ConfigChange{Config: proto.CloneOf(c.genesis.GetConfig())}
		modify(change)
		data, err := proto.Marshal(&wire.Proposal{LeaderVersion: leaderVersion, Command: &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}})
		c.requireNoError(err)
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(version3CheckpointIndex + 1 + offset)), Data: data})
	}
	for _, host := range c.orderers {
		c.requireNoError(orderer.Bootstrap(host.disk.Mount(c.NewProcess()), dataDirectory, host.name, c.genesis))
		c.editStorage(host, func(data *storage.Storage) {
			c.requireNoError(data.Log.Write([]storage.LogChange{{Checkpoint: checkpoint}, {Entries: entries}}))
		})
	}
	return c
}

// requireActivatedOnce checks that every node started from version 4, at expectedConfigVersion, and that the chain continues.
func (c *cluster) requireActivatedOnce(expectedConfigVersion uint64) *wire.Config {
	c.t.Helper()
	c.waitForConvergence()
	c.requireNoError(c.proposeCommand(c.nodes[0], buildClaimCommand(0, 1)))
	c.orderBlocks(1)
	for _, node := range c.nodes {
		for _, update := range node.updates {
			if config := update.View.Config; config.GetActiveVersion() != version.V4 || config.GetVersion() != expectedConfigVersion || config.GetFirstVersion4Height() != 1 {
				c.t.Fatalf("%s has exposed {%v}, expected cluster version 4 from height 1 and config version %d", node.name, config, expectedConfigVersion)
			}
		}
	}
	return c.nodes[0].client.View().Config
}

func TestFirstLeaderActivatesVersion4BeforeANodeIsServed(t *testing.T) {
	t.Parallel()
	c := newVersion3Cluster(t, 1, 3, func(change *wire.ConfigChange) { change.Config.RevokedTokenNames = []string{"shop"} })
	c.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
		if _, isChunk := message.(*wire.ChainSnapshotChunk); isChunk {
			t.Errorf("%s is sent a snapshot before the activation", to)
		}
		envelope, _ := message.(*wire.OrdererEnvelope)
		return !slices.ContainsFunc(envelope.GetEntries(), func(entry *wire.LogEntry) bool { return len(entry.GetData()) > 0 })
	}
	c.startMachines(c.listMachines()...)
	c.RunFor(2500 * time.Millisecond)
	_, followers := c.waitForLeader()
	c.requireWaitingFor(followers[0], "its leader to activate cluster version 4")
	c.network.Filter = nil
	if names := c.requireActivatedOnce(2).GetVersion3RevokedTokenNames(); !slices.Equal(names, []string{"shop"}) {
		t.Errorf("version3_revoked_token_names is %q, expected the name that the log's last entry revoked", names)
	}
}

func TestActivationOfVersion4SurvivesCrashesOfItsLeaders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		c := newVersion3Cluster(t, seed, 3)
		c.startMachines(c.listMachines()...)
		for range 2 {
			leader, _ := c.waitForLeader()
			c.RunFor(time.Duration(c.Random.Int64N(int64(40 * time.Millisecond))))
			c.restartWithDisk(leader, leader.disk.Clone())
		}
		c.requireActivatedOnce(1)
	}
}

// Such a node has stored a log position, but no exposed state, which a new node lacks too.
func TestNodesOfVersion3AreAdmittedWhileAnOrdererIsDown(t *testing.T) {
	t.Parallel()
	c := newVersion3Cluster(t, 1, 3)
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		report, _ := message.(*wire.RecoveryReply)
		if report == nil || from.Role != wire.RoleNode || report.GetPosition().GetIndex() != 0 {
			return true
		}
		report = proto.CloneOf(report)
		report.Position = &wire.LogPosition{Term: 1, Index: version3CheckpointIndex}
		if recipient := c.orderers[slices.IndexFunc(c.orderers, func(host *machine) bool { return host.name == to })]; recipient.orderer != nil {
			recipient.orderer.HandleMessage(from, report)
		}
		return false
	}
	c.startMachines(slices.Concat(c.orderers[1:], c.nodes)...)
	c.requireActivatedOnce(1)
}

func TestEntryOfAnEarlierReleaseKeepsItsScopes(t *testing.T) {
	t.Parallel()
	c := newVersion3Cluster(t, 1, 0,
		func(change *wire.ConfigChange) { change.Config.Tokens = buildTokens("nightly", "backup") },
		func(change *wire.ConfigChange) { change.Config.Tokens = buildTokens("kept", "read") })
	for range 2 { // The second start checks its replay against the stored chain.
		c.cutPower(c.listMachines()...)
		c.startMachines(c.listMachines()...)
		if tokens := c.requireActivatedOnce(2).GetTokens(); len(tokens) != 1 || tokens[0].GetName() != "kept" {
			t.Errorf("the tokens are %v, expected only \"kept\"", tokens)
		}
	}
}
