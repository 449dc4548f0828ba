package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The tests in this file slow down every machine for good, and require progress while that lasts.

const (
	// adaptationTime is how long a new slowdown may cause elections.
	adaptationTime  = 30 * time.Second
	paymentInterval = 100 * time.Millisecond
	paymentTimeout  = 3 * time.Minute
)

// slowdown applies to all machines.
type slowdown struct {
	// A message takes linkDelay longer, and a random part of linkJitter.
	linkDelay, linkJitter time.Duration
	// maxStallTime is the field of simulator.Network.
	maxStallTime time.Duration
	// These are the fields of simulator.Process.
	syncDelay, maxWorkDelay, maxTaskTime time.Duration
}

func (s *simulation) setSlowdown(next slowdown) {
	s.logger.Debug(fmt.Sprintf("slowdown: %+v", next))
	s.slowdown, s.network.MaxStallTime = next, next.maxStallTime
	s.network.MaxLatency, s.network.GetLinkDelay = s.maxLatency+next.linkJitter, func(string, string) time.Duration { return next.linkDelay }
	for _, m := range s.listMachines() {
		m.applyConditions()
	}
}

// submitPayments submits a cross-shard transfer every paymentInterval for duration, from each shard in turn. Every
// seventh exceeds its payer's balance, so its rejection needs a read that the orderers confirm.
func (s *simulation) submitPayments(duration time.Duration) (payments []*attempt) {
	for index := range int(duration / paymentInterval) {
		if target := s.drawRunningNode(); target != nil {
			payer := block.NewAccountID(block.ShardID(index%s.shardCount), 2, s.shardCount)
			transfer := &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}
			if index%7 == 0 {
				transfer.From, transfer.Amount = payer+block.AccountID(s.shardCount), treasuryBalance
			}
			payments = append(payments, s.submitBatch(target, []*block.Operation{transfer}, receipt.Options{Timeout: paymentTimeout})...)
		}
		s.runFor(paymentInterval)
	}
	return payments
}

type paymentResult struct {
	orderedCounts map[block.ShardID]int
	failureCounts map[string]int
	maxLatency    time.Duration
}

func (s *simulation) awaitPayments(payments []*attempt) paymentResult {
	result := paymentResult{orderedCounts: map[block.ShardID]int{}, failureCounts: map[string]int{}}
	for _, payment := range payments {
		s.runUntil(paymentTimeout, func() bool { return payment.isFinished })
		if !payment.isFinished {
			result.failureCounts["no receipt"]++
		} else if last := payment.receipts[0]; last.Status.IsOrdered() {
			result.orderedCounts[last.Shard]++
			result.maxLatency = max(result.maxLatency, (last.time - payment.startTime).Round(time.Millisecond))
		} else {
			result.failureCounts[last.Status.String()+" "+last.Refusal.String()]++
		}
	}
	return result
}

func (s *simulation) countElections() int {
	return s.coverage["campaigning for the ordering leadership"] + s.coverage["leading"]
}

type slowdownCase struct {
	name string
	slowdown
	// isSteady requires that every payment is ordered, and not only some of each shard, and that no timeout expires after adaptationTime.
	isSteady bool
	// maxElectionCount limits the ordering campaigns and new shard epochs after adaptationTime.
	maxElectionCount int
	// maxFailoverElectionCount limits those of a start and two failovers, which need 8.
	maxFailoverElectionCount int
}

var slowdownCases = []slowdownCase{
	{name: "links of 300 ms", slowdown: slowdown{linkDelay: 300 * time.Millisecond}, isSteady: true, maxFailoverElectionCount: 20},
	{name: "links of 1 s", slowdown: slowdown{linkDelay: time.Second}, isSteady: true, maxFailoverElectionCount: 20},
	{name: "fsyncs of 1.2 s", slowdown: slowdown{syncDelay: 1200 * time.Millisecond}, isSteady: true, maxFailoverElectionCount: 20},
	{name: "tasks of 0 to 4 s", slowdown: slowdown{maxWorkDelay: 4 * time.Second}, maxElectionCount: 2, maxFailoverElectionCount: 25},
	{name: "stalls of 0 to 2 s", slowdown: slowdown{maxStallTime: 2 * time.Second}, maxElectionCount: 10, maxFailoverElectionCount: 40},
	{name: "loop tasks of 0 to 20 ms", slowdown: slowdown{maxTaskTime: 20 * time.Millisecond}, maxElectionCount: 3, maxFailoverElectionCount: 20},
}

