package prover

import (
	"bytes"
	"cmp"
	"fmt"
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

const (
	pollInterval = 50 * time.Millisecond
	// silencePolls without an answer mark a prover as unreachable, or a job as lost.
	silencePolls = 8
)

// DispatcherOptions configure a Dispatcher.
type DispatcherOptions struct {
	Name     string
	Loop     eventloop.Loop
	Network  wire.Network
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	OnResult func(Result)
}

// Result is a verified proof of consecutive blocks, or their refusal.
type Result struct {
	Shard       block.ShardID
	Epoch       block.Epoch
	FirstNumber block.Number
	BlockCount  int
	Proof       []byte
	Duration    time.Duration
	Refusal     error
}

// Status is a node's view of the provers.
type Status struct {
	ReachableProvers int
	Provers          []ProverStatus
}

// ProverStatus describes one prover.
type ProverStatus struct {
	Name                 string
	Reachable, Slow      bool
	Workers, BusyWorkers int
}

// Dispatcher gets one node's blocks proven. Its methods are safe for concurrent use.
type Dispatcher struct {
	options DispatcherOptions
	status  atomic.Pointer[Status]
	config  *wire.Config
	provers map[string]*remoteProver
	// queue has the blocks that are in no job, oldest first.
	queue     []*ledger.SealedBlock
	jobs      []*job
	pollCount int
}

type remoteProver struct {
	load      *wire.ProverLoad
	replyPoll int
}

type job struct {
	blocks    []*ledger.SealedBlock
	attempts  []*attempt
	refusedBy []string
}

type attempt struct {
	id                       uint64
	prover                   *wire.ProverConfig
	startPoll, confirmedPoll int
}

// NewDispatcher returns a running dispatcher.
func NewDispatcher(options DispatcherOptions) *Dispatcher {
	d := &Dispatcher{options: options, provers: make(map[string]*remoteProver)}
	d.status.Store(new(Status))
	eventloop.Repeat(options.Loop, pollInterval, d.pollProvers)
	return d
}

// SetConfig sets the provers and the proof's cost.
func (d *Dispatcher) SetConfig(config *wire.Config) {
	d.options.Loop.Post(func() { d.config = config })
}

// Status returns the state at the last poll.
func (d *Dispatcher) Status() Status { return *d.status.Load() }

// Enqueue adds a shard's next block.
func (d *Dispatcher) Enqueue(sealed *ledger.SealedBlock) {
	d.options.Loop.Post(func() {
		d.queue = append(d.queue, sealed)
		d.assignJobs()
	})
}

// CancelShard forgets the shard's blocks.
func (d *Dispatcher) CancelShard(shard block.ShardID) {
	d.options.Loop.Post(func() {
		d.queue = slices.DeleteFunc(d.queue, func(sealed *ledger.SealedBlock) bool { return sealed.Header.Shard == shard })
		d.jobs = slices.DeleteFunc(d.jobs, func(current *job) bool { return current.blocks[0].Header.Shard == shard })
	})
}

// HandleMessage implements wire.Handler.
func (d *Dispatcher) HandleMessage(from wire.Peer, message proto.Message) bool {
	if from.Role != wire.RoleProver {
		return false
	}
	switch message := message.(type) {
	case *wire.ProverLoad:
		d.options.Loop.Post(func() {
			d.provers[from.Name] = &remoteProver{load: message, replyPoll: d.pollCount}
			for _, current := range d.listAttempts(from.Name) {
				if slices.Contains(message.GetJobIds(), current.id) {
					current.confirmedPoll = d.pollCount
				}
			}
		})
	case *wire.ProofJobResult:
		d.options.Loop.Post(func() { d.handleResult(message) })
	default:
		return false
	}
	return true
}

func (d *Dispatcher) listAttempts(name string) []*attempt {
	var attempts []*attempt
	for _, current := range d.jobs {
		for _, candidate := range current.attempts {
			if candidate.prover.GetName() == name {
				attempts = append(attempts, candidate)
			}
		}
	}
	return attempts
}

func (d *Dispatcher) describeProver(config *wire.ProverConfig) ProverStatus {
	status := ProverStatus{Name: config.GetName()}
	if remote := d.provers[status.Name]; remote != nil && !config.GetRevoked() {
		status.Reachable, status.Workers = d.pollCount-remote.replyPoll < silencePolls, int(remote.load.GetWorkerCount())
		status.BusyWorkers = int(remote.load.GetOtherJobCount()) + len(d.listAttempts(status.Name))
	}
	return status
}

func (d *Dispatcher) pollProvers() bool {
	d.pollCount++
	for _, current := range d.jobs {
		current.attempts = slices.DeleteFunc(current.attempts, func(lost *attempt) bool { return d.pollCount-lost.confirmedPoll > silencePolls })
	}
	status := new(Status)
	for _, config := range d.config.GetProvers() {
		poll := new(wire.ProverPoll)
		for _, current := range d.listAttempts(config.GetName()) {
			poll.JobIds = append(poll.JobIds, current.id)
		}
		d.options.Network.Send(config.GetName(), poll)
		described := d.describeProver(config)
		if status.Provers = append(status.Provers, described); described.Reachable {
			status.ReachableProvers++
		}
	}
	d.status.Store(status)
	d.assignJobs()
	return true
}

func (j *job) allowsProver(config *wire.ProverConfig) bool {
	servesShard := len(config.GetShards()) == 0 || slices.Contains(config.GetShards(), uint32(j.blocks[0].Header.Shard))
	return servesShard && !config.GetRevoked() && !slices.Contains(j.refusedBy, config.GetName())
}

// chooseProver returns the prover that seems to have the most free workers, or nil.
func (d *Dispatcher) chooseProver(current *job) *wire.ProverConfig {
	var best *wire.ProverConfig
	provers, mostFree, start := d.config.GetProvers(), 0, int(d.options.Loop.Random()>>33)
	for offset := range provers {
		config := provers[(start+offset)%len(provers)]
		status := d.describeProver(config)
		hasJob := slices.ContainsFunc(current.attempts, func(other *attempt) bool { return other.prover.GetName() == status.Name })
		if free := status.Workers - status.BusyWorkers; status.Reachable && free > mostFree && !hasJob && current.allowsProver(config) {
			best, mostFree = config, free
		}
	}
	return best
}

func (d *Dispatcher) assignJobs() {
	slowPolls := 2*int(d.config.GetProofTimeMicros())/int(pollInterval.Microseconds()) + silencePolls
	for _, current := range d.jobs {
		if len(current.attempts) == 0 || len(current.attempts) == 1 && d.pollCount-current.attempts[0].startPoll > slowPolls {
			if target := d.chooseProver(current); target != nil {
				d.pushJob(current, target)
			}
		}
	}
	blocked := make(map[block.ShardID]bool)
	for index := 0; index < len(d.queue); index++ {
		if shard := d.queue[index].Header.Shard; !blocked[shard] {
			target := d.chooseProver(&job{blocks: d.queue[index : index+1]})
			if blocked[shard] = target == nil; target != nil {
				d.pushJob(d.createJob(shard), target)
				index--
			}
		}
	}
}

// createJob takes as many of the shard's queued blocks as one proof holds.
func (d *Dispatcher) createJob(shard block.ShardID) *job {
	created, weight := new(job), 0
	limit := cmp.Or(int(d.config.GetMaxBlocksPerProof()), block.MaxRunBlocks)
	d.queue = slices.DeleteFunc(d.queue, func(sealed *ledger.SealedBlock) bool {
		if sealed.Header.Shard != shard {
			return false
		}
		if weight += sealed.Header.Weight; weight > block.MaxWeight || len(created.blocks) == limit {
			return false
		}
		created.blocks = append(created.blocks, sealed)
		return true
	})
	d.jobs = append(d.jobs, created)
	return created
}

func (d *Dispatcher) pushJob(current *job, target *wire.ProverConfig) {
	request := &wire.ProofJob{Id: d.options.Loop.Random(), Iterations: d.config.GetProofIterations()}
	for _, sealed := range current.blocks {
		request.Blocks = append(request.Blocks, &wire.ProofJobBlock{Header: sealed.Header.AppendEncoding(nil), Body: sealed.EncodedBody, Witness: sealed.Witness})
	}
	current.attempts = append(current.attempts, &attempt{id: request.GetId(), prover: target, startPoll: d.pollCount, confirmedPoll: d.pollCount})
	d.options.Network.SendBulk(target.GetName(), request)
}

func (d *Dispatcher) handleResult(message *wire.ProofJobResult) {
	defer d.assignJobs()
	for jobIndex, current := range d.jobs {
		index := slices.IndexFunc(current.attempts, func(candidate *attempt) bool { return candidate.id == message.GetId() })
		if index < 0 {
			continue
		}
		finished, first := current.attempts[index], &current.blocks[0].Header
		current.attempts = slices.Delete(current.attempts, index, index+1)
		result := Result{
			Shard: first.Shard, Epoch: first.Epoch, FirstNumber: first.Number, BlockCount: len(current.blocks),
			Proof: message.GetProof(), Duration: time.Duration(d.pollCount-finished.startPoll) * pollInterval,
		}
		if message.GetRefusal() != "" {
			current.refusedBy = append(current.refusedBy, finished.prover.GetName())
			if len(current.refusedBy) < 2 && slices.ContainsFunc(d.config.GetProvers(), current.allowsProver) {
				return
			}
			result.Refusal = fmt.Errorf("provers %v refused block %d: %s", current.refusedBy, first.Number, message.GetRefusal())
		} else if !current.isProvenBy(message.GetProof(), finished.prover) {
			return
		}
		d.jobs = slices.Delete(d.jobs, jobIndex, jobIndex+1)
		d.options.OnResult(result)
		return
	}
}

func (j *job) isProvenBy(encoded []byte, config *wire.ProverConfig) bool {
	hashes := make([]block.Hash, len(j.blocks))
	for index, sealed := range j.blocks {
		hashes[index] = sealed.Header.Hash()
	}
	claim, err := proof.NewVerifier().Verify(hashes, encoded)
	return err == nil && bytes.Equal(claim.PublicKey[:], config.GetPublicKey())
}
