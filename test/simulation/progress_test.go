package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// progressTimeout is far above every backoff and transfer timeout, so reaching it means a stall.
	progressTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
	// longCopyTime is the age from which a store's copy that still advances extends that timeout, by as much.
	longCopyTime = 30 * time.Second
)

// copyProgress describes one transfer of a store. With chunks of 1,000 bytes, the store of a load burst can take minutes.
type copyProgress struct {
	startTime, advanceTime time.Duration
	remainingBytes         int64
}

func (s *simulation) observeStoreChunk(chunk *wire.StoreChunk) {
	switch progress := s.copies[chunk.GetTransferId()]; {
	case chunk.GetProbeNumber() != 0:
	case progress == nil:
		s.copies[chunk.GetTransferId()] = &copyProgress{startTime: s.Now(), remainingBytes: chunk.GetRemainingBytes()}
	case chunk.GetRemainingBytes() < progress.remainingBytes:
		progress.advanceTime, progress.remainingBytes = s.Now(), chunk.GetRemainingBytes()
	}
}

func (s *simulation) isLongCopyAdvancing() bool {
	for _, progress := range s.copies {
		if s.Now()-progress.startTime > longCopyTime && s.Now()-progress.advanceTime < time.Second {
			return true
		}
	}
	return false
}

// runUntil advances the simulation until condition holds, timeout has passed or a check has failed.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) {
	s.RunUntil(timeout, func() bool {
		if s.EventCount() > maxEventCount {
			s.failf("livelock: more than %d events", maxEventCount)
		}
		return s.failure != nil || condition()
	})
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// waitUntilResolved polls findProblem until it returns "", and fails the simulation after progressTimeout.
func (s *simulation) waitUntilResolved(findProblem func() string) {
	deadline := s.Now() + progressTimeout
	for s.failure == nil {
		problem := findProblem()
		if problem == "" {
			return
		}
		if s.Now() > deadline && s.isLongCopyAdvancing() {
			deadline += longCopyTime
		}
		if s.Now() > deadline {
			s.failf("no progress: %s%s", problem, s.describeCluster())
		}
		s.runFor(pollInterval)
	}
}

// requireFinality requires a new cross-shard transfer from each of shards to be ordered, through gateway.
func (s *simulation) requireFinality(gateway *machine, shards []block.ShardID) {
	probes := map[block.ShardID]*attempt{}
	s.waitUntilResolved(func() (problem string) {
		for _, id := range shards {
			if probe := probes[id]; probe == nil || probe.isFinished && !probe.receipts[0].Status.IsOrdered() {
				payer := block.NewAccountID(id, 1, s.shardCount)
				transfer := &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}
				probes[id] = s.submitBatch(gateway, []*block.Operation{transfer}, receipt.Options{Timeout: progressTimeout})[0]
			} else if probe.isFinished {
				continue
			}
			problem = fmt.Sprintf("shard %d orders no transfer through %s", id, gateway.name)
		}
		return problem
	})
}

func (s *simulation) listShards() []block.ShardID {
	shards := make([]block.ShardID, s.shardCount)
	for index := range shards {
		shards[index] = block.ShardID(index)
	}
	return shards
}

// requireRecovery requires that every process catches up and every shard orders transfers.
func (s *simulation) requireRecovery() {
	s.waitUntilResolved(func() string { return s.findUnhealthyProcess(false) })
	s.requireFinality(drawElement(s.Scheduler, s.nodes...), s.listShards())
}

