package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxEventCount is about a hundred times the events of a typical seed.
const maxEventCount = 20_000_000

// simulation is the run of one seed.
type simulation struct {
	*simulator.Scheduler
	parameters
	history
	sharedLocation

	network  *simulator.Network
	genesis  *wire.Genesis
	chainID  block.Hash
	verifier *cachingVerifier
	// config is the newest one that a node has exposed.
	config *wire.Config

	orderers, nodes, provers []*machine
	budget                   damageBudget
	slowdown                 slowdown
	generator                *generator
	areClientsStopped        bool
	// allowedLead is how far a scenario has moved ledger time ahead of the true time.
	allowedLead time.Duration
	// operatorTask names the configuration change in progress, if any.
	operatorTask string
	stopOperator func()
	recoveryOptions
	// copies is indexed by transfer ID.
	copies map[uint64]*copyProgress
	// machineCounts includes removed machines, whose names are not used again.
	machineCounts map[wire.Role]int

	logger *slog.Logger
	// coverage counts the rare paths that the run has reached.
	coverage map[string]int
	failure  error
}

// newSimulation prints every log record to output, unless that is nil.
func newSimulation(seed uint64, output io.Writer, overrides ...func(*parameters)) *simulation {
	scheduler := simulator.NewScheduler(seed)
	s := &simulation{
		Scheduler: scheduler, parameters: drawParameters(scheduler), history: newHistory(), sharedLocation: newSharedLocation(),
		network: scheduler.NewNetwork(), verifier: newCachingVerifier(), coverage: map[string]int{},
		copies: map[uint64]*copyProgress{}, machineCounts: map[wire.Role]int{}, stopOperator: func() {},
	}
	// Every third seed has a history location, with one of three retentions.
	s.hasLocation, s.localRetention = seed%3 == 0, []time.Duration{time.Hour, 0, 3 * time.Second}[seed/3%3]
	// In every second seed, a new replica gets the state first however short the history is.
	s.shardTuning.Store.StateFirstBytes = int64(1 - seed%2)
	// In four seeds of five, a leader shares its accounts with its store, as that of a large shard does.
	s.shardTuning.SharedAccounts = min(1, seed%5)
	for _, override := range overrides {
		override(&s.parameters)
	}
	s.logger, s.generator = s.newLogger(output), &generator{simulation: s, groups: map[block.Key][]*block.Operation{}}
	s.createGenesis()
	s.network.MaxLatency, s.network.Filter = s.maxLatency, s.observeMessage
	return s
}

func (s *simulation) createGenesis() {
	s.genesis = s.newGenesis()
	s.chainID, s.config = chain.ComputeChainID(s.genesis), s.genesis.GetConfig()
}

func (s *simulation) startMachines() {
	s.orderers = s.addMachines(wire.RoleOrderer, nil, ordererCount)
	s.nodes = s.addMachines(wire.RoleNode, nil, s.nodeCount)
	s.provers = s.addMachines(wire.RoleProver, nil, s.proverCount)
}

func (s *simulation) failf(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %w", s.Now(), fmt.Errorf(format, arguments...))
	}
}

// run starts the cluster, calls script, and returns the first violation of a promise.
func (s *simulation) run(script func()) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("at %v: panic: %v\n%s", s.Now(), value, debug.Stack())
		}
		s.stopOperator()
		for _, m := range s.orderers {
			m.closeDatabases()
		}
	}()
	s.logger.Debug(fmt.Sprintf("%+v", s.parameters))
	s.startMachines()
	script()
	s.areClientsStopped = true
	if !s.budget.exceedsFaultModel {
		s.waitUntilResolved(func() string { return s.findUnhealthyProcess(true) })
		if s.hasLocation {
			s.requireExpiry()
		}
		s.requireOutcomes()
		s.readThroughEveryNode()
	}
	s.fetchMissingEntries()
	if s.failure != nil {
		return s.failure
	}
	if err := s.checkHistory(); err != nil || !s.hasLocation {
		return err
	}
	return s.checkLocation()
}

func (s *simulation) runRandomRounds() {
	s.startClients()
	if s.DrawBool(0.8) {
		s.requireRecovery()
		if s.DrawBool(0.5) {
			s.requireTolerance(drawElement(s.Scheduler, toleratedFaults...))
		}
	}
	for remaining := drawElement(s.Scheduler, 1, 1, 2); remaining > 0 && s.failure == nil; remaining-- {
		s.drawDamageBudget(remaining == 1)
		s.injectFaults()
		if s.budget.exceedsFaultModel {
			s.runFor(5 * time.Second)
		} else {
			s.requireRecovery()
		}
	}
	if !s.budget.exceedsFaultModel && !s.budget.hasLatentDamage && s.DrawBool(0.03) {
		s.eraseOrderingMajority()
	}
}

// injectFaults starts overlapping faults for some seconds and then ends them all. Each round uses only a
// few kinds, since with all of them at once the cluster would do little but wait.
func (s *simulation) injectFaults() { s.injectFaultsFrom(faults, faultsOfLocation) }

func (s *simulation) injectFaultsFrom(general, ofLocation []fault) {
	enabled := drawSubset(s.Scheduler, drawElement(s.Scheduler, 2, 4, 8, len(general)), general)
	if s.hasLocation && len(ofLocation) > 0 {
		enabled = append(enabled, drawSubset(s.Scheduler, drawElement(s.Scheduler, 0, 1, len(ofLocation)), ofLocation)...)
	}
	maxInterval := drawElement(s.Scheduler, time.Second, 2*time.Second, 3*time.Second)
	var undoFunctions []func()
	for end := s.Now() + s.DrawDuration(4*time.Second, 16*time.Second); s.Now() < end && s.failure == nil; {
		s.captureOldDisks()
		current := drawElement(s.Scheduler, enabled...)
		s.logger.Info("fault: " + current.name)
		undo := current.start(s)
		undoOnce := sync.OnceFunc(func() {
			s.logger.Debug("end of fault: " + current.name)
			undo()
		})
		undoFunctions = append(undoFunctions, undoOnce)
		s.AfterFunc(s.DrawDuration(0, drawElement(s.Scheduler, 300*time.Millisecond, 2*time.Second, 6*time.Second)), undoOnce)
		s.runFor(s.DrawDuration(0, maxInterval))
	}
	for _, undo := range undoFunctions {
		undo()
	}
	s.logger.Debug("healed")
}

// observeMessage collects the chain from the orderers' streams, and the bodies from their replication.
func (s *simulation) observeMessage(from wire.Peer, to string, message proto.Message) bool {
	s.logMessage(from.Name, to, message)
	switch message := message.(type) {
	case *wire.StreamUpdate:
		termRange := s.observeTerm(message.GetCommit().GetTerm())
		for _, entry := range message.GetEntries() {
			for _, encoded := range entry.GetEvents() {
				if event, err := chain.DecodeEvent(encoded); err != nil {
					s.failf("%s sent an invalid event: %v", from.Name, err)
				} else if event.Block != nil {
					s.observeStreamedEntry(from.Name, termRange, &event.Block.Entry)
				}
			}
		}
	case *wire.OrdererHeartbeat:
		s.checkLedgerTime(from.Name, block.Timestamp(message.GetLedgerTime()))
	case *wire.StoreChunk:
		s.observeStoreChunk(message)
	case *wire.BlockBody:
		if !block.IsSubstitute(message.GetBody()) {
			s.bodies[block.HashBody(message.GetBody())] = message.GetBody()
		}
	}
	return true
}
