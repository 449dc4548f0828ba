package simulation

import (
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/node"
)

// damageDerivedFiles overwrites the start of each file of the shard's store on m, except for the block log.
func (s *simulation) damageDerivedFiles(m *machine, shard block.ShardID) {
	fs := m.disk.Mount(s.NewProcess())
	directory := node.GetShardDirectory(fs, dataDirectory, shard)
	for _, name := range m.disk.ListFiles() {
		if strings.TrimPrefix(path.Dir(name), "/") != strings.TrimPrefix(directory, "/") || path.Ext(name) == ".log" {
			continue
		}
		file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.WriteAt([]byte("damage"), 0)
			err = errors.Join(err, file.Sync(), file.Close())
		}
		if err != nil { // Another fault has filled or interrupted the disk.
			s.logger.Debug("left a file undamaged", "path", name, "error", err)
		}
	}
}

// holdProposals lets the replicas other than lagging save new blocks of the shard, whose proposals wait at the paused orderers.
func (s *simulation) holdProposals(shard block.ShardID, lagging []*machine) (resumeOrderers, heal func()) {
	heal = s.blockLinks(lagging, s.findShardLeaders(shard), 1, 1)
	s.runFor(s.DrawDuration(0, time.Second))
	resumeOrderers = s.pause(s.orderers...)
	s.runFor(s.proofTime + 500*time.Millisecond)
	return resumeOrderers, heal
}

// findShardLeaders returns the nodes that lead the shard in their own view.
func (s *simulation) findShardLeaders(shard block.ShardID) []*machine {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool {
		return !m.isRunning() || m.node.Ordering().View() == nil || m.node.Ordering().View().Shards[shard].Leader != m.name
	})
}

// damageReplicasDuringProposals damages the stores of any number of a shard's replicas while the others lack its newest blocks.
// Every block log stays intact, so the damage budget does not apply.
func (s *simulation) damageReplicasDuringProposals() func() {
	shard := s.drawShard()
	replicas := s.listReplicas(shard)
	followers := excludeMachines(replicas, s.findShardLeaders(shard))
	lagging := drawSubset(s.Scheduler, min(len(followers), len(replicas)/2), followers)
	victims := drawElement(s.Scheduler, excludeMachines(replicas, lagging), drawSubset(s.Scheduler, 1+s.Random.IntN(len(replicas)), replicas))
	resumeOrderers, heal := s.holdProposals(shard, lagging)
	if scrubInterval := s.shardTuning.Store.ScrubInterval; scrubInterval != 0 {
		s.budget.hasLatentDamage = true
		// Otherwise the first victim to find its damage would copy another one's intact log.
		reconnect := s.blockLinks(victims, excludeMachines(replicas, lagging), 1, 1)
		for _, m := range victims {
			s.damageDerivedFiles(m, shard)
		}
		s.runFor(2 * scrubInterval)
		reconnect()
	} else {
		s.failReads(victims)
	}
	s.runFor(s.DrawDuration(0, 2*time.Second))
	resumeOrderers()
	return heal
}

// failReads makes the stores on the machines close, with a lookup during a short I/O error.
func (s *simulation) failReads(machines []*machine) {
	for _, m := range machines {
		if m.isRunning() && !m.process.IsPaused() {
			m.disk.ReadError, m.mayFail = syscall.EIO, true
			s.lookUp(m, s.attempts[:min(len(s.attempts), 100)], nil)
		}
	}
	s.runFor(100 * time.Millisecond)
	for _, m := range machines {
		m.disk.ReadError = nil
	}
}

// pendingProposal is a block that only holders have saved, and whose proposal waits at the paused orderers.
type pendingProposal struct {
	*scenario
	holders []*machine
	// lookups end with that of the block's transfer.
	lookups []receipt.Lookup
	// resume ends the pause and the partition.
	resume func()
}

const pendingReference = "pending-transfer"

func startPendingProposal(t *testing.T) pendingProposal {
	s := startScenario(t, func(p *parameters) { p.shardTuning.Store.ScrubInterval = time.Second })
	lookups := s.payWithReferences(2)
	leader := s.findShardLeaders(0)[0]
	followers := excludeMachines(s.nodes, []*machine{leader})
	heal := s.blockLinks(followers[1:], []*machine{leader}, 1, 1)
	transfer := s.newTransfer(2, 4)
	transfer.Reference = pendingReference
	leader.node.Submit([]block.Operation{transfer}, receipt.Options{Timeout: time.Minute}, func([]receipt.Update) {})
	s.runFor(100 * time.Millisecond)
	resumeOrderers := s.pause(s.orderers...)
	s.runFor(time.Second)
	return pendingProposal{s, []*machine{leader, followers[0]}, append(lookups, receipt.Lookup{Key: transfer.Key()}), func() {
		resumeOrderers()
		heal()
	}}
}

// damageHolders returns once both have found their damage, and have copied another store if they can.
func (p pendingProposal) damageHolders(expectedCopyCount int) {
	// Neither may copy the other's store before that has found its own damage.
	reconnect := p.blockLinks(p.nodes, p.nodes, 1, 1)
	for _, m := range p.holders {
		p.damageDerivedFiles(m, 0)
	}
	p.runFor(2 * time.Second)
	reconnect()
	p.runFor(2 * time.Second)
	if count := p.coverage["installing a peer's store"]; count != expectedCopyCount {
		p.t.Fatalf("%d stores were replaced before the block was ordered, expected %d", count, expectedCopyCount)
	}
}

func (p pendingProposal) requireFinalTransfers() {
	p.requireRecovery()
	if p.failure == nil {
		p.requireFinalLookups(p.lookups)
	}
}

func TestRepairKeepsTheBodiesOfAProposalInFlight(t *testing.T) {
	t.Parallel()
	for name, isFollowerEmptied := range map[string]bool{"both holders are damaged": false, "one is damaged and one emptied": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPendingProposal(t)
			p.damageHolders(2)
			// The restart leaves no body in memory.
			restart := p.crash(p.nodes...)
			if isFollowerEmptied {
				p.holders[1].disk = p.NewDisk()
			}
			p.resume()
			restart()
			p.requireFinalTransfers()
		})
	}
}

func TestReplicaSavesAnUnreadableBodyAgainFromItsMemory(t *testing.T) {
	t.Parallel()
	p := startPendingProposal(t)
	for _, m := range p.holders {
		p.damageText(m, pendingReference)
	}
	p.damageHolders(2)
	p.resume()
	p.requireFinalTransfers()
}

func TestDamagedReplicaSuppliesABodyBeforeItsOwnRepair(t *testing.T) {
	t.Parallel()
	p := startPendingProposal(t)
	for _, m := range p.holders {
		m.disk.IsLow = true // That postpones each copy and rebuild.
	}
	p.damageHolders(0)
	restart := p.crash(p.nodes...)
	p.holders[1].disk = p.NewDisk()
	p.resume()
	restart()
	p.runUntil(time.Second, p.holders[1].isRunning)
	p.requireFinality(p.holders[1], []block.ShardID{0})
	p.holders[0].disk.IsLow = false
	p.requireFinalTransfers()
}
