package simulation

import (
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// fault starts one kind of failure and returns the function that ends it.
type fault struct {
	name  string
	start func(*simulation) (undo func())
}

var faults = []fault{
	{"crash", func(s *simulation) func() { return s.crash(s.drawVictim()) }},
	{"crash of several", func(s *simulation) func() { return s.crash(s.drawGroup()...) }},
	{"crash that the peers notice", func(s *simulation) func() { return s.crash(s.reportExits(s.drawVictim())...) }},
	{"false reports of exits", func(s *simulation) func() {
		group := s.reportExits(s.drawGroup()...)
		return func() { s.reportExits(group...) }
	}},
	{"crash at a disk operation", func(s *simulation) func() { return s.interruptDisk(s.drawVictim(), true) }},
	{"disk error", func(s *simulation) func() { return s.interruptDisk(s.drawVictim(), false) }},
	{"full disk", (*simulation).fillDisk},
	{"slow disk", func(s *simulation) func() { return s.slowDisk(s.drawVictim()) }},
	{"damaged disk", (*simulation).damageDisk},
	{"damaged disk while other holders are unreachable", (*simulation).damageLastHolders},
	{"damaged stores while proposals are in flight", (*simulation).damageReplicasDuringProposals},
	{"pause", func(s *simulation) func() { return s.pause(s.drawVictim()) }},
	{"pause of several", func(s *simulation) func() { return s.pause(s.drawGroup()...) }},
	{"graceful restart", func(s *simulation) func() { return s.drainNode(drawElement(s.Scheduler, s.nodes...)) }},
	{"isolation", func(s *simulation) func() { return s.partition([]*machine{s.drawVictim()}) }},
	{"partition", func(s *simulation) func() { return s.partition(s.drawGroup()) }},
	{"unreliable network", (*simulation).degradeNetwork},
	{"slow link", func(s *simulation) func() {
		return s.delayPackets(s.drawVictim(), drawElement(s.Scheduler, 60*time.Millisecond, 200*time.Millisecond, time.Second))
	}},
	{"crashes of successive leaders", (*simulation).crashLeaders},
	{"clock jump", (*simulation).shiftClock},
	{"clock step of several", (*simulation).stepRandomClocks},
	{"suspend of several", func(s *simulation) func() { return s.suspendMachines(s.drawGroup()...) }},
	{"slow prover", func(s *simulation) func() { return slowProver(drawElement(s.Scheduler, s.provers...)) }},
	{"proof time change", (*simulation).changeProofTime},
	{"limit rules change", (*simulation).changeLimitRules},
	{"key revocation", (*simulation).replaceProver},
	{"load burst", (*simulation).startBurst},
	{"archiving", (*simulation).archiveBodies},
	{"replica move", (*simulation).moveReplicas},
}

func (s *simulation) listMachines() []*machine { return slices.Concat(s.orderers, s.nodes, s.provers) }

func (s *simulation) drawShard() block.ShardID { return block.ShardID(s.Random.IntN(s.shardCount)) }

func (s *simulation) listReplicas(id block.ShardID) []*machine {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *machine) bool { return !chain.IsReplica(s.config, id, m.name) })
}

// findOrderingLeader returns an orderer that considers itself the leader, or else a random one.
func (s *simulation) findOrderingLeader() *machine {
	for _, m := range s.orderers {
		if m.isRunning() && m.orderer.Status().GetRole() == "leader" {
			return m
		}
	}
	return drawElement(s.Scheduler, s.orderers...)
}

func (s *simulation) drawVictim() *machine {
	return drawElement(s.Scheduler, drawElement(s.Scheduler, s.nodes, s.nodes, s.listMachines(), []*machine{s.findOrderingLeader()})...)
}

func (s *simulation) drawGroup() []*machine {
	all := s.listMachines()
	return drawElement(s.Scheduler,
		all, s.orderers, s.provers, s.listReplicas(s.drawShard()), drawSubset(s.Scheduler, 3, s.orderers),
		append(drawSubset(s.Scheduler, 2, s.orderers), drawElement(s.Scheduler, s.nodes...)),
		[]*machine{s.findOrderingLeader(), drawElement(s.Scheduler, s.nodes...)},
		drawSubset(s.Scheduler, len(all)/2, all))
}

func (s *simulation) crash(machines ...*machine) func() {
	for _, m := range machines {
		m.outageCount++
		s.killProcess(m)
	}
	return func() {
		for _, m := range machines {
			m.outageCount--
			s.AfterFunc(s.DrawDuration(0, 100*time.Millisecond), func() { s.startProcess(m) })
		}
	}
}

func (s *simulation) reportExits(machines ...*machine) []*machine {
	for _, m := range machines {
		s.network.ReportExit(m.name)
	}
	return machines
}

func (s *simulation) pause(machines ...*machine) func() {
	for _, m := range machines {
		s.logger.Debug("paused", "process", m.name)
		m.process.Pause()
		m.pauseCount++
	}
	return func() {
		for _, m := range machines {
			m.process.Resume()
		}
	}
}

