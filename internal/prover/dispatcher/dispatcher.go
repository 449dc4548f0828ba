package dispatcher

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// Options configure a Dispatcher.
type Options struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	// Verifier defaults to proof.NewVerifier.
	Verifier proof.Verifier
	// OnResult runs on Loop. Every block that is enqueued and not cancelled or released is in exactly one result. A
	// shard's results may come in any order.
	OnResult func(Result)
	// SealOpenBlock, if set, runs on Loop when provers are short and a worker is reserved for the shard's newest
	// blocks. A block that is enqueued before done is called, on any loop, joins their proof if it fits.
	SealOpenBlock func(shard block.ShardID, done func())
	// Propose, if set, submits a command to the orderers.
	Propose func(command *wire.Command, done func(error))
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Result is the verified proof of consecutive blocks, or their refusal.
type Result struct {
	Shard       block.ShardID
	FirstNumber block.Number
	// Hashes are the header hashes of the blocks, from FirstNumber on. Proof may cover later blocks too.
	Hashes []block.Hash
	Proof  []byte
	// Duration is the proof time that the prover measured.
	Duration time.Duration
	// Refusal is set once two distinct provers, or all reachable ones, have found the blocks invalid.
	Refusal error
}

// Dispatcher obtains the proofs for all shards that one node leads. Its methods may be called on any loop, but those
// for one shard not concurrently.
type Dispatcher struct {
	options Options
	metrics dispatcherMetrics
	status  atomic.Pointer[Status]
	// newestBlocks maps a shard to an immutable []*queuedBlock that ends with its unassigned blocks. Only the
	// shard's own calls write it, so that they see their effect at once.
	newestBlocks sync.Map

	config        *wire.Config
	provers       []*remoteProver
	proversByName map[string]*remoteProver
	// configTime is the value of readClock at the last SetConfig.
	configTime time.Duration
	// poolSlowdown is the median prover's proof time over the configured one, at least 1.
	poolSlowdown float64
	// nearestDistance is the result of findNearestDistance at the last tick.
	nearestDistance time.Duration
	// poolJitter is the median link's jitter. One prover that pauses therefore lengthens no timeout.
	poolJitter time.Duration
	// tickLateness is the time between ticks beyond two intervals. The last tick came at tickTime of readClock.
	tickLateness detector.DelayEstimator
	tickTime     time.Duration
	// deliveryTime is link.deliveryTime over all provers of this region. It shows the speed of this node's own link.
	deliveryTime time.Duration
	// milestoneTime is the time of an attempt's last milestone, which also waits for the witness check.
	milestoneTime detector.DelayEstimator
	// blocks are in the order of Enqueue. Each shard's backlog cap limits them.
	blocks    []*queuedBlock
	jobs      []*job
	jobsByID  map[uint64]*job
	adoptions []*adoption
	// copies has the jobs of the shards that this node would lead next, and uncopiedProofs the results that it has yet to copy.
	copies             prover.RecordStore
	uncopiedProofs     []*wire.ProofJobRecord
	readClock          func() time.Duration
	ticks              int
	serviceRate        serviceRate
	congestedUntilTick int
	// refusingUntilTick is the last congestedUntilTick at which a shard had a full proof waiting.
	refusingUntilTick int
	// shortUntilTick lies ahead while runs have recently waited for workers.
	shortUntilTick int
	queueWait      time.Duration
	pacer          pacer
	// nextProbeTick limits the probes of provers that are only a little slower than others.
	nextProbeTick int
	// nextProposalTick lies ahead while a proposal is pending.
	nextProposalTick int
	// proposalDelayTicks grows with each refused change of the same config.
	proposalDelayTicks int
	// updateCount counts the demand corrections of this tick.
	updateCount int
	// recentBlockCount counts the enqueued blocks, and decays with blockRateWindow.
	recentBlockCount float64
}

// New returns a running dispatcher, which holds blocks until SetConfig names the provers.
func New(options Options) *Dispatcher {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Verifier == nil {
		options.Verifier = proof.NewVerifier()
	}
	d := &Dispatcher{options: options, metrics: newDispatcherMetrics(options.Metrics), poolSlowdown: 1, readClock: eventloop.NewElapsedClock(options.Loop)}
	d.jobsByID = map[uint64]*job{}
	d.status.Store(&Status{Slowdown: 1})
	eventloop.Repeat(options.Loop, tickInterval, func() bool {
		d.ticks++
		d.tickLateness.Observe(max(0, d.readClock()-d.tickTime-2*tickInterval))
		d.updateRequiredWorkers(d.readClock() - d.tickTime)
		d.tickTime = d.readClock()
		d.updateCount = 0
		d.assessProvers()
		d.nearestDistance = d.findNearestDistance()
		d.endAdoptions()
		d.assessJobs()
		d.updatePacer()
		d.updateDemands()
		d.pollProvers()
		if d.ticks%copyTicks == 0 {
			d.sendCopies()
		}
		d.publishStatus(d.assessCongestion())
		return true
	})
	return d
}

