package simulation

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// damageBudget names the machines that may lose synced data in the current round.
type damageBudget struct {
	orderers, nodes []*machine
	// hasLatentDamage is set by a flipped bit, which may stay unnoticed. The budget then stays as it is.
	hasLatentDamage bool
	// exceedsFaultModel means that the cluster may stop for good. It must still never answer wrongly.
	exceedsFaultModel bool
}

// drawDamageBudget must be called only while every machine is repaired.
func (s *simulation) drawDamageBudget(mayExceedFaultModel bool) {
	if !s.budget.hasLatentDamage {
		s.budget.orderers, s.budget.nodes = drawSubset(s.Scheduler, ordererCount/2, s.orderers), drawSubset(s.Scheduler, s.replicaCount/2, s.nodes)
	}
	if mayExceedFaultModel && s.DrawBool(0.1) {
		s.logger.Info("beyond the fault model: any node may lose its disk")
		s.budget.nodes, s.budget.exceedsFaultModel = s.nodes, true
	}
}

// eraseOrderingMajority empties the disks of the only three orderers that have the newest entries. The nodes
// that have exposed those entries are unreachable for a while, and one node has not seen them.
func (s *simulation) eraseOrderingMajority() {
	s.logger.Info("beyond the fault model: three orderers lose their disks")
	s.fetchMissingEntries()
	s.budget.exceedsFaultModel = true
	erased := drawSubset(s.Scheduler, 3, s.orderers)
	heal := s.isolate(append(excludeMachines(s.orderers, erased), s.nodes[0])...)
	s.runFor(3 * time.Second)
	restart := s.crash(erased...)
	s.hasOrdererLostData = true
	for _, m := range erased {
		m.disk = s.NewDisk()
	}
	heal()
	heal = s.isolate(s.nodes[1+s.Random.IntN(2):]...)
	restart()
	s.runFor(3 * time.Second)
	heal()
	s.runFor(3 * time.Second)
}

// captureOldDisks keeps images of the disks, from a moment ago or from the start.
func (s *simulation) captureOldDisks() {
	for _, m := range slices.Concat(s.budget.orderers, s.budget.nodes) {
		if s.DrawBool(0.3) {
			m.oldDisk = m.disk.Clone()
		}
	}
}

func (s *simulation) damageDisk() func() {
	return s.replaceDisks(drawElement(s.Scheduler, drawElement(s.Scheduler, s.budget.orderers, s.budget.nodes)...))
}

// replaceDisks crashes the machines, which come back with an old, empty or corrupted disk.
func (s *simulation) replaceDisks(machines ...*machine) func() {
	restart := s.crash(machines...)
	for _, m := range machines {
		kind := drawElement(s.Scheduler, "old", "old", "empty", "corrupted")
		s.logger.Info(string(m.role)+" disk: "+kind, "process", m.name)
		s.hasOrdererLostData = s.hasOrdererLostData || m.role == wire.RoleOrderer
		switch kind {
		case "old":
			m.disk = m.oldDisk.Clone()
		case "empty":
			m.disk = s.NewDisk()
		default:
			s.budget.hasLatentDamage = true
			for range drawElement(s.Scheduler, 1, 1, 4) {
				path, offset := m.disk.FlipBit()
				s.logger.Debug("flipped a bit", "path", path, "offset", offset)
			}
		}
	}
	return restart
}

// damageLastHolders lets a bare majority of the orderers, or of a shard's replicas, store new data. Then
// some of that majority lose their disks just as the others become unreachable, and the rest returns.
func (s *simulation) damageLastHolders() func() {
	members, victims := s.orderers, s.budget.orderers
	if s.DrawBool(0.4) {
		members = s.listReplicas(s.drawShard())
		victims = excludeMachines(members, excludeMachines(members, s.budget.nodes))
	}
	victims = victims[:min(len(victims), 1+s.Random.IntN(2), len(members)/2)]
	others := drawSubset(s.Scheduler, len(members)-len(victims), excludeMachines(members, victims))
	lagging, holders := others[:(len(members)-1)/2], others[(len(members)-1)/2:]
	if members[0].role == wire.RoleOrderer && s.DrawBool(0.5) {
		// One node misses the new data too, so it cannot tell the recovering orderers about it.
		lagging = append(slices.Clone(lagging), s.nodes[0])
		holders = append(holders, s.nodes[1:]...)
	}
	for _, m := range victims {
		m.oldDisk = m.disk.Clone()
	}
	undo, isUndone := s.isolate(lagging...), false
	s.AfterFunc(s.DrawDuration(500*time.Millisecond, 1500*time.Millisecond), func() {
		if !isUndone {
			undo()
			undo = s.isolate(holders...)
			s.replaceDisks(victims...)()
		}
	})
	return func() {
		isUndone = true
		undo()
	}
}
