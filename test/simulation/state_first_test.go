package simulation

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
)

const (
	historyCopyMessage         = "copying a peer's history in the background"
	historyInstallationMessage = "installing the store with the copied history"
)

// copyStateFirst makes a short history count as a long one.
func copyStateFirst(p *parameters) {
	p.shardTuning.RepairGap = 1
	tuning := &p.shardTuning.Store
	tuning.StateFirstBytes, tuning.MemtableEntries, tuning.SnapshotEntries = 1, 100, 200
}

// dropMessages drops the messages that satisfy predicate, in addition to those that are dropped already.
func (s *simulation) dropMessages(predicate func(proto.Message) bool) (undo func()) {
	previous := s.network.Filter
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		return previous(from, to, message) && !predicate(message)
	}
	return func() { s.network.Filter = previous }
}

// isReplayFromGenesis matches a request that would overtake any copy of so short a history.
func isReplayFromGenesis(message proto.Message) bool {
	request, isRequest := message.(*wire.BodyRequest)
	return isRequest && request.GetFirstNumber() == 1
}

// withholdHistory drops each request for a complete store or for its first blocks, as if the history were endless.
func (s *simulation) withholdHistory() (undo func()) {
	return s.dropMessages(func(message proto.Message) bool {
		request, isRequest := message.(*wire.StoreChunkRequest)
		return isRequest && !request.GetAcceptsStateOnly() || isReplayFromGenesis(message)
	})
}

// growHistory gives every store a snapshot.
func (s *simulation) growHistory() {
	for range 20 {
		s.requireFinality(s.nodes[0], s.listShards())
	}
}

// waitForStateOnlyReplicas waits until exactly expectedCount replicas of shard 0 are current and lack the history.
func (s *simulation) waitForStateOnlyReplicas(expectedCount int) {
	s.waitUntilResolved(func() string {
		s.observeNodes()
		reports := slices.DeleteFunc(s.collectReports(), func(report *wire.ReplicaReport) bool {
			return report.GetShard() != 0 || report.GetState() != wire.ReplicaCopyingHistory || !chain.IsReplica(s.config, 0, report.GetNode())
		})
		if len(reports) != expectedCount || placement.IsMoving(s.config.GetPlacements()[0]) {
			return fmt.Sprintf("shard 0 has %d state-only replicas, expected %d and no move", len(reports), expectedCount)
		}
		return ""
	})
}

func (s *simulation) requireHistoryHolders(expected ...string) {
	s.observeNodes()
	if !slices.Equal(s.config.GetPlacements()[0].GetHistoryHolders(), expected) {
		s.failf("shard 0 has the placement %v, expected the history holders %v", s.config.GetPlacements()[0], expected)
	}
}

// submitThroughGateway returns the last receipt of one attempt.
func (s *simulation) submitThroughGateway(gateway *machine, operation *block.Operation) (last receipt.Receipt) {
	current := s.submitBatch(gateway, []*block.Operation{operation}, receipt.Options{Wait: receipt.WaitFinal, Timeout: 10 * time.Second})[0]
	s.runUntil(progressTimeout, func() bool { return current.isFinished })
	if current.isFinished {
		last = current.receipts[len(current.receipts)-1].Receipt
	}
	return last
}

