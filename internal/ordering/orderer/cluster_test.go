package orderer_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	ordererCount  = 5
	nodeCount     = 3 // Node i leads shard i.
	dataDirectory = "/data"
	validProof    = "valid"
	waitTimeout   = 20 * time.Second
)

var shouldLog = flag.Bool("log", false, "print the log of every simulated process")

// fixedVerifier accepts validProof, as signed by the all-zero key.
type fixedVerifier struct{}

func (fixedVerifier) Verify(_ []block.Hash, encoded []byte) (proof.Claim, error) {
	if string(encoded) != validProof {
		return proof.Claim{}, errors.New("proof does not verify")
	}
	return proof.Claim{PublicKey: make([]byte, ed25519.PublicKeySize), Iterations: 1}, nil
}

// machine hosts an orderer or a node's client.
type machine struct {
	name    string
	disk    *simulator.Disk
	process *simulator.Process
	orderer *orderer.Orderer
	client  *client.Client
	updates []client.Update
	// currentConfigs has the arguments of an orderer's OnCurrentConfig.
	currentConfigs []*wire.Config
	// readError, if set, fails each read of an orderer's tables.
	readError error
	// isDiskUnreadable extends readError to every read of every file.
	isDiskUnreadable bool
}

func (m *machine) injectReadError(operation errorfs.Op) error {
	isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
	if isRead && m.isDiskUnreadable || operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
		return m.readError
	}
	return nil
}

// cluster runs orderers and clients on simulated time. It fails the test if a node exposes two chain
// hashes for one height or goes backwards, or if a process stops unexpectedly.
type cluster struct {
	*simulator.Scheduler
	t                   *testing.T
	network             *simulator.Network
	genesis             *wire.Genesis
	orderers, nodes     []*machine
	chainHashes         map[block.Height]block.Hash
	exposedHeight       block.Height
	relayBytesPerSecond int
	// areSuspendsHidden means that the nodes' kernels report no suspend.
	areSuspendsHidden bool
}

// buildGenesis places shard i on the nodes whose index is i modulo shardCount.
func buildGenesis(shardCount, nodeCount int) *wire.Genesis {
	config := &wire.Config{ActiveVersion: version.Max, ProofIterations: 1, Provers: []*wire.ProverConfig{{Name: "prover-1", PublicKey: make([]byte, ed25519.PublicKeySize)}}}
	genesis := &wire.Genesis{FormatVersion: chain.FormatVersion, ShardCount: uint32(shardCount), Supply: uint64(shardCount) << 30, Config: config}
	for index := range ordererCount {
		config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: fmt.Sprint("orderer-", index+1)})
	}
	for range shardCount {
		config.Placements = append(config.Placements, &wire.Placement{})
		genesis.Shards = append(genesis.Shards, &wire.GenesisShard{AccountCount: 1, TotalMoney: 1 << 30, StateRoot: bytes.Repeat([]byte{1}, 32)})
	}
	for index := range nodeCount {
		name, placement := fmt.Sprint("node-", index+1), config.Placements[index%shardCount]
		config.Nodes, placement.Replicas = append(config.Nodes, &wire.NodeConfig{Name: name}), append(placement.Replicas, name)
	}
	return genesis
}

func buildClaimCommand(shard int, incarnation uint64) *wire.Command {
	claim := &wire.EpochClaim{Shard: uint32(shard), Leader: fmt.Sprint("node-", shard+1), Incarnation: incarnation}
	return &wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}
}

// buildHeader returns the shard's next header. Each credit of outbox must have amount 1.
func buildHeader(view *chain.View, shard block.ShardID, outbox block.Outbox) block.Header {
	tip := view.Shards[shard]
	for _, segment := range outbox {
		tip.TotalMoney -= uint64(segment.Count)
	}
	return block.Header{
		ChainID: view.ChainID, ParentHash: tip.Hash, OldRoot: tip.Root, NewRoot: tip.Root, OutboxRoot: outbox.ComputeRoot(),
		Shard: shard, Epoch: tip.Epoch, Number: tip.Number + 1, InboxCursor: tip.InboxCursor, InboxHash: tip.InboxHash,
		AccountCount: tip.AccountCount, TotalMoney: tip.TotalMoney, Weight: 1,
	}
}