// SetConfig sets the provers and the proof policy. Jobs that the new policy would refuse start again.
func (d *Dispatcher) SetConfig(config *wire.Config) {
	d.postChange(func() {
		d.config, d.configTime = config, d.readClock()
		d.replaceProvers()
		for _, job := range slices.Clone(d.jobs) {
			if !d.isAllowed(job.record) {
				d.removeJob(job)
			}
		}
		d.pollProvers()
	})
}

// isAllowed reports whether the proof policy accepts the job's size.
func (d *Dispatcher) isAllowed(record *wire.ProofJobRecord) bool {
	return record.GetIterations() >= d.config.GetProofIterations() && len(record.GetHeaderHashes()) <= getMaxRunBlocks(d.config)
}

// Enqueue requests a proof of sealed, which was opened at openTime. A shard's blocks must be enqueued in order.
func (d *Dispatcher) Enqueue(sealed *state.SealedBlock, openTime time.Time) {
	queued := &queuedBlock{
		header: sealed.Header, hash: sealed.Header.Hash(), openTime: openTime, sealTime: d.options.Loop.Now(),
		encoded: &wire.ProofJobBlock{Header: sealed.Header.AppendEncoding(nil), Body: sealed.EncodedBody, Witness: sealed.Witness},
	}
	d.newestBlocks.Store(sealed.Header.Shard, append(slices.Clip(d.listUnassignedBlocks(sealed.Header.Shard)), queued))
	d.postChange(func() {
		d.recentBlockCount++
		d.addBlock(queued)
	})
}

// CancelShard forgets the shard's blocks, which can never be ordered, and stops their jobs.
func (d *Dispatcher) CancelShard(shard block.ShardID) { d.forgetShard(shard, true) }

// ReleaseShard forgets the shard's blocks, and leaves their jobs running for its next leader.
func (d *Dispatcher) ReleaseShard(shard block.ShardID) { d.forgetShard(shard, false) }

func (d *Dispatcher) forgetShard(shard block.ShardID, cancelsJobs bool) {
	d.newestBlocks.Delete(shard)
	d.postChange(func() {
		for _, job := range d.listJobs(shard) {
			if !cancelsJobs {
				job.attempts = nil
			}
			d.removeJob(job)
		}
		d.blocks = slices.DeleteFunc(d.blocks, func(queued *queuedBlock) bool { return queued.header.Shard == shard })
		d.adoptions = slices.DeleteFunc(d.adoptions, func(a *adoption) bool { return a.shard == shard })
	})
}

// HandleMessage implements wire.Handler.
func (d *Dispatcher) HandleMessage(from wire.Peer, message proto.Message) bool {
	var handle func(*remoteProver)
	switch message := message.(type) {
	case *wire.ProverReport:
		d.postFromProver(from, func(sender *remoteProver) {
			// Most reports only carry progress. Packing the runs for each would cost the square of the jobs in flight.
			isAnswer := message.GetEchoMicros() != 0 && (len(sender.demand) > 0 || !sender.isReachable())
			if changesDemand := d.handleReport(sender, message); changesDemand || isAnswer {
				d.updateDemands()
			}
		})
		return true
	case *wire.ProofResult:
		handle = func(sender *remoteProver) { d.handleResult(sender, message) }
	case *wire.ProofAdoptionReply:
		handle = func(sender *remoteProver) { d.handleAdoptionReply(sender, message) }
	case *wire.ProofJobCopies:
		if from.Role == wire.RoleNode {
			d.options.Loop.Post(func() { d.handleCopies(message) })
		}
		return true
	case *wire.PeerExited:
		handle = func(sender *remoteProver) { sender.contact = contactNone }
	case *wire.WorkerOffer:
		handle = d.handleOffer
	default:
		return false
	}
	d.postFromProver(from, func(sender *remoteProver) {
		handle(sender)
		d.updateDemands()
	})
	return true
}

// postFromProver runs handle on the loop, unless from is no prover of the config.
func (d *Dispatcher) postFromProver(from wire.Peer, handle func(sender *remoteProver)) {
	if from.Role != wire.RoleProver {
		return
	}
	d.options.Loop.Post(func() {
		if sender := d.proversByName[from.Name]; sender != nil {
			handle(sender)
		}
	})
}

// postChange runs change on the loop and then tells the provers of any new demand.
func (d *Dispatcher) postChange(change func()) {
	d.options.Loop.Post(func() {
		change()
		d.updateDemands()
	})
}