// runSlowdownCases runs only the first case under the race detector.
func runSlowdownCases(t *testing.T, script func(*testing.T, *simulation, slowdownCase)) {
	for _, current := range slowdownCases[:min(len(slowdownCases), int(getDefaultSeedCount()/2))] {
		t.Run(current.name, func(t *testing.T) {
			s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) {
				*p = parameters{
					shardCount: 3, nodeCount: 3, replicaCount: 3, proverCount: 2, workerCount: 8, proofTime: 200 * time.Millisecond,
					timeOrderedIDShare: 1, maxLatency: time.Millisecond, ordererTuning: orderer.Tuning{DisableBackgroundWork: true},
				}
			})
			if err := s.run(func() {
				script(t, s, current)
				s.setSlowdown(slowdown{})
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestSlowClusterFinalizesPaymentsAndKeepsItsLeaders(t *testing.T) {
	t.Parallel()
	runSlowdownCases(t, func(t *testing.T, s *simulation, current slowdownCase) {
		s.requireRecovery()
		s.runFor(2 * time.Second)
		s.setSlowdown(current.slowdown)
		early, earlyElectionCount := s.submitPayments(adaptationTime), s.countElections()
		countExpiries := func() int { return s.coverage["read: no read index"] + s.coverage["ordering health changed"] }
		earlyExpiryCount, earlyBodyCount, copyCount := countExpiries(), len(s.bodies), 0
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			if _, isBody := message.(*wire.BlockBody); isBody {
				copyCount++
			}
			return s.observeMessage(from, to, message)
		}
		late, electionCount := s.submitPayments(time.Minute), s.countElections()-earlyElectionCount
		expiryCount := countExpiries() - earlyExpiryCount + copyCount - (s.replicaCount-1)*(len(s.bodies)-earlyBodyCount)
		if actual, expected := time.Duration(s.nodes[0].node.Ordering().GetStepDelay()), current.linkDelay+current.syncDelay; actual < expected {
			t.Errorf("the step delay is %v, expected at least %v", actual, expected)
		}
		earlyResult, lateResult := s.awaitPayments(early), s.awaitPayments(late)
		t.Logf("%+v, and after %v %+v with %d elections", earlyResult, adaptationTime, lateResult, electionCount)
		if len(lateResult.orderedCounts) < s.shardCount {
			t.Error("a shard ordered no payment")
		}
		if current.isSteady && len(earlyResult.failureCounts)+len(lateResult.failureCounts) > 0 {
			t.Error("some payments were not ordered")
		}
		if current.isSteady && lateResult.maxLatency > adaptationTime {
			t.Errorf("a payment took %v, expected at most %v", lateResult.maxLatency, adaptationTime)
		}
		if current.isSteady && expiryCount > 0 {
			t.Errorf("%d reads, streams or copies of bodies timed out, expected none", expiryCount)
		}
		if electionCount > current.maxElectionCount {
			t.Errorf("%d elections happened, expected at most %d", electionCount, current.maxElectionCount)
		}
	})
}

func TestSlowClusterStartsAndReplacesItsLeaders(t *testing.T) {
	t.Parallel()
	runSlowdownCases(t, func(t *testing.T, s *simulation, current slowdownCase) {
		s.setSlowdown(current.slowdown)
		s.requireFinality(s.nodes[0], s.listShards())
		startDuration := s.Now()
		s.requireFailover()
		t.Logf("the start took %v and the failovers %v, with %d elections", startDuration, s.Now()-startDuration, s.countElections())
		if s.countElections() > current.maxFailoverElectionCount {
			t.Errorf("expected at most %d elections", current.maxFailoverElectionCount)
		}
	})
}

// The leader has the most work, so on overloaded machines it falls silent although the same orderer was a timely follower.
func TestOrderersKeepALeaderIfEveryLeaderStalls(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, _, _ *machine) {
		var earlyElectionCount int
		for round := range 50 {
			if round == 25 {
				earlyElectionCount = s.countElections()
			}
			resume := s.pause(s.findOrderingLeader())
			s.runFor(time.Second)
			resume()
			s.runFor(100 * time.Millisecond)
		}
		if count := s.countElections() - earlyElectionCount; count > 0 {
			t.Errorf("%d and then %d elections happened, expected none of the latter", earlyElectionCount, count)
		}
	})
}

func TestUnansweredReadsAreRetriedEverMoreRarely(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, _ *machine) {
		requestCount := 0
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			_, isRead := message.(*wire.TermRequest)
			if _, isRetry := message.(*wire.ReadIndexRequest); (isRead || isRetry) && from.Name == leader.name {
				requestCount++
				return false
			}
			return s.observeMessage(from, to, message)
		}
		s.runFor(20 * time.Second)
		s.network.Filter = s.observeMessage
		if requestCount > 80 {
			t.Errorf("%d requests were sent in 20 s, expected at most 80", requestCount)
		}
	})
}

func TestSlowClusterRefusesNothingDuringAShortOrderingOutage(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, _ *machine) {
		s.setSlowdown(slowdown{linkDelay: time.Second})
		s.runFor(adaptationTime)
		s.AfterFunc(9*time.Second, s.pause(s.orderers...))
		s.runFor(9 * time.Second)
		if result := s.awaitPayments(s.submitBatch(leader, s.newTransfer(1, 5), receipt.Options{Timeout: paymentTimeout})); len(result.failureCounts) > 0 {
			t.Errorf("the payment ended with %v, expected it to be ordered", result.failureCounts)
		}
		s.setSlowdown(slowdown{})
	})
}

