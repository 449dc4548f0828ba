package simulation

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/worker"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

const (
	dataDirectory = "/data"
	// restartDelay is the supervisor's wait after a process has failed.
	restartDelay = 500 * time.Millisecond
)

// machine is what outlives a process: its name, disk and clock.
type machine struct {
	name string
	role wire.Role
	disk *simulator.Disk
	// oldDisk is an image from some earlier time.
	oldDisk    *simulator.Disk
	clockRate  float64
	wallOffset time.Duration
	// hasLostTime is set once the machine's process has been stopped or suspended.
	hasLostTime bool
	// diskDelay is added to the disk's latency, and isSlow makes a prover ten times slower.
	diskDelay time.Duration
	isSlow    bool
	location  locationFaults
	slowdown  *slowdown
	// enrollmentID is empty until the machine is replaced. retirements has the peers that its process refuses.
	enrollmentID string
	retirements  *wire.Retirements

	// process is the newest one, which may have stopped. node, orderer or prover belongs to it.
	process *simulator.Process
	node    *node.Node
	reader  *reads.Reader
	orderer *orderer.Orderer
	prover  *worker.Server
	// outageCount is the number of faults that keep the machine down.
	outageCount int
	pauseCount  int
	// mayFail is set if the process has had a disk error. Any other process that fails has found a bug.
	mayFail bool
	// stepDelay is added to each step of a prover.
	stepDelay time.Duration
}

func (m *machine) isRunning() bool { return !m.process.IsStopped() }

func (s *simulation) addMachines(role wire.Role, existing []*machine, count int) []*machine {
	for range count {
		added := &machine{name: formatName(role, s.machineCounts[role]), role: role, disk: s.NewDisk(), clockRate: drawElement(s.Scheduler, 1, 1, 1-maxClockDrift, 1+maxClockDrift), slowdown: &s.slowdown}
		s.machineCounts[role]++
		if role == wire.RoleOrderer {
			if err := orderer.Bootstrap(added.disk.Mount(s.NewProcess()), dataDirectory, added.name, s.genesis); err != nil {
				s.failf("bootstrap %s: %v", added.name, err)
			}
		}
		added.oldDisk = added.disk.Clone()
		s.startProcess(added)
		existing = append(existing, added)
	}
	return existing
}

// startProcess does nothing if the machine is running or is kept down.
func (s *simulation) startProcess(m *machine) {
	if m.outageCount > 0 || m.process != nil && m.isRunning() {
		return
	}
	s.logger.Debug("starting", "process", m.name)
	m.closeDatabases()
	m.process, m.node, m.orderer, m.mayFail = s.NewProcess(), nil, nil, m.disk.IsFull
	m.process.ClockRate = m.clockRate
	m.applyConditions()
	m.process.OnFail = func(err error) { s.handleFailure(m, err) }
	endpoint := s.network.Attach(m.process, wire.Peer{Name: m.name, Role: m.role})
	var err error
	switch m.role {
	case wire.RoleOrderer:
		err = s.startOrderer(m, endpoint)
	case wire.RoleNode:
		err = s.startNode(m, endpoint)
	case wire.RoleProver:
		s.startProver(m, endpoint)
	}
	if err != nil && m.isRunning() {
		m.process.Kill()
		s.handleFailure(m, err)
	}
}

// closeDatabases frees the memory of an orderer. Its process has no access to the disk by then.
func (m *machine) closeDatabases() {
	if m.orderer != nil {
		m.process.Kill()
		_ = m.orderer.Close()
	}
}

func (m *machine) applyConditions() {
	m.process.WallOffset, m.process.MaxWorkDelay = m.wallOffset, simulator.DefaultMaxWorkDelay+m.diskDelay+m.slowdown.maxWorkDelay
	m.process.SyncDelay, m.process.MaxTaskTime = m.slowdown.syncDelay, m.slowdown.maxTaskTime
}

func (s *simulation) startOrderer(m *machine, endpoint *simulator.Endpoint) (err error) {
	loop := m.process.NewLoop("orderer")
	m.orderer, err = orderer.New(orderer.Options{
		Name: m.name, Loop: loop, Network: endpoint, FS: pebbleFS{m.disk.Mount(m.process), loop.Fail}, Directory: dataDirectory,
		Genesis: s.genesis, Verifier: s.verifier, Logger: s.logger.With("process", m.name), Tuning: s.ordererTuning, RecoveryHost: m.buildRecoveryHost(),
	})
	if err == nil {
		endpoint.Handler = s.refuseRetiredPeers(m, m.orderer.HandleMessage)
		m.orderer.Start()
	}
	return err
}

func (s *simulation) startNode(m *machine, endpoint *simulator.Endpoint) (err error) {
	m.process.ForbidsDiskOnLoop = true
	objects := s.connectLocation(m, m.process)
	m.node, err = node.New(node.Options{
		OpenLocation: func(string) (objectstore.Store, error) { return objects, nil },
		CoreCount:    drawElement(s.Scheduler, 4, 8), Name: m.name, Runtime: m.process, Network: endpoint, FS: m.disk.Mount(m.process), Directory: dataDirectory,
		Genesis: s.genesis, Logger: s.logger.With("process", m.name), Tuning: s.shardTuning, RecoveryHost: m.buildRecoveryHost(),
		MeasureCPU:  s.shareCores(m.process),
		LoadGenesis: func(id block.ShardID) (*state.State, error) { return s.newGenesisState(id), nil },
	})
	if err == nil {
		endpoint.Handler = s.refuseRetiredPeers(m, m.node.HandleMessage)
		m.reader = reads.New(m.node.NewLoop("reads"), m.node, m.node.Ordering(), s.shardCount)
		m.reader.TrackLeases(context.Background())
	}
	return err
}

func (s *simulation) handleFailure(m *machine, err error) {
	s.logger.Info("process failed", "process", m.name, "error", err)
	if !m.mayFail {
		s.failf("%s failed without a disk error: %v", m.name, err)
	}
	s.killProcess(m)
	s.AfterFunc(restartDelay, func() { s.startProcess(m) })
}

// killProcess ends the machine's process, as SIGKILL or a power loss would.
func (s *simulation) killProcess(m *machine) {
	s.observeNodes()
	m.process.Kill()
	m.hasLostTime = true
	losesPower := s.DrawBool(0.6)
	s.logger.Debug("killed", "process", m.name, "power_loss", losesPower)
	if losesPower {
		m.disk.LosePower()
	}
}