func buildRunCommand(header block.Header, outbox block.Outbox, encodedProof string) *wire.Command {
	run := block.Run{Blocks: []block.RunBlock{{Header: header, Outbox: outbox}}, Proof: []byte(encodedProof)}
	return &wire.Command{Command: &wire.Command_Run{Run: run.Encode()}}
}

// newCluster returns a cluster with empty disks and no running process.
func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{Scheduler: simulator.NewScheduler(seed), t: t, genesis: buildGenesis(nodeCount, nodeCount), chainHashes: map[block.Height]block.Hash{}}
	c.network = c.NewNetwork()
	for _, config := range c.genesis.GetConfig().GetOrderers() {
		c.orderers = append(c.orderers, &machine{name: config.GetName(), disk: c.NewDisk()})
	}
	for _, config := range c.genesis.GetConfig().GetNodes() {
		c.nodes = append(c.nodes, &machine{name: config.GetName(), disk: c.NewDisk()})
	}
	t.Cleanup(func() { c.cutPower(c.orderers...) })
	return c
}

// startCluster returns a new chain on which each node leads its shard.
func startCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed)
	c.startChain()
	return c
}

// startPreviousVersionCluster is startCluster in the cluster version before the newest.
func startPreviousVersionCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed)
	c.genesis.Config.ActiveVersion = version.Max - 1
	c.startChain()
	return c
}

func (c *cluster) startChain() {
	for _, host := range c.orderers {
		c.requireNoError(orderer.Bootstrap(host.disk.Mount(c.NewProcess()), dataDirectory, host.name, c.genesis))
	}
	c.startMachines(c.listMachines()...)
	for shard, node := range c.nodes {
		c.requireNoError(c.proposeCommand(node, buildClaimCommand(shard, 1)))
	}
}

func (c *cluster) listMachines() []*machine { return slices.Concat(c.orderers, c.nodes) }

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("at %v: %v\n%s", c.Now(), err, c.describeOrderers())
	}
}

func (c *cluster) describeOrderers() (text string) {
	for _, host := range c.orderers {
		if host.orderer != nil {
			text += fmt.Sprintf("%s: %v\n", host.name, host.orderer.Status())
		}
	}
	return text
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(waitTimeout, condition) {
		c.requireNoError(fmt.Errorf("timeout waiting for %s", description))
	}
}

func (c *cluster) newLogger(name string) *slog.Logger {
	if !*shouldLog {
		return nil
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(name, c.Now())
		}
		return attribute
	}}))
}

func (c *cluster) startMachines(hosts ...*machine) {
	for _, host := range hosts {
		if host.process != nil {
			continue
		}
		host.process = c.NewProcess()
		host.process.OnFail = func(err error) { c.requireNoError(fmt.Errorf("%s stopped: %w", host.name, err)) }
		if slices.Contains(c.orderers, host) {
			c.startOrderer(host)
		} else {
			c.startNode(host)
		}
	}
}

func (c *cluster) startOrderer(host *machine) {
	endpoint := c.network.Attach(host.process, wire.Peer{Name: host.name, Role: wire.RoleOrderer})
	var err error
	host.orderer, err = orderer.New(orderer.Options{
		Name: host.name, Loop: host.process.NewLoop(""), Network: endpoint,
		FS: errorfs.Wrap(host.disk.Mount(host.process), errorfs.InjectorFunc(host.injectReadError)), Directory: dataDirectory,
		Genesis: c.genesis, Verifier: fixedVerifier{}, Logger: c.newLogger(host.name),
		OnCurrentConfig: func(config *wire.Config) { host.currentConfigs = append(host.currentConfigs, config) },
		Tuning:          orderer.Tuning{CheckpointEntries: 16, RetainedEntries: 24, SnapshotChunkBytes: 300, RelayBytesPerSecond: c.relayBytesPerSecond, DisableBackgroundWork: true},
	})
	c.requireNoError(err)
	endpoint.Handler = host.orderer.HandleMessage
	host.orderer.Start()
}

