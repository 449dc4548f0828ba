package worker

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// Options configure a Server.
type Options struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	ChainID block.Hash
	Prover  proof.Prover
	// Workers is the number of concurrent proofs. The default is the number of cores.
	Workers int
	// RunStep, if set, runs each step of an evaluation and then done on Loop, so that a simulation can let
	// time pass in between. By default all steps of a job run in one Loop.Go.
	RunStep func(work, done func())
	// BindWorker, if set, moves the calling goroutine, which ends with its job, to the worker's own core. A kernel
	// may otherwise leave two workers on one core while another is idle. See journal/prover-throughput.md.
	BindWorker func(workerIndex int)
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

// Server proves the jobs that nodes send. It keeps no ledger state.
type Server struct {
	// jitters has the value of each node's last demand, which extends its leases.
	jitters map[string]time.Duration
	options Options
	metrics serverMetrics
	// jobs has one element per busy worker, and then at most as many that wait for a worker.
	jobs  []*runningJob
	queue demandQueue
	// endedJobs has the proofs, and the intermediate values of stopped orphans.
	endedJobs prover.RecordStore
	// speed is the moving average of one worker's iterations per second, or 0 before the first sample.
	speed float64
	// sampleIterations is the progress in the last sample of any job, and so at least one step.
	sampleIterations float64
	// iterations is the size of the last job.
	iterations uint64
	// progressTime is the time of the last sample of any job, or else the end of the last idle period.
	progressTime time.Time
	// transferTime is the moving average of the time, beyond a round trip, that a node takes to seal, hash and send a job.
	transferTime time.Duration
	// drain is nil until Drain.
	drain     *drain
	isTicking bool
}

// NewServer returns a server that is ready for HandleMessage.
func NewServer(options Options) *Server {
	options.Workers = cmp.Or(options.Workers, runtime.NumCPU())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Server{jitters: map[string]time.Duration{}, options: options, metrics: newServerMetrics(options.Metrics, options.Workers)}
}

// HandleMessage implements wire.Handler.
func (s *Server) HandleMessage(from wire.Peer, message proto.Message) bool {
	var handle func()
	switch message := message.(type) {
	case *wire.ProofJob:
		handle = func() { s.handleJob(from.Name, message) }
	case *wire.WorkerDemand:
		handle = func() { s.handleDemand(from.Name, message) }
	case *wire.ProofCancellation:
		handle = func() { s.handleCancellation(from.Name, message.GetJobId()) }
	case *wire.ProofAdoption:
		handle = func() { s.handleAdoption(from.Name, message) }
	default:
		return false
	}
	if from.Role == wire.RoleNode {
		s.options.Loop.Post(func() {
			handle()
			s.scheduleTick()
		})
	}
	return true
}

func (s *Server) handleDemand(node string, demand *wire.WorkerDemand) {
	if s.drain != nil {
		s.drain.recordDemand(demand, s.options.Loop.Now())
	}
	if demand.GetDeclinesOffer() {
		s.queue.releaseOffer(node)
	}
	s.queue.setDemand(node, demand, s.options.Loop.Now())
	s.jitters[node] = decodeLinkDelay(demand.GetJitterMicros())
	for _, subscription := range demand.GetSubscriptions() {
		s.handleSubscription(node, subscription)
	}
	s.offerWorkers()
	report := s.buildReport(node)
	report.EchoMicros = demand.GetSendMicros()
	s.options.Network.Send(node, report)
}

