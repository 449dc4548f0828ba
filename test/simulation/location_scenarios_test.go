package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// runLocationScenario calls script once a cluster with a short retention runs under load and has expired some history.
func runLocationScenario(t *testing.T, script func(s *simulation), overrides ...func(*parameters)) {
	t.Helper()
	s := newSimulation(*firstSeed, getLogOutput(), append([]func(*parameters){func(p *parameters) {
		p.hasLocation, p.localRetention, p.timeOrderedIDShare, p.callInterval, p.areProversPinned = true, time.Second, 1, 200*time.Millisecond, false
	}}, overrides...)...)
	if err := s.run(func() {
		s.startClients()
		s.requireRecovery()
		script(s)
	}); err != nil {
		t.Fatal(err)
	}
}

func (s *simulation) getColdHeight() block.Height {
	s.observeNodes()
	return chain.GetColdHeight(s.config)
}

func (s *simulation) waitForColdHeight(height block.Height) {
	s.waitUntilResolved(func() string {
		if s.getColdHeight() < height {
			return fmt.Sprintf("the history is %v, expected a cold height of %d", s.config.GetHistory(), height)
		}
		return ""
	})
}

// requireRecoveryPoint requires, for duration, that the location has every block that was final 5 s earlier.
func (s *simulation) requireRecoveryPoint(duration time.Duration) {
	const recoveryPoint = 5 * time.Second
	for end := s.Now() + duration; s.Now() < end && s.failure == nil; s.runFor(pollInterval) {
		height := s.observeNodes()
		s.AfterFunc(recoveryPoint, func() {
			if uploaded := s.openLocation().Height; uploaded < height {
				s.failf("the location has height %d, but height %d was final %s ago", uploaded, height, recoveryPoint)
			}
		})
	}
	s.runFor(recoveryPoint)
}

func TestRecoveryPointHoldsWhenTheUploaderFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*simulation, *machine) func(){
		"crash":     func(s *simulation, m *machine) func() { return s.crash(m) },
		"pause":     func(s *simulation, m *machine) func() { return s.pause(m) },
		"isolation": func(s *simulation, m *machine) func() { return s.isolate(m) },
		"no access": func(s *simulation, m *machine) func() { return s.setLocationFaults(locationFaults{isDown: true}, m) },
	} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.runFor(3 * time.Second)
				undo := fail(s, s.drawUploader())
				s.requireRecoveryPoint(4 * time.Second)
				undo()
			})
		})
	}
}

func TestFailingLocationStopsNoPaymentAndExpiresNothing(t *testing.T) {
	t.Parallel()
	for name, impairment := range map[string]locationFaults{"down": {isDown: true}, "full": {isFull: true}, "damaged": {corruptsReads: true}} {
		t.Run(name, func(t *testing.T) {
			runLocationScenario(t, func(s *simulation) {
				s.waitForColdHeight(1)
				undo := s.setLocationFaults(impairment, s.nodes...)
				s.runFor(2 * time.Second)
				coldHeight := s.getColdHeight()
				for _, m := range s.nodes { // Each node starts, and pays, without the location.
					s.crash(m)()
					s.requireRecovery()
				}
				if s.getColdHeight() != coldHeight {
					s.failf("the cold height has risen from %d to %d during the failure", coldHeight, s.getColdHeight())
				}
				undo()
				s.waitForColdHeight(s.observeNodes())
			})
		})
	}
}

func TestObjectsThatWereStoredWithDamageAreWrittenAgain(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		undo := s.loseWrites()
		s.runFor(3 * time.Second)
		undo()
		s.waitForColdHeight(s.observeNodes())
		if len(s.lostObjects) == 0 || s.config.GetHistory().GetDamagedManifest() == 0 {
			s.failf("%d objects were damaged, and the history is %v", len(s.lostObjects), s.config.GetHistory())
		}
	})
}