func (c *cluster) startNode(host *machine) {
	endpoint := c.network.Attach(host.process, wire.Peer{Name: host.name, Role: wire.RoleNode})
	var err error
	host.client, err = client.New(client.Options{
		Name: host.name, Incarnation: c.Random.Uint64(), Loop: host.process.NewLoop(""), Network: endpoint,
		FS: host.disk.Mount(host.process), Directory: dataDirectory, Genesis: c.genesis, Logger: c.newLogger(host.name),
		OnUpdate: func(update client.Update) { c.checkUpdate(host, update) },
		ReadSuspendedTime: func() time.Duration {
			if c.areSuspendsHidden {
				return 0
			}
			return host.process.ReadSuspendedTime()
		},
	})
	c.requireNoError(err)
	endpoint.Handler = host.client.HandleMessage
	host.client.Start()
}

func (c *cluster) checkUpdate(node *machine, update client.Update) {
	checkHash := func(height block.Height, hash block.Hash) {
		if expected, exists := c.chainHashes[height]; exists && hash != expected {
			c.t.Fatalf("at %v: %s exposed chain hash %s at height %d, expected %s", c.Now(), node.name, hash, height, expected)
		}
		c.chainHashes[height], c.exposedHeight = hash, max(c.exposedHeight, height)
	}
	checkHash(update.View.Height, update.View.ChainHash)
	for _, event := range update.Events {
		if event.Block != nil {
			checkHash(event.Block.Entry.Height, event.Block.Entry.ChainHash)
		}
	}
	if count := len(node.updates); count > 0 && update.View.Height < node.updates[count-1].View.Height {
		c.t.Fatalf("at %v: %s went from height %d back to %d", c.Now(), node.name, node.updates[count-1].View.Height, update.View.Height)
	}
	node.updates = append(node.updates, update)
}

// cutPower stops the machines and discards their unsynced writes.
func (c *cluster) cutPower(hosts ...*machine) {
	for _, host := range hosts {
		if host.process == nil {
			continue
		}
		// The databases close on a disk that is no longer the machine's.
		host.disk = host.disk.Clone()
		if host.orderer != nil && !host.process.IsStopped() {
			c.requireNoError(host.orderer.Close())
		}
		host.process.Kill()
		host.process, host.orderer, host.client = nil, nil, nil
	}
}

func (c *cluster) restartWithDisk(host *machine, disk *simulator.Disk) {
	c.cutPower(host)
	host.disk = disk
	c.startMachines(host)
}

// partitionNetwork blocks both directions between the two sides.
func (c *cluster) partitionNetwork(first, second []*machine) {
	for _, a := range first {
		for _, b := range second {
			c.network.Block(a.name, b.name)
			c.network.Block(b.name, a.name)
		}
	}
}

// waitForLeader returns the leader and the other orderers.
func (c *cluster) waitForLeader() (*machine, []*machine) {
	c.t.Helper()
	isLeader := func(host *machine) bool { return host.orderer != nil && host.orderer.Status().GetRole() == "leader" }
	c.waitUntil("a leader", func() bool { return slices.ContainsFunc(c.orderers, isLeader) })
	index := slices.IndexFunc(c.orderers, isLeader)
	return c.orderers[index], slices.Concat(c.orderers[index+1:], c.orderers[:index])
}

