package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

var (
	faultSeed       = flag.Uint64("seed", 1, "the seed of the schedule of scenario RandomFaults")
	faultRoundCount = flag.Int("rounds", 6, "the number of rounds of scenario RandomFaults")
)

func killEachRole(c *testCluster) {
	for _, name := range append(c.listLeaders(), "prover-1") {
		c.killProcesses(name)
		c.waitForProgress()
		c.healCluster()
	}
}

// killDuringRecovery doubles the processes' lifetime, so that the kills hit each phase of a start.
func killDuringRecovery(c *testCluster) {
	leaders := c.listLeaders()
	c.killProcesses(leaders...)
	c.waitForProgress()
	for _, name := range leaders {
		c.GetProcess(name).EraseData(c.t)
	}
	killRepeatedly := func(names []string) {
		for lifetime := 25 * time.Millisecond; lifetime < faultDuration; lifetime *= 2 {
			c.startProcesses(names...)
			time.Sleep(lifetime)
			c.killProcesses(names...)
		}
	}
	killRepeatedly(leaders)
	c.killProcesses(c.listNames("", leaders...)...)
	killRepeatedly(c.listNames(""))
}

// killAll repeats its fault until it has lost an accepted marker, which it does unless the marker's proof is faster than the signals.
func killAll(c *testCluster) {
	c.waitUntil(func() error {
		marker := c.acceptMarker("node-1", 0)
		c.killProcesses(c.listNames("")...)
		c.healCluster()
		if outcome := c.waitUntilSettled("node-1", marker); outcome.Status == api.Status_STATUS_FINAL {
			return fmt.Errorf("marker {%v} was ordered before the fault", outcome)
		}
		return nil
	})
}

func killTwoOrderersAndNode(c *testCluster) {
	c.killProcesses(append(c.listOrderers()[:2], "node-1")...)
	c.requireProgressDuringFault()
}

func killOrderingMajority(c *testCluster) {
	orderers := c.listOrderers()
	c.killProcesses(orderers[:3]...)
	c.requireStall()
	c.startProcesses(orderers[1])
	c.requireProgressDuringFault()
}

// killAllReplicasOfShard requires that a final debit of the lost shard can be spent, and that each shard with
// a majority of its replicas progresses.
func killAllReplicasOfShard(c *testCluster) {
	shards := c.getStatus("node-1").Shards
	var replicas []string
	for _, replica := range shards[0].Replicas {
		replicas = append(replicas, replica.Node)
	}
	var stalled, available []uint32
	for _, shard := range shards {
		if len(slices.DeleteFunc(shard.Replicas, func(replica *api.ReplicaStatus) bool { return slices.Contains(replicas, replica.Node) })) < 2 {
			stalled = append(stalled, shard.Shard)
		} else {
			available = append(available, shard.Shard)
		}
	}
	if len(available) == 0 {
		c.t.Fatalf("no shard has a majority without nodes %v", replicas)
	}
	survivor := c.listNames("node", replicas...)[0]
	payer, payee := uint64(shardCount), uint64(shardCount+available[0])
	c.resendUntilFinal(survivor, &api.Transfer{Id: uuid.NewString(), From: payer, To: payee, Amount: harness.InitialBalance})
	c.killProcesses(replicas...)
	c.resendUntilFinal(survivor, &api.Transfer{Id: uuid.NewString(), From: payee, To: payer, Amount: 2 * harness.InitialBalance})
	c.requireStall(stalled...)
	c.waitForProgress(stalled...)
}

// submitTransfer makes one call outside the workload's record, so transfer must be between genesis accounts.
func (c *testCluster) submitTransfer(node string, wait api.Wait, transfer *api.Transfer) (*api.Receipt, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	response, err := c.getClient(node).CreateTransfers(ctx, &api.CreateTransfersRequest{Transfers: []*api.Transfer{transfer}, Wait: wait})
	if err != nil {
		return nil, err
	}
	return response.Receipts[0], nil
}

func (c *testCluster) resendUntilFinal(node string, transfer *api.Transfer) {
	c.t.Helper()
	c.waitUntil(func() error {
		if receipt, err := c.submitTransfer(node, api.Wait_WAIT_FINAL, transfer); receipt.GetStatus() != api.Status_STATUS_FINAL {
			return fmt.Errorf("transfer {%v} has receipt {%v} and error %v, expected STATUS_FINAL", transfer, receipt, err)
		}
		return nil
	})
}

// pauseLeaders resumes each leader after it has been replaced, with its clients' requests in its sockets.
func pauseLeaders(c *testCluster) {
	transfer := c.workload.NewProbeTransfer(0, 1)
	c.orderTransfer("node-1", transfer)
	for _, span := range [][2]int{{0, 1}, {1, 2}, {0, 2}} {
		c.pauseProcesses(c.listLeaders()[span[0]:span[1]]...)
		c.waitForProgress()
		c.healCluster()
	}
	// The history checker requires that a later leader knows the ID.
	c.orderTransfer("node-1", transfer)
}

func pauseAll(c *testCluster) {
	c.pauseProcesses(c.listNames("")...)
	c.requireStall()
}

// injectRandomFaults overlaps faults on any processes, also beyond a majority, and requires progress only
// after each round.
func injectRandomFaults(c *testCluster) {
	const faultsPerRound = 5
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for range *faultRoundCount {
		names := c.listNames("")
		random.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
		for index, name := range names[:faultsPerRound] {
			peers := slices.DeleteFunc(append(c.listNames("", name), clientName), func(string) bool { return random.IntN(2) == 0 })
			switch random.IntN(7) {
			case 0:
				c.pauseProcesses(name)
			case 1:
				c.killProcesses(name)
			case 2, 3:
				c.killProcesses(name)
				// One lost disk in a round is within the fault model.
				if process := c.GetProcess(name); index == 0 && process.DataDirectory != "" {
					process.EraseData(c.t)
				}
				c.startProcesses(name)
			case 4:
				c.blockOneWay([]string{name}, peers)
			case 5:
				c.blockOneWay(peers, []string{name})
			default:
				c.blockBothWays([]string{name}, peers)
			}
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		}
		c.healCluster()
	}
}