func TestStateOnlyReplicasKeepAShardPayingAndExecuteNothingTwice(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		payer := block.NewAccountID(0, 1, s.shardCount)
		var oldTransfers []*block.Operation
		for _, share := range []float64{0, 1} {
			s.timeOrderedIDShare = share
			transfer := &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}
			s.waitUntilResolved(func() string {
				if answer := s.submitThroughGateway(s.nodes[0], transfer); !answer.Status.IsOrdered() {
					return fmt.Sprintf("the first transfers get %+v", answer)
				}
				return ""
			})
			oldTransfers = append(oldTransfers, transfer)
		}
		s.setDeadNodeTimeout(deadnodes.MinTimeout)
		s.growHistory()
		allowHistory, victims := s.withholdHistory(), drawSubset(s.Scheduler, 3, s.listReplicas(0))
		gateway := excludeMachines(s.nodes, victims)[0]

		restartFirst := s.crash(victims[0])
		s.waitForStateOnlyReplicas(1)
		s.requireHistoryHolders()
		// The first copy of the history does not delay the second move, whose old copy must stay.
		restartSecond := s.crash(victims[1])
		s.waitForStateOnlyReplicas(2)
		s.requireHistoryHolders(victims[1].name)

		restartThird := s.crash(victims[2])
		s.requireFinality(gateway, []block.ShardID{0})
		for _, transfer := range oldTransfers {
			if answer := s.submitThroughGateway(gateway, transfer); answer.Status != receipt.StatusRefused || answer.Refusal != receipt.RefusalUnavailable {
				s.failf("the resend of %v gets %+v, expected a refusal as unavailable", transfer.ID, answer)
			}
		}
		s.runFor(3 * time.Second)
		s.requireHistoryHolders(victims[1].name)

		// The history holder alone completes the replicas.
		restartFirst()
		restartSecond()
		allowHistory()
		s.waitForPlacements("the release of the history holders", func() bool { return !placement.HasHistoryHolders(s.config.GetPlacements()[0]) })
		restartThird()
		s.requireRecovery()
		s.waitForPlacements("every move to end", func() bool {
			return !slices.ContainsFunc(s.config.GetPlacements(), placement.IsMoving) && !slices.ContainsFunc(s.config.GetPlacements(), placement.HasHistoryHolders)
		})
	}, copyStateFirst, func(p *parameters) { p.localRetention = time.Hour })
}

func TestShardWithoutAMajorityIsRepairedBeforeItsHistoryIsCopied(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.setDeadNodeTimeout(deadnodes.MinTimeout)
		s.growHistory()
		allowHistory := s.withholdHistory()
		victims, restart := s.loseMajority()
		s.waitForStateOnlyReplicas(2)
		s.requireFinality(excludeMachines(s.nodes, victims)[0], []block.ShardID{0})
		if holders := s.config.GetPlacements()[0].GetHistoryHolders(); len(holders) != len(victims) {
			s.failf("the history holders are %v, expected both dead replicas", holders)
		}
		allowHistory()
		s.waitUntilEmptied(victims...)
		restart()
	}, copyStateFirst, func(p *parameters) { p.localRetention = time.Hour })
}

func TestStateOnlyReplicasTakeTheHistoryFromTheLocationIfNoPeerHasIt(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{time.Hour, 20 * time.Second, time.Second} {
		t.Run(fmt.Sprint("retention=", retention), func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				s.growHistory()
				defer s.withholdHistory()()
				replicas := s.listReplicas(0)
				for index, m := range replicas {
					s.emptyReplica(m)
					s.runFor(time.Second)
					s.waitForStateOnlyReplicas(index + 1)
				}
				s.waitUntilResolved(func() string {
					if s.coverage[historyInstallationMessage] == 0 {
						return "no replica has installed the location's history"
					}
					return ""
				})
			}, copyStateFirst, func(p *parameters) { p.hasLocation, p.localRetention = true, retention })
		})
	}
}

// emptyReplica restarts a replica of shard 0 without its store.
func (s *simulation) emptyReplica(m *machine) {
	restart := s.crash(m)
	s.deleteStores([]*machine{m})
	restart()
}

