package prover

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/proof"
	"github.com/pollard-pay/pollard/internal/wire"
)

// DispatcherOptions configure a Dispatcher.
type DispatcherOptions struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	// Verifier defaults to proof.NewVerifier.
	Verifier proof.Verifier
	// OnResult runs on Loop. Every block that is enqueued and not cancelled is in exactly one result. A
	// shard's results may come in any order.
	OnResult func(Result)
	// SealOpenBlock, if set, runs on Loop when provers are short and a worker is reserved for the shard's newest
	// blocks. A block that is enqueued before done is called, on any loop, joins their proof if it fits.
	SealOpenBlock func(shard block.ShardID, done func())
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Result is the verified proof of consecutive blocks, or their refusal.
type Result struct {
	Shard       block.ShardID
	Epoch       block.Epoch
	FirstNumber block.Number
	BlockCount  int
	Proof       []byte
	// Duration is the proof time that the prover measured.
	Duration time.Duration
	// Refusal is set once two distinct provers, or all reachable ones, have found the blocks invalid.
	Refusal error
}

// Dispatcher obtains the proofs for all shards that one node leads.
type Dispatcher struct {
	options DispatcherOptions
	metrics dispatcherMetrics
	status  atomic.Pointer[Status]

	config  *wire.Config
	provers []*remoteProver
	// poolSlowdown is the median prover's proof time over the configured one, at least 1.
	poolSlowdown float64
	// blocks are in the order of Enqueue. Each shard's backlog cap limits them.
	blocks             []*queuedBlock
	jobs               []*job
	lastJobID          uint64
	ticks              int
	serviceRate        serviceRate
	congestedUntilTick int
	// updateCount counts the demand corrections of this tick.
	updateCount int
}

// NewDispatcher returns a running dispatcher, which holds blocks until SetConfig names the provers.
func NewDispatcher(options DispatcherOptions) *Dispatcher {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Verifier == nil {
		options.Verifier = proof.NewVerifier()
	}
	// The random first ID keeps the jobs of a restarted node apart from its earlier ones.
	d := &Dispatcher{options: options, metrics: newDispatcherMetrics(options.Metrics), poolSlowdown: 1, lastJobID: options.Loop.Random()}
	d.status.Store(&Status{Slowdown: 1})
	eventloop.Repeat(options.Loop, tickInterval, func() bool {
		d.ticks++
		d.updateCount = 0
		d.assessProvers()
		d.assessJobs()
		d.updateDemands()
		d.pollProvers()
		d.publishStatus(d.assessCongestion())
		return true
	})
	return d
}

// SetConfig sets the provers and the proof policy. Jobs that the new policy would refuse start again.
func (d *Dispatcher) SetConfig(config *wire.Config) {
	d.postChange(func() {
		d.config = config
		d.replaceProvers()
		for _, job := range slices.Clone(d.jobs) {
			if job.iterations < config.GetProofIterations() || len(job.blocks) > getMaxRunBlocks(config) {
				d.removeJob(job)
			}
		}
		d.pollProvers()
	})
}

// Enqueue requests a proof of sealed, which was opened at openTime. A shard's blocks must be enqueued in order.
// Until isAssigned is set, the shard's next block can still join the same proof.
func (d *Dispatcher) Enqueue(sealed *ledger.SealedBlock, openTime time.Time) (isAssigned *atomic.Bool) {
	queued := &queuedBlock{
		header: sealed.Header, hash: sealed.Header.Hash(), openTime: openTime, sealTime: d.options.Loop.Now(), isAssigned: new(atomic.Bool),
		encoded: &wire.ProofJobBlock{Header: sealed.Header.AppendEncoding(nil), Body: sealed.EncodedBody, Witness: sealed.Witness},
	}
	d.postChange(func() { d.blocks = append(d.blocks, queued) })
	return queued.isAssigned
}

// CancelShard forgets the shard's enqueued blocks and stops their jobs.
func (d *Dispatcher) CancelShard(shard block.ShardID) {
	d.postChange(func() {
		d.blocks = slices.DeleteFunc(d.blocks, func(queued *queuedBlock) bool {
			if queued.header.Shard == shard && queued.job != nil {
				d.removeJob(queued.job)
			}
			return queued.header.Shard == shard
		})
	})
}

// HandleMessage implements wire.Handler.
func (d *Dispatcher) HandleMessage(from wire.Peer, message proto.Message) bool {
	var handle func(*remoteProver)
	switch message := message.(type) {
	case *wire.ProverReport:
		handle = func(sender *remoteProver) { d.handleReport(sender, message) }
	case *wire.ProofResult:
		handle = func(sender *remoteProver) { d.handleResult(sender, message) }
	case *wire.PeerExited:
		handle = func(sender *remoteProver) { sender.isReachable = false }
	case *wire.WorkerOffer:
		handle = d.handleOffer
	default:
		return false
	}
	if from.Role == wire.RoleProver {
		d.postChange(func() {
			if sender := d.findProver(from.Name); sender != nil {
				handle(sender)
			}
		})
	}
	return true
}

// postChange runs change on the loop and then tells the provers of any new demand.
func (d *Dispatcher) postChange(change func()) {
	d.options.Loop.Post(func() {
		change()
		d.updateDemands()
	})
}