func (s *Server) handleJob(node string, request *wire.ProofJob) {
	s.recordDelivery(node, s.options.Loop.Now())
	wasOffered := s.queue.releaseOffer(node)
	if job := s.findJob(request.GetId()); job != nil {
		s.renewLease(job, node)
		s.offerWorkers()
	} else {
		// A job whose offer has expired is queued too, or takes a worker that is reserved for another. Otherwise no job
		// would ever start on a network where every transfer outlasts prover.OfferTimeout. A job with an offer is never
		// rejected: it would cross its link again, and the schedule limits the offers.
		if len(s.jobs) >= 2*s.options.Workers && !wasOffered {
			s.metrics.rejections.Inc()
			s.sendResult(node, &wire.ProofResult{JobId: request.GetId(), Outcome: &wire.ProofResult_Busy{Busy: true}})
			return
		}
		if err := s.addJob(node, request); err != nil {
			s.offerWorkers()
			s.sendResult(node, s.recordRefusal(request.GetId(), err))
			return
		}
	}
	s.options.Network.Send(node, s.buildReport(node))
}

// findJob ignores a stopped job, which only waits for the end of its step.
func (s *Server) findJob(id uint64) *runningJob {
	if index := slices.IndexFunc(s.jobs, func(job *runningJob) bool { return job.record.GetId() == id && !job.isStopped.Load() }); index >= 0 {
		return s.jobs[index]
	}
	return nil
}

func (s *Server) countFreeWorkers() int {
	return max(s.options.Workers-len(s.jobs)-s.queue.countOffers(), 0)
}

func (s *Server) recordRefusal(jobID uint64, err error) *wire.ProofResult {
	s.options.Logger.Error("refused to prove an invalid block", "error", err)
	s.metrics.refusals.Inc()
	return &wire.ProofResult{JobId: jobID, Outcome: &wire.ProofResult_Refusal{Refusal: err.Error()}}
}

// sendResult sends a copy of result with the report for node.
func (s *Server) sendResult(node string, result *wire.ProofResult) {
	s.options.Network.Send(node, &wire.ProofResult{JobId: result.GetJobId(), Outcome: result.GetOutcome(), Report: s.buildReport(node)})
}

// buildReport returns the report for node and records that node's jobs as reported.
func (s *Server) buildReport(node string) *wire.ProverReport {
	now := s.options.Loop.Now()
	report := &wire.ProverReport{
		PublicKey: s.options.Prover.PublicKey(), IterationsPerSecond: s.getSpeed(now), IsStopping: s.drain != nil,
		WorkerCount: uint32(s.options.Workers), FreeWorkerCount: uint32(s.countFreeWorkers()),
	}
	for _, job := range s.jobs {
		if receiver := job.findSubscriber(node); receiver != nil && receiver.hasLease(now) && !job.isStopped.Load() {
			update := job.buildProgress(receiver.sentLogBytes, now)
			receiver.unreportedTicks, receiver.sentLogBytes = 0, int(update.GetLogOffset())+len(update.GetLog())
			report.Jobs = append(report.Jobs, update)
		}
	}
	return report
}

// scheduleTick keeps a timer running while there are jobs or demands, or the server drains.
func (s *Server) scheduleTick() {
	if s.isTicking || len(s.jobs) == 0 && len(s.queue) == 0 && s.drain == nil {
		return
	}
	s.isTicking = true
	s.options.Loop.AfterFunc(prover.TickInterval, func() {
		s.isTicking = false
		s.queue.removeExpired(s.options.Loop.Now())
		s.startQueuedJobs()
		s.offerWorkers()
		s.stopOrphanedJobs()
		s.reportProgress()
		s.maybeFinishDrain()
		s.scheduleTick()
	})
}

// reportProgress sends each node one report if any of its jobs is due.
func (s *Server) reportProgress() {
	for _, job := range s.jobs {
		s.sampleSpeed(job)
		for _, receiver := range job.subscribers {
			receiver.unreportedTicks++
		}
	}
	now := s.options.Loop.Now()
	for _, job := range s.jobs {
		for _, receiver := range job.subscribers {
			if receiver.unreportedTicks >= job.reportTicks && receiver.hasLease(now) && !job.isStopped.Load() {
				s.options.Network.Send(receiver.node, s.buildReport(receiver.node))
			}
		}
	}
}