func TestCrashAtEveryWriteOfAStateFirstCopy(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), copyStateFirst, func(p *parameters) {
		p.shardCount, p.nodeCount, p.replicaCount, p.areProversPinned, p.hasLocation = 2, 3, 3, false, false
		p.callInterval, p.proofTime, p.shardTuning.ChunkBytes, p.shardTuning.Store.SegmentBytes = time.Second, 200*time.Millisecond, 0, 0
	})
	if err := s.run(func() {
		s.startClients()
		s.requireRecovery()
		s.growHistory()
		defer s.dropMessages(isReplayFromGenesis)()
		victim := s.listReplicas(0)[2]
		for faultIndex, remaining := 0, -1; remaining < 0 && s.failure == nil; faultIndex++ {
			s.emptyReplica(victim)
			remaining = faultIndex
			// The writes to the store's own directory are those of any other store.
			victim.disk.BeforeWrite = func(operation errorfs.Op) error {
				if !strings.Contains(operation.Path, "shard-0000.") && (operation.Kind != errorfs.OpRename || !strings.HasSuffix(operation.Path, "shard-0000")) {
					return nil
				}
				remaining--
				if remaining != -1 {
					return nil
				}
				victim.mayFail = true
				s.crash(victim)()
				return syscall.EIO
			}
			s.requireRecovery()
			victim.disk.BeforeWrite = nil
			s.coverage["crashes during a copy"]++
		}
		if crashCount, copyCount := s.coverage["crashes during a copy"], s.coverage[historyInstallationMessage]; copyCount < crashCount/2 || crashCount < 50 {
			s.failf("%d crashes came with %d copies of the history, expected at least 50 and half as many", crashCount, copyCount)
		}
	}); err != nil {
		t.Error(err)
	}
}

func TestSwitchToTheCompleteStoreKeepsTheAcknowledgedBodies(t *testing.T) {
	t.Parallel()
	runLossScenario(t, func(s *simulation) {
		s.growHistory()
		victim, holdsHistory, dropsBodies := s.listReplicas(0)[2], true, false
		findReport := func() *wire.ReplicaReport { return wire.IndexReports(s.collectReports(), s.shardCount)[0][victim.name] }
		// The source lists its files before it has the bodies, and nobody sends those again.
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			request, _ := message.(*wire.StoreChunkRequest)
			_, isBody := message.(*wire.BlockBody)
			isHeld := holdsHistory && request.GetFileIndex() > 0 && !request.GetAcceptsStateOnly()
			return s.observeMessage(from, to, message) && !isHeld && !isReplayFromGenesis(message) && (!dropsBodies || !isBody || to != victim.name)
		}
		s.emptyReplica(victim)
		s.waitForStateOnlyReplicas(1)
		s.runFor(time.Second)
		resume, payer := s.pause(s.provers...), block.NewAccountID(0, 1, s.shardCount)
		s.submitBatch(s.listReplicas(0)[0], []*block.Operation{{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}}, receipt.Options{Timeout: time.Second})
		s.runFor(time.Second)
		orderedNumber := findReport().GetNumber()
		holdsHistory, dropsBodies = false, true
		s.waitUntilResolved(func() string {
			if report := findReport(); report.GetState() != wire.ReplicaReady {
				return fmt.Sprintf("the copy of the history has not ended: %v", report)
			}
			return ""
		})
		resume()
		s.runFor(5 * time.Second)
		if report := findReport(); report.GetNumber() <= orderedNumber {
			s.failf("the report is %v, expected the acknowledged block %d", report, orderedNumber+1)
		}
		s.network.Filter = s.observeMessage
	}, copyStateFirst, func(p *parameters) { p.shardTuning.ChunkBytes = 0 })
}