// drainNode stops a node as SIGTERM does: once it has handed over its shards.
func (s *simulation) drainNode(m *machine) func() {
	var restart func()
	stop := func() {
		if restart == nil {
			restart = s.crash(m)
		}
	}
	if m.isRunning() {
		m.node.Drain(func() { s.AfterFunc(0, stop) })
	}
	return func() {
		stop()
		restart()
	}
}

// interruptDisk makes one of the machine's next disk operations crash the process or fail. It may do so
// again, which then often hits the recovery.
func (s *simulation) interruptDisk(m *machine, isCrash bool) func() {
	disk, remaining := m.disk, s.Random.IntN(drawElement(s.Scheduler, 10, 100))
	disk.BeforeWrite = func(operation errorfs.Op) error {
		remaining--
		if remaining != -1 {
			return nil
		}
		if s.DrawBool(0.5) {
			remaining = s.Random.IntN(40)
		}
		s.logger.Debug("interrupted a disk operation", "process", m.name, "kind", operation.Kind, "path", operation.Path)
		m.mayFail = true
		if isCrash {
			s.crash(m)()
		}
		return syscall.EIO
	}
	return func() { disk.BeforeWrite = nil }
}

func (s *simulation) fillDisk() func() {
	m := s.drawVictim()
	disk := m.disk
	disk.IsLow, disk.IsFull = true, s.DrawBool(0.5)
	m.mayFail = m.mayFail || disk.IsFull
	s.logger.Debug("disk is low", "process", m.name, "full", disk.IsFull)
	return func() { disk.IsLow, disk.IsFull = false, false }
}

func (s *simulation) slowDisk(m *machine) func() {
	return s.delayDisk(m, time.Duration(drawElement(s.Scheduler, 20, 200, 2000))*time.Millisecond)
}

func (s *simulation) delayDisk(m *machine, delay time.Duration) func() {
	m.diskDelay = delay
	s.logger.Debug("disk is slow", "process", m.name, "delay", m.diskDelay)
	m.applyConditions()
	return func() {
		m.diskDelay = 0
		m.applyConditions()
	}
}

func (s *simulation) delayPackets(m *machine, delay time.Duration) func() {
	s.network.SendDelays[m.name] = delay
	return func() { delete(s.network.SendDelays, m.name) }
}

// crashLeaders restarts a shard's leaders in quick succession, so that one claim adopts the blocks of several epochs.
func (s *simulation) crashLeaders() func() {
	shard, isEnded := s.drawShard(), false
	var crashNext func()
	crashNext = func() {
		for _, m := range s.nodes {
			if !isEnded && m.isRunning() && m.node.Ordering().View() != nil && m.node.Ordering().View().Shards[shard].Leader == m.name {
				s.AfterFunc(s.DrawDuration(0, 300*time.Millisecond), s.crash(s.reportExits(m)...))
			}
		}
		if !isEnded {
			s.AfterFunc(s.DrawDuration(5*time.Millisecond, time.Second), crashNext)
		}
	}
	crashNext()
	return func() { isEnded = true }
}

func (s *simulation) shiftClock() func() {
	m := s.drawVictim()
	return stepClocks(drawElement(s.Scheduler, -time.Hour, -time.Second, time.Second, time.Hour), m)
}

func slowProver(m *machine) func() {
	m.isSlow = true
	return func() { m.isSlow = false }
}

// partition separates group from the other machines: fully, in one direction, or on some links only.
func (s *simulation) partition(group []*machine) func() {
	probabilities := drawElement(s.Scheduler, [2]float64{1, 1}, [2]float64{1, 1}, [2]float64{1, 0}, [2]float64{0, 1}, [2]float64{0.5, 0.5})
	return s.blockLinks(group, excludeMachines(s.listMachines(), group), probabilities[0], probabilities[1])
}

// blockLinks blocks each link from and to group with the given probabilities.
func (s *simulation) blockLinks(group, others []*machine, outboundProbability, inboundProbability float64) func() {
	var links [][2]string
	for _, member := range group {
		for _, other := range others {
			if s.DrawBool(outboundProbability) {
				links = append(links, [2]string{member.name, other.name})
			}
			if s.DrawBool(inboundProbability) {
				links = append(links, [2]string{other.name, member.name})
			}
		}
	}
	s.logger.Debug("blocked", "links", links)
	for _, link := range links {
		s.network.Block(link[0], link[1])
	}
	return func() {
		for _, link := range links {
			s.network.Unblock(link[0], link[1])
		}
	}
}

func (s *simulation) isolate(group ...*machine) func() {
	return s.blockLinks(group, excludeMachines(s.listMachines(), group), 1, 1)
}

func (s *simulation) degradeNetwork() func() {
	network := s.network
	drawProbability := func() float64 { return drawElement(s.Scheduler, 0, 0.02, 0.1, 0.3) }
	network.LossProbability, network.DuplicateProbability, network.DelayProbability = drawProbability(), drawProbability(), drawProbability()
	network.MaxDelay = drawElement(s.Scheduler, 10*time.Millisecond, 400*time.Millisecond, 5*time.Second)
	return func() { network.LossProbability, network.DuplicateProbability, network.DelayProbability = 0, 0, 0 }
}

func excludeMachines(machines, excluded []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}
