package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/leader"
)

var (
	longProofShardCount  = flag.Int("long-proof-shards", 8, "in TestLongProofsThroughFailures, the shards and provers, a multiple of 8")
	longProofWorkerCount = flag.Int("long-proof-workers", 29, "in TestLongProofsThroughFailures, the workers of a prover; the default follows docs/performance.md")
)

// proverSlowdowns repeat over the provers. They fit a run on shared hosts, where 3 s proofs took 5.4 s at p50 and 8.4 s at p99.
var proverSlowdowns = []float64{1.45, 1.6, 1.7, 1.75, 1.8, 1.9, 2.1, 2.7}

const medianLongProofTime = 5400 * time.Millisecond

// throttle lets m run for a tenth of the time.
func (s *simulation) throttle(m *machine, duration time.Duration) {
	for start := time.Duration(0); start < duration; start += 100 * time.Millisecond {
		s.AfterFunc(start, m.process.Pause)
		s.AfterFunc(start+90*time.Millisecond, m.process.Resume)
	}
}

func (s *simulation) computeP99(payments []*attempt) time.Duration {
	var latencies []time.Duration
	for index := range payments {
		latencies = append(latencies, s.findWorstLatency(payments[index:index+1]))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// countRepeatedProofs counts the blocks that are sent to a prover without progress, over a second after their first job.
func (s *simulation) countRepeatedProofs() (count *int) {
	count, startTimes := new(0), map[block.Hash]time.Duration{}
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if job, isJob := message.(*wire.ProofJob); isJob && job.GetProgress() == nil {
			hash := block.HashBody(job.GetBlocks()[0].GetBody())
			if startTime, isStarted := startTimes[hash]; !isStarted {
				startTimes[hash] = s.Now()
			} else if s.Now()-startTime > time.Second {
				*count++
			}
		}
		return s.observeMessage(from, to, message)
	}
	return count
}

func TestLongProofsThroughFailures(t *testing.T) {
	t.Parallel()
	runPoolScenario(t, func(p *parameters) {
		p.shardCount, p.proverCount, p.nodeCount = *longProofShardCount, *longProofShardCount, 3
		p.workerCount, p.proofTime = *longProofWorkerCount, proof.MaxProofTime
	}, func(s *simulation) {
		for index, m := range s.provers {
			m.stepDelay = time.Duration((proverSlowdowns[index%len(proverSlowdowns)] - 1) * float64(iterationTime))
		}
		s.loadEveryShard(8 * time.Second)
		repeatedCount := s.countRepeatedProofs()
		phases := []struct {
			name        string
			injectFault func()
			payments    []*attempt
		}{
			{name: "no fault", injectFault: func() {}},
			{name: "a slow prover", injectFault: func() { s.throttle(s.provers[0], 5*time.Second) }},
			{name: "a node's loss of power", injectFault: func() { s.AfterFunc(4*time.Second, s.crash(s.nodes[0])) }},
			{name: "the ordering leader's loss of power", injectFault: func() { s.AfterFunc(4*time.Second, s.crash(s.findOrderingLeader())) }},
		}
		// A fault delays the payments of the proof time before it too.
		for index := range phases {
			s.AfterFunc(6*time.Second, phases[index].injectFault)
			phases[index].payments = s.loadEveryShard(14 * time.Second)
		}
		s.runFor(12 * time.Second)
		// A payment waits for its shard's next job, and then for one proof.
		minimum := max(leader.BlockInterval, medianLongProofTime/time.Duration(*longProofWorkerCount)) + medianLongProofTime
		for _, phase := range phases {
			p99 := s.computeP99(phase.payments)
			t.Logf("%s: p99 is %v, and the worst latency %v", phase.name, p99.Round(time.Millisecond), s.findWorstLatency(phase.payments).Round(time.Millisecond))
			if p99 > minimum+time.Second {
				t.Errorf("expected a p99 within 1 s of %v", minimum)
			}
		}
		if *repeatedCount > 0 {
			t.Errorf("%d proofs started again from nothing", *repeatedCount)
		}
	})
}