func TestCopyOfTheHistoryResumesAfterARestart(t *testing.T) {
	t.Parallel()
	for _, side := range []string{"recipient", "source"} {
		t.Run(side, func(t *testing.T) {
			t.Parallel()
			runLossScenario(t, func(s *simulation) {
				s.growHistory()
				recipient, source := s.listReplicas(0)[2], ""
				// The first download stops before its fifth sealed segment.
				const stopIndex = 6
				isStopped, resumedID, startCounts := false, uint64(0), map[string]int{}
				s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
					if request, _ := message.(*wire.StoreChunkRequest); request.GetIsResumable() && request.GetShard() == 0 {
						if source == "" {
							source, resumedID = to, request.GetTransferId()
						}
						if request.GetTransferId() == resumedID && request.GetFileIndex() == stopIndex {
							isStopped = true
							return false
						}
					}
					if chunk, _ := message.(*wire.StoreChunk); source != "" && chunk.GetShard() == 0 && chunk.GetOffset() == 0 && strings.HasSuffix(chunk.GetFileName(), ".log") {
						startCounts[chunk.GetFileName()]++
					}
					return s.observeMessage(from, to, message) && !isReplayFromGenesis(message)
				}
				s.emptyReplica(recipient)
				s.runUntil(progressTimeout, func() bool { return isStopped })
				if !isStopped {
					s.failf("the download has not reached file %d", stopIndex)
					return
				}
				victim := recipient
				if side == "source" {
					victim = s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { return m.name == source })]
				}
				clear(startCounts)
				s.crash(victim)()
				s.waitUntilResolved(func() string {
					if report := wire.IndexReports(s.collectReports(), s.shardCount)[0][recipient.name]; report.GetState() != wire.ReplicaReady {
						return fmt.Sprintf("the copy of the history has not ended: %v", report)
					}
					return ""
				})
				if startCounts["00000001.log"] > 0 || startCounts["00000005.log"] == 0 {
					s.failf("after the restart the source has sent %v, expected segment 5 and not segment 1", startCounts)
				}
				s.network.Filter = s.observeMessage
			}, copyStateFirst, func(p *parameters) { p.shardTuning.Store.SegmentBytes, p.localRetention = 1000, time.Hour })
		})
	}
}

func TestCopyBetweenRegionsTakesLargerChunks(t *testing.T) {
	t.Parallel()
	c := newZonedCluster(t, 3, 200*time.Millisecond, "a")
	c.shardTuning.RepairGap, c.shardTuning.ChunkBytes = 1, 500
	maxChunkBytes := 0
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		chunk, _ := message.(*wire.StoreChunk)
		maxChunkBytes = max(maxChunkBytes, len(chunk.GetData()))
		return c.observeMessage(from, to, message)
	}
	if err := c.run(func() {
		c.requireRecovery()
		// The scale rises by one for each 8 chunks, so the store must last for several such steps.
		for range 4 {
			c.growHistory()
		}
		c.emptyReplica(c.listReplicas(0)[2])
		c.requireRecovery()
	}); err != nil {
		t.Fatal(err)
	}
	if expected := chunked.MaxChunkScale * c.shardTuning.ChunkBytes; maxChunkBytes != expected {
		t.Errorf("the largest chunk has %d bytes, expected %d", maxChunkBytes, expected)
	}
}

func TestPreviousClusterVersionCopiesWholeStores(t *testing.T) {
	t.Parallel()
	for activeVersion, expectsStateFirst := range map[uint32]bool{version.V5 - 1: false, version.V5: true} {
		runLossScenario(t, func(s *simulation) {
			s.growHistory()
			defer s.dropMessages(isReplayFromGenesis)()
			s.emptyReplica(s.listReplicas(0)[1])
			s.requireRecovery()
			if s.coverage[historyCopyMessage] > 0 != expectsStateFirst {
				s.failf("cluster version %d has copied %d histories after their state", activeVersion, s.coverage[historyCopyMessage])
			}
		}, copyStateFirst, func(p *parameters) { p.activeVersion = activeVersion })
	}
}

// Most random faults start moves here, whose slow copies of the history meet the next faults.
func TestSeedsWithStateFirstCopies(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 3) / 4 {
		runSeed(t, *firstSeed+offset, copyStateFirst, func(p *parameters) {
			p.nodeCount, p.deadNodeTimeoutMicros, p.shardTuning.ChunkBytes = max(p.nodeCount, 6), new(uint64(time.Second.Microseconds())), 1000
		})
	}
}
