package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// runPoolScenario runs script on a healthy cluster of 8 shards, 4 nodes and 4 provers, and then makes all the usual checks.
func runPoolScenario(t *testing.T, override func(*parameters), script func(*simulation)) {
	runPoolScenarioWithSeed(t, *firstSeed, override, script)
}

func runPoolScenarioWithSeed(t *testing.T, seed uint64, override func(*parameters), script func(*simulation)) {
	s := newSimulation(seed, getLogOutput(), func(p *parameters) {
		*p = parameters{
			shardCount: 8, nodeCount: 4, replicaCount: 3, proverCount: 4, workerCount: 16, proofTime: 200 * time.Millisecond,
			timeOrderedIDShare: 1, maxLatency: time.Millisecond, reservedPayerCount: 1,
		}
		p.ordererTuning.DisableBackgroundWork = true
		override(p)
	})
	if err := s.run(func() {
		s.requireRecovery()
		script(s)
		clear(s.network.SendDelays)
	}); err != nil {
		t.Fatal(err)
	}
}

// loadPayerIndex is the index of the payers of loadEveryShard in their shards.
const loadPayerIndex = 2

func (s *simulation) isReservedPayer(id block.AccountID) bool {
	index := id.Index(s.shardCount)
	return loadPayerIndex <= index && index < loadPayerIndex+s.reservedPayerCount
}

// loadEveryShard gives each shard five transfers a second, so that it seals a block in every interval.
func (s *simulation) loadEveryShard(duration time.Duration) (payments []*attempt) {
	interval := 200 * time.Millisecond / time.Duration(s.shardCount)
	for index := range int(duration / interval) {
		payer := block.NewAccountID(block.ShardID(index%s.shardCount), loadPayerIndex, s.shardCount)
		transfer := &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}
		payments = append(payments, s.submitBatch(s.nodes[len(s.nodes)-1], []*block.Operation{transfer}, receipt.Options{Timeout: time.Minute})...)
		s.runFor(interval)
	}
	return payments
}

// findWorstLatency counts a payment that is not ordered as lasting until now.
func (s *simulation) findWorstLatency(payments []*attempt) (worst time.Duration) {
	for _, payment := range payments {
		endTime := s.Now()
		if payment.isFinished && payment.receipts[0].Status.IsOrdered() {
			endTime = payment.receipts[0].time
		}
		worst = max(worst, endTime-payment.startTime)
	}
	return worst
}

func TestProverThatReportsButStopsComputing(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*machine){
		"no step":            func(m *machine) { m.stepDelay = time.Hour },
		"trickle":            func(m *machine) { m.stepDelay = 150 * time.Millisecond },
		"hung witness check": func(m *machine) { m.process.MaxWorkDelay = 1000 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			runPoolScenario(t, func(*parameters) {}, func(s *simulation) {
				healthy := s.loadEveryShard(time.Second)
				stall(s.findNextProver())
				early, late := s.loadEveryShard(time.Second), s.loadEveryShard(3*time.Second)
				s.runFor(2 * time.Second)
				baseline := s.findWorstLatency(healthy[:len(healthy)/2])
				earlyExcess, lateExcess := s.findWorstLatency(slices.Concat(healthy, early))-baseline, s.findWorstLatency(late)-baseline
				t.Logf("the worst latency of %v rose by %v in the first second, and then by %v", baseline, earlyExcess, lateExcess)
				if earlyExcess > s.proofTime+500*time.Millisecond || lateExcess > 300*time.Millisecond {
					t.Error("expected at most a proof time plus 500 ms, and then 300 ms")
				}
			})
		})
	}
}

func (s *simulation) observeJobs(observe func(prover string, shard block.ShardID)) {
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if job, isJob := message.(*wire.ProofJob); isJob {
			body, _ := block.PeekBody(job.GetBlocks()[0].GetBody())
			observe(to, body.Shard)
		}
		return s.observeMessage(from, to, message)
	}
}

// findNextProver returns the receiver of the next job.
func (s *simulation) findNextProver() (receiver *machine) {
	s.observeJobs(func(prover string, _ block.ShardID) {
		receiver = s.provers[slices.IndexFunc(s.provers, func(m *machine) bool { return m.name == prover })]
	})
	s.runUntil(time.Second, func() bool { return receiver != nil })
	return receiver
}

func TestShardsOfANodeWithSlowLinksKeepTheirShareOfProvers(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	for name, slowDown := range map[string]func(*simulation){
		"all links": func(s *simulation) { s.delayPackets(s.nodes[0], delay) },
		// The node then keeps its shards.
		"links to provers": func(s *simulation) {
			s.network.GetLinkDelay = func(from, to string) time.Duration {
				if from == s.nodes[0].name && strings.HasPrefix(to, string(wire.RoleProver)) {
					return delay
				}
				return 0
			}
		},
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				runPoolScenarioWithSeed(t, seed, func(p *parameters) { p.workerCount = 1 }, func(s *simulation) {
					healthy := s.loadEveryShard(3 * time.Second)
					baseline := s.findWorstLatency(healthy)
					slowDown(s)
					s.loadEveryShard(3 * time.Second)
					jobCounts := make([]int, s.shardCount)
					s.observeJobs(func(_ string, shard block.ShardID) { jobCounts[shard]++ })
					worst := s.findWorstLatency(s.loadEveryShard(4 * time.Second))
					t.Logf("jobs per shard: %v", jobCounts)
					if slices.Min(jobCounts) < 5 {
						t.Error("expected at least 5 jobs for each shard, whose equal share is 10")
					}
					// The demand and the job are delayed, and the job may then wait for the prover's only worker.
					maxRise := 2*delay + s.proofTime
					t.Logf("the worst latency rose from %v to %v", baseline, worst)
					if worst > baseline+maxRise {
						t.Errorf("expected a rise of at most %v", maxRise)
					}
				})
			})
		}
	}
}

func TestDrainedProversLeaveAndRejoin(t *testing.T) {
	t.Parallel()
	runPoolScenario(t, func(*parameters) {}, func(s *simulation) {
		requireStoppedCount := func(expected int) {
			t.Helper()
			s.observeNodes()
			running := slices.DeleteFunc(slices.Clone(s.config.GetProvers()), (*wire.ProverConfig).GetStopped)
			if count := len(s.provers) - len(running); count != expected {
				t.Errorf("the chain has %d stopped provers, expected %d", count, expected)
			}
		}
		var restarts []func()
		for _, m := range s.provers[1:] {
			s.AfterFunc(500*time.Millisecond, func() {
				m.prover.Drain(func() {
					restarts = append(restarts, s.crash(m))
				})
			})
		}
		payments := s.loadEveryShard(3 * time.Second)
		if len(restarts) != 3 {
			t.Fatalf("%d provers have exited, expected 3", len(restarts))
		}
		requireStoppedCount(3)
		// This node never sees the return, and must not undo its record.
		defer s.blockLinks(s.nodes[:1], s.provers[1:], 1, 1)()
		for _, restart := range restarts {
			restart()
		}
		s.runFor(time.Second)
		requireStoppedCount(0)
		version := s.config.GetVersion()
		s.runFor(2 * time.Second)
		requireStoppedCount(0)
		if s.config.GetVersion() != version {
			t.Errorf("the config's version rose from %d to %d after the return", version, s.config.GetVersion())
		}
		if worst, limit := s.findWorstLatency(payments), s.proofTime+300*time.Millisecond; worst > limit {
			t.Errorf("the worst latency is %v, expected at most %v", worst, limit)
		}
	})
}