// waitForConvergence waits until every running process has all exposed blocks and waits for nothing.
func (c *cluster) waitForConvergence() {
	c.t.Helper()
	c.waitUntil("convergence", func() bool {
		return !slices.ContainsFunc(c.orderers, func(host *machine) bool {
			return host.orderer != nil && (host.orderer.Status().GetWaitingFor() != "" || host.orderer.Status().GetHeight() != uint64(c.exposedHeight))
		}) && !slices.ContainsFunc(c.nodes, func(node *machine) bool {
			return node.client != nil && (!node.client.Health().Healthy || node.client.View().Height != c.exposedHeight)
		})
	})
}

// waitForResult starts an asynchronous call and returns what its callback receives.
func waitForResult[T any](c *cluster, start func(done func(T, error))) (result T, err error) {
	c.t.Helper()
	isDone := false
	start(func(value T, cause error) { result, err, isDone = value, cause, true })
	c.waitUntil("a callback", func() bool { return isDone })
	return result, err
}

func (c *cluster) proposeCommand(node *machine, command *wire.Command) error {
	_, err := waitForResult(c, func(done func(bool, error)) { node.client.Propose(command, func(err error) { done(true, err) }) })
	return err
}

// buildBlock returns a unique next block of the node's shard, which sends one credit to the next shard.
func (c *cluster) buildBlock(node *machine, encodedProof string) *wire.Command {
	view, shard := node.client.View(), block.ShardID(slices.Index(c.nodes, node))
	destination := (shard + 1) % nodeCount
	outbox := block.Outbox{block.NewSegment(destination, []block.Credit{
		{From: block.NewAccountID(shard, 0, nodeCount), To: block.NewAccountID(destination, 0, nodeCount), Amount: 1},
	})}
	header := buildHeader(view, shard, outbox)
	header.Timestamp = block.Timestamp(c.Now())
	return buildRunCommand(header, outbox, encodedProof)
}

// orderBlocks orders count blocks of the first node's shard, and returns the time that this took.
func (c *cluster) orderBlocks(count int) time.Duration {
	c.t.Helper()
	startedAt, node := c.Now(), c.nodes[0]
	c.waitUntil("a view", func() bool { return node.client.View() != nil })
	for range count {
		command := c.buildBlock(node, validProof)
		err := c.proposeCommand(node, command)
		for errors.Is(err, client.ErrUnavailable) && c.Now()-startedAt < waitTimeout {
			err = c.proposeCommand(node, command)
		}
		c.requireNoError(err)
	}
	return c.Now() - startedAt
}

// requireNoLeader checks that no orderer leads for a while, after a leader has had time to step down.
func (c *cluster) requireNoLeader() {
	c.t.Helper()
	c.RunFor(2 * time.Second)
	if c.RunUntil(8*time.Second, func() bool {
		return slices.ContainsFunc(c.orderers, func(host *machine) bool { return host.orderer != nil && host.orderer.Status().GetLeader() != "" })
	}) {
		c.requireNoError(errors.New("a leader was elected, expected none"))
	}
}

// requireStoredChain checks that host alone serves the whole exposed chain.
func (c *cluster) requireStoredChain(host *machine) {
	c.t.Helper()
	c.waitForConvergence()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		_, isQuery := message.(*wire.ChainQuery)
		return !isQuery || from.Role != wire.RoleNode || to == host.name
	}
	height := c.nodes[0].client.View().Height
	records := c.listRecords()
	c.network.Filter = nil
	if len(records) != int(height) {
		c.t.Fatalf("%s has %d records, expected %d", host.name, len(records), height)
	}
	for index, record := range records {
		expected, isKnown := c.chainHashes[block.Height(index+1)]
		if isKnown && record.Entry.ChainHash != expected || string(record.Proof) != validProof {
			c.t.Fatalf("record %d of %s is %+v, expected chain hash %s", index+1, host.name, record, expected)
		}
	}
}

func (c *cluster) listRecords() []client.ChainRecord {
	c.t.Helper()
	records, err := waitForResult(c, func(done func([]client.ChainRecord, error)) { c.nodes[0].client.ListEntries(1, 1<<20, true, done) })
	c.requireNoError(err)
	return records
}
