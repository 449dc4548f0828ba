package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// regionRoundTrips are the distances between the zones a, b and c when each is a region.
var regionRoundTrips = map[string]time.Duration{"ab": 30 * time.Millisecond, "ac": 60 * time.Millisecond, "bc": 70 * time.Millisecond}

// zonedCluster has 6 nodes, 5 orderers and 9 provers in three zones, under steady payments to every shard.
type zonedCluster struct {
	*simulation
	zones map[string]string
	// entry is the node that takes new payments. slowest is the longest latency since the last measureSlowestPayment.
	entry   *machine
	slowest time.Duration
	lastID  uint64
}

// newZonedCluster places all leaders in leaderZone, unless that is empty.
func newZonedCluster(t *testing.T, shardCount int, proofTime time.Duration, leaderZone string) *zonedCluster {
	c := &zonedCluster{zones: map[string]string{}}
	c.simulation = newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
		// After the cut, each shard needs workers for two adopted blocks and its new ones at once.
		*p = parameters{
			shardCount: shardCount, nodeCount: 6, replicaCount: 3, proverCount: 9, workerCount: shardCount * 2 / 3, proofTime: proofTime,
			maxLatency: time.Millisecond, ordererTuning: p.ordererTuning,
		}
	})
	config, leaderZones := c.genesis.GetConfig(), map[uint32]string{}
	for index, orderer := range config.GetOrderers() {
		orderer.Zone = "aabbc"[index : index+1]
		c.zones[orderer.GetName()] = orderer.GetZone()
	}
	for index, node := range config.GetNodes() {
		node.Zone = "aabbcc"[index : index+1]
		c.zones[node.GetName()] = node.GetZone()
	}
	for index, prover := range config.GetProvers() {
		c.zones[prover.GetName()] = "aaabbbccc"[index : index+1]
	}
	for shard := range uint32(shardCount) {
		leaderZones[shard] = leaderZone
	}
	config.OrderingLeaderZone, config.ShardLeaderZones = leaderZone, leaderZones
	c.network.GetLinkDelay = func(from, to string) time.Duration {
		return regionRoundTrips[min(c.zones[from], c.zones[to])+max(c.zones[from], c.zones[to])] / 2
	}
	var err error
	if config.Placements, err = placement.Rebalance(config.GetNodes(), make([]*wire.Placement, shardCount), 3, leaderZones); err != nil {
		t.Fatal(err)
	}
	c.chainID = chain.ComputeChainID(c.genesis)
	return c
}

// submitPayments pays once on each shard every 60 ms. The node resends a dropped payment.
func (c *zonedCluster) submitPayments() {
	if c.areClientsStopped {
		return
	}
	c.lastID++
	var transfers []*block.Operation
	for shard := range block.ShardID(c.shardCount) {
		transfer := &block.Operation{From: block.NewAccountID(shard, loadPayerIndex+c.lastID%2, c.shardCount), To: block.NewAccountID(shard, 4, c.shardCount), Amount: 1}
		binary.BigEndian.PutUint64(transfer.ID[8:], c.lastID)
		transfers = append(transfers, transfer)
	}
	startTime, attempts := c.Now(), c.submitBatch(c.entry, transfers, receipt.Options{Wait: receipt.WaitFinal, Timeout: time.Minute})
	var poll func()
	poll = func() {
		if slices.ContainsFunc(attempts, func(current *attempt) bool { return !current.isFinished }) {
			c.AfterFunc(5*time.Millisecond, poll)
			return
		}
		for _, current := range attempts {
			if last := current.receipts[len(current.receipts)-1]; !last.Status.IsOrdered() {
				c.failf("a payment ended with %+v", last)
			}
		}
		c.slowest = max(c.slowest, c.Now()-startTime)
	}
	poll()
	c.AfterFunc(60*time.Millisecond, c.submitPayments)
}

func (c *zonedCluster) measureSlowestPayment(duration time.Duration) time.Duration {
	c.slowest = 0
	c.runFor(duration)
	return c.slowest
}

func (c *zonedCluster) isolateZone(zone string) func() {
	return c.isolate(slices.DeleteFunc(c.listMachines(), func(m *machine) bool { return c.zones[m.name] != zone })...)
}

// TestLeaderRegionIsCutOff is the worst single fault: the ordering leader, every shard's leader and the nearest provers
// fail together. The bounds are on simulated time, for the slowest payment. See journal/losing-the-leader-region.md.
func TestLeaderRegionIsCutOff(t *testing.T) {
	t.Parallel()
	const (
		proofTime = 200 * time.Millisecond
		// A payment waits for its block and for a proof that may take a fifth longer, and 70 ms for the distances.
		faultFreeBound = 250*time.Millisecond + proofTime*6/5 + 70*time.Millisecond
		// The cut adds a timeout, and seven round trips between the survivors: three to elect, one to claim and the rest to order.
		faultBound = faultFreeBound + 175*time.Millisecond + 7*70*time.Millisecond
	)
	c := newZonedCluster(t, 6, proofTime, "a")
	claimants := map[uint32]map[string]bool{}
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if proposal, isProposal := message.(*wire.Proposal); isProposal && from.Role == wire.RoleNode && proposal.GetCommand().GetEpochClaim() != nil {
			shard := proposal.GetCommand().GetEpochClaim().GetShard()
			if claimants[shard] == nil {
				claimants[shard] = map[string]bool{}
			}
			claimants[shard][from.Name] = true
		}
		return c.observeMessage(from, to, message)
	}
	requireLatency := func(phase string, bound time.Duration) {
		slowest := c.measureSlowestPayment(2 * time.Second)
		t.Logf("%s: the slowest payment took %v", phase, slowest)
		if slowest > bound {
			c.failf("%s: the slowest payment took %v, expected at most %v", phase, slowest, bound)
		}
	}
	if err := c.run(func() {
		c.runFor(7 * time.Second)
		c.entry = c.nodes[0]
		c.submitPayments()
		c.runFor(2 * time.Second)
		requireLatency("without a fault", faultFreeBound)
		c.entry = c.nodes[2]
		c.runFor(time.Second)
		clear(claimants)
		heal := c.isolateZone("a")
		requireLatency("after the cut", faultBound)
		// Each claimant hashes its shard's whole state, on cores that the new leaders need.
		for shard := range uint32(c.shardCount) {
			if len(claimants[shard]) != 1 {
				c.failf("shard %d was claimed by %v, expected one node", shard, claimants[shard])
			}
		}
		heal()
	}); err != nil {
		t.Fatal(err)
	}
}