func TestNothingExpiresIfEachHostHasItsOwnDirectory(t *testing.T) {
	t.Parallel()
	s := newSimulation(*firstSeed, getLogOutput(), func(p *parameters) { p.hasLocation, p.localRetention = true, time.Second })
	for index, node := range s.config.GetNodes() {
		node.Address = fmt.Sprintf("host-%d:1", index/2)
	}
	s.hostDirectories = map[string]*objectstoretest.Memory{}
	if err := s.run(func() {
		s.startClients()
		s.runFor(20 * time.Second)
		s.crash(s.nodes[0])()
		s.runFor(20 * time.Second)
		s.observeNodes()
		if s.config.GetHistory().GetVerifiedManifest() != 0 || len(s.hostDirectories) < 2 {
			s.failf("the history is %v with %d directories, expected no read-back", s.config.GetHistory(), len(s.hostDirectories))
		}
		s.hasLocation = false
	}); err != nil {
		t.Fatal(err)
	}
}

func TestReplicaWhoseCopyOutlastsTheRetentionCatchesUp(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		emptied := excludeMachines(s.listReplicas(0), []*machine{s.drawUploader()})[0]
		restart := s.crash(emptied)
		emptied.disk = s.NewDisk()
		undo := s.delayPackets(emptied, 60*time.Millisecond)
		restart()
		s.waitUntilResolved(func() string { return s.findUnhealthyProcess(false) })
		undo()
		if s.coverage["read expired blocks from the history location"] == 0 || s.coverage["installing a peer's store"] > s.shardCount {
			s.failf("the replica has reached the paths %v, expected one copy per shard and a read of the location", s.coverage)
		}
	}, slowDownCopies)
}

func slowDownCopies(p *parameters) {
	p.localRetention, p.callInterval, p.shardTuning.ChunkBytes = 0, 40*time.Millisecond, 200/chunked.MaxChunkScale
}

func TestReplicaThatCannotReadTheLocationCopiesAgain(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.runFor(10 * time.Second) // The store grows, so that its copy outlasts a snapshot.
		emptied := excludeMachines(s.listReplicas(0), []*machine{s.drawUploader()})[0]
		restart := s.crash(emptied)
		emptied.disk = s.NewDisk()
		undoDelay := s.delayPackets(emptied, 60*time.Millisecond)
		restart()
		s.runFor(2 * time.Second)
		s.waitForColdHeight(s.observeNodes())
		undoOutage := s.setLocationFaults(locationFaults{isDown: true}, emptied)
		s.waitUntilResolved(func() string {
			if s.coverage["gave up on reading expired blocks from the history location"] == 0 {
				return "the replica has not given up on the location"
			}
			return ""
		})
		undoDelay()
		s.areClientsStopped = true
		s.waitUntilResolved(func() string { return s.findUnhealthyProcess(false) })
		undoOutage()
	}, slowDownCopies, func(p *parameters) { p.nodeCount, p.replicaCount = 3, 3 })
}

func TestReplicasMoveWhileTheHistoryChangesTheConfiguration(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		s.waitForColdHeight(1)
		s.moveReplicas()
		s.requireRecovery()
	}, func(p *parameters) {
		p.localRetention, p.callInterval, p.proofTime, p.nodeCount, p.replicaCount = 0, 40*time.Millisecond, 3*time.Second, 3, 3
	})
}

// A link that cannot carry many bodies before their timeout is modelled by losing the answers that have them.
func TestUploadCatchesUpOverASlowLink(t *testing.T) {
	t.Parallel()
	runLocationScenario(t, func(s *simulation) {
		const maxBodyCount = 12
		undo := s.setLocationFaults(locationFaults{isDown: true}, s.nodes...)
		s.runFor(10 * time.Second)
		s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			reply, _ := message.(*wire.QueryReply)
			return s.observeMessage(from, to, message) && len(reply.GetAnswer().GetBodies()) <= maxBodyCount
		}
		undo()
		s.waitForColdHeight(s.observeNodes())
		s.network.Filter = s.observeMessage
	}, func(p *parameters) { p.shardCount, p.nodeCount, p.replicaCount = 4, 5, 3 })
}