// findUnhealthyProcess describes a process that is down or lacks data. With mustBeIdle, it also counts
// unordered blocks and unconsumed credits.
func (s *simulation) findUnhealthyProcess(mustBeIdle bool) string {
	if s.operatorTask != "" {
		return "the operator's " + s.operatorTask + " does not finish"
	}
	height := s.observeNodes()
	for _, m := range s.listMachines() {
		if !m.isRunning() || m.node != nil && m.node.Ordering().View() == nil {
			return m.name + " has not started"
		}
	}
	view := s.nodes[0].node.Ordering().View()
	s.runFor(pollInterval)
	for _, m := range s.orderers {
		if status := m.orderer.Status(); status.GetLeader() == "" || status.GetWaitingFor() != "" || status.GetHeight() < uint64(height) {
			return m.name + " has not recovered"
		}
	}
	reports, expectedCount := s.collectReports(), 0
	for _, id := range s.listShards() {
		expectedCount += len(chain.ListHosts(s.config, id))
	}
	if len(reports) != expectedCount || view.Height < height {
		return fmt.Sprintf("%d of %d replicas report to a node at height %d of %d", len(reports), expectedCount, view.Height, height)
	}
	for _, report := range reports {
		if report.GetState() != wire.ReplicaReady || report.GetNumber() < uint64(view.Shards[report.GetShard()].Number) ||
			mustBeIdle && (report.GetProblem() != "" || report.GetUnorderedBlocks() > 0 || report.GetInboxLag() > 0) {
			return fmt.Sprintf("a replica has not caught up: %v", report)
		}
	}
	return ""
}

func (s *simulation) collectReports() (reports []*wire.ReplicaReport) {
	index := slices.IndexFunc(s.nodes, func(m *machine) bool { return m.isRunning() && !m.process.IsPaused() })
	if index < 0 {
		return nil
	}
	isDone := false
	s.nodes[index].node.GetReplicaReports(pollInterval, func(result []*wire.ReplicaReport) { reports, isDone = result, true })
	s.runUntil(time.Second, func() bool { return isDone })
	return reports
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	for _, m := range s.orderers {
		if m.isRunning() {
			fmt.Fprintf(&text, "\n  %s %v", m.name, m.orderer.Status())
		}
	}
	for _, report := range s.collectReports() {
		fmt.Fprintf(&text, "\n  %v", report)
	}
	fmt.Fprintf(&text, "\n  %v", s.config.GetPlacements())
	return text.String()
}

// requireOutcomes requires that a lookup settles every operation whose last receipt was pending (P4).
func (s *simulation) requireOutcomes() {
	unsettled := slices.DeleteFunc(slices.Clone(s.attempts), func(current *attempt) bool {
		return len(current.receipts) == 0 || !current.receipts[len(current.receipts)-1].Status.IsPending()
	})
	isSettled := false
	s.waitUntilResolved(func() string {
		if isSettled {
			return ""
		}
		s.lookUp(drawElement(s.Scheduler, s.nodes...), unsettled, func(answers []receipt.Receipt) {
			isSettled = !slices.ContainsFunc(answers, func(answer receipt.Receipt) bool {
				return answer.Status.IsPending() || answer.Status == receipt.StatusUnknown
			})
		})
		return "P4: an accepted operation is neither ordered nor dropped"
	})
}

// readThroughEveryNode reads every key and account through each node, and so from each replica.
func (s *simulation) readThroughEveryNode() {
	hasAnswered := map[*machine]bool{}
	s.waitUntilResolved(func() (problem string) {
		for _, m := range s.nodes {
			if !hasAnswered[m] {
				problem = m.name + " answers no read"
				s.lookUp(m, s.attempts, nil)
				s.readLatest(m, s.listAccounts(), func([]modelAccount) { hasAnswered[m] = true })
			}
		}
		return problem
	})
}

// fetchMissingEntries asks for the entries that no node has received in its stream.
func (s *simulation) fetchMissingEntries() {
	s.waitUntilResolved(func() string {
		for height := range s.observeNodes() {
			if s.entries[height+1] == nil {
				s.fetchEntries(drawElement(s.Scheduler, s.nodes...), height+1, 1000)
				return fmt.Sprintf("P1: no orderer has height %d", height+1)
			}
		}
		return ""
	})
}
