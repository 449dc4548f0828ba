package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

// shareCores applies nodeCoreCount, and returns node.Options.MeasureCPU.
func (s *simulation) shareCores(process *simulator.Process) func() cpumeter.Usage {
	if s.nodeCoreCount == 0 {
		return nil
	}
	process.CoreCount = s.nodeCoreCount
	startTime, startCPUTime := s.Now(), process.GetCPUTime()
	return func() cpumeter.Usage {
		usedCores := (process.GetCPUTime() - startCPUTime).Seconds() / (s.Now() - startTime).Seconds()
		startTime, startCPUTime = s.Now(), process.GetCPUTime()
		return cpumeter.Usage{UsedCores: usedCores, SpareCores: max(0, float64(process.CoreCount)-usedCores)}
	}
}

// starve leaves a quarter of each period to the machine's process.
func (s *simulation) starve(m *machine) (undo func()) {
	period := s.DrawDuration(60*time.Millisecond, 130*time.Millisecond)
	m.process.SetStallCycle(period*3/4, period/4)
	return func() { m.process.SetStallCycle(0, 0) }
}

func (s *simulation) countLedShards(m *machine) int {
	shards := slices.Clone(s.nodes[1].node.Ordering().View().Shards)
	return len(slices.DeleteFunc(shards, func(shard chain.ShardStatus) bool { return shard.Leader != m.name }))
}

// runStarvationSeeds runs script on three nodes that lead two shards each, and use a sixth of their one core.
func runStarvationSeeds(t *testing.T, script func(*testing.T, *simulation)) {
	for offset := range (*seedCount + 9) / 10 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(seed, getLogOutput(), func(p *parameters) {
				*p = parameters{
					shardCount: 6, nodeCount: 3, replicaCount: 3, proverCount: 2, workerCount: 8, proofTime: 200 * time.Millisecond, nodeCoreCount: 1,
					timeOrderedIDShare: 1, maxLatency: time.Millisecond, ordererTuning: orderer.Tuning{DisableBackgroundWork: true},
				}
			})
			if err := s.run(func() {
				s.requireRecovery()
				s.setSlowdown(slowdown{maxTaskTime: 700 * time.Microsecond})
				s.runFor(10 * time.Second)
				script(t, s)
				s.setSlowdown(slowdown{})
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestShardsLeaveAStarvedNodeOnceAndReturnAfterwards(t *testing.T) {
	t.Parallel()
	runStarvationSeeds(t, func(t *testing.T, s *simulation) {
		starved, startCount := s.nodes[0], s.coverage["leading"]
		shardCount := s.countLedShards(starved)
		endStarvation := s.starve(starved)
		payments := s.submitPayments(3 * time.Second)
		if count := s.countLedShards(starved); count > 0 {
			t.Errorf("the starved node leads %d shards after 3 s, expected none", count)
		}
		payments = append(payments, s.submitPayments(20*time.Second)...)
		if count := s.coverage["leading"] - startCount; count != shardCount {
			t.Errorf("%d leaders changed during the starvation, expected %d", count, shardCount)
		}
		endStarvation()
		payments = append(payments, s.submitPayments(12*time.Second)...)
		if count, changeCount := s.countLedShards(starved), s.coverage["leading"]-startCount; count != shardCount || changeCount != 2*shardCount {
			t.Errorf("the recovered node leads %d shards after %d changes, expected %d after %d", count, changeCount, shardCount, 2*shardCount)
		}
		if result := s.awaitPayments(payments); len(result.failureCounts) > 0 {
			t.Errorf("payments ended with %v, expected all to be ordered", result.failureCounts)
		}
	})
}

func TestEquallyStarvedNodesKeepTheirShards(t *testing.T) {
	t.Parallel()
	runStarvationSeeds(t, func(t *testing.T, s *simulation) {
		startCount := s.coverage["leading"]
		for _, m := range s.nodes {
			defer s.starve(m)()
		}
		s.submitPayments(30 * time.Second)
		if count := s.coverage["leading"] - startCount; count > 0 {
			t.Errorf("%d leaders changed, expected none", count)
		}
	})
}