func TestStatusWaitsForDistantOrderers(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, _ *machine) {
		s.setSlowdown(slowdown{linkDelay: 300 * time.Millisecond})
		s.runFor(5 * time.Second)
		isReachable := false
		leader.node.Ordering().GetOrdererStatuses(func(statuses []client.OrdererStatus) { isReachable = statuses[0].Reachable })
		s.runFor(time.Second)
		if !isReachable {
			t.Error("orderer-1 is not reported as reachable")
		}
		s.setSlowdown(slowdown{})
	})
}

func TestNodesDownloadLongSnapshotsOverIrregularLinks(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) { p.ordererTuning.SnapshotChunkBytes = 50 })
	if err := s.run(func() {
		s.setSlowdown(slowdown{linkDelay: 250 * time.Millisecond, linkJitter: 750 * time.Millisecond})
		s.waitUntilResolved(func() string {
			for _, m := range s.nodes {
				if m.node.Ordering().View() == nil {
					return m.name + " has no snapshot"
				}
			}
			return ""
		})
		s.setSlowdown(slowdown{})
	}); err != nil {
		t.Fatal(err)
	}
}

func TestNewLeaderFetchesAdoptedBlocksOverSlowLinks(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, other *machine) {
		s.setSlowdown(slowdown{linkDelay: time.Second})
		s.runFor(2 * adaptationTime)
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			_, isBody := message.(*wire.BlockBody)
			return s.observeMessage(from, to, message) && (!isBody || from.Name != leader.name || to != other.name)
		}
		s.submitBatch(leader, s.newTransfer(1, 5), receipt.Options{Timeout: time.Second})
		s.runFor(time.Second)
		restart := s.crash(leader)
		s.requireFinality(other, []block.ShardID{0})
		if count := s.coverage["no reachable replica has an adopted block; giving up the epoch"]; count > 0 {
			t.Errorf("%d epochs were given up, expected none", count)
		}
		restart()
		s.setSlowdown(slowdown{})
	})
}

// requireFailover requires progress without the ordering leader and a node, and then with them but without another node.
func (s *simulation) requireFailover() {
	restart := s.crash(s.findOrderingLeader(), s.nodes[0])
	s.requireFinality(s.nodes[1], s.listShards())
	restart()
	restart = s.crash(s.nodes[1])
	s.requireFinality(s.nodes[2], s.listShards())
	restart()
}

// runSlowSeeds runs slow rounds with the parameters that override leaves.
func runSlowSeeds(t *testing.T, override func(*parameters)) {
	testName := t.Name()
	for offset := range (*seedCount + 2) / 3 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(seed, getLogOutput(), override)
			if err := s.run(s.runSlowRound); err != nil {
				t.Errorf("seed %d with %+v: %v\nreplay: go test ./test/simulation -run %s -seed %d -seeds 1 -log", seed, s.slowdown, err, testName, seed)
			}
		})
	}
}

func useDefaultSizes(p *parameters) {
	p.shardTuning.ChunkBytes, p.shardTuning.Store.SegmentBytes, p.ordererTuning.SnapshotChunkBytes = 0, 0, 0
}

func TestSeedsOnSlowMachines(t *testing.T) {
	t.Parallel()
	runSlowSeeds(t, func(p *parameters) {
		useDefaultSizes(p)
		p.maxBlocksPerProof = 0
	})
}

// With the small chunks and segments that a seed draws, each copy takes dozens of slow steps, as that of a large store does.
func TestSlowSeedsWithSmallChunks(t *testing.T) {
	t.Parallel()
	runSlowSeeds(t, func(p *parameters) { p.maxBlocksPerProof = 0 })
}

func TestSlowSeedsWithOneBlockPerProof(t *testing.T) {
	t.Parallel()
	runSlowSeeds(t, func(p *parameters) {
		useDefaultSizes(p)
		p.maxBlocksPerProof = 1
	})
}

// runSlowRound makes every link, disk and loop 10 to 100 times slower than an ordinary one.
func (s *simulation) runSlowRound() {
	drawDelay := func(ordinary time.Duration) time.Duration { return s.DrawDuration(10*ordinary, 100*ordinary) }
	s.startClients()
	if s.DrawBool(0.5) {
		s.requireRecovery()
	}
	s.setSlowdown(slowdown{
		linkDelay: drawDelay(s.maxLatency / 2), linkJitter: drawDelay(s.maxLatency),
		syncDelay: drawDelay(2 * time.Millisecond), maxWorkDelay: drawDelay(5 * time.Millisecond), maxTaskTime: drawDelay(40 * time.Microsecond),
	})
	s.runFor(s.DrawDuration(0, 10*time.Second))
	s.requireFinality(drawElement(s.Scheduler, s.nodes...), s.listShards())
	s.requireFailover()
	if s.failure == nil {
		s.setSlowdown(slowdown{})
	}
}
