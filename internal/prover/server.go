package prover

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/proof"
	"github.com/pollard-pay/pollard/internal/wire"
)

// ServerOptions configure a Server.
type ServerOptions struct {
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

// Server proves the jobs that nodes send. It keeps no ledger state and queues no blocks.
type Server struct {
	options ServerOptions
	metrics serverMetrics
	// jobs has one element per busy worker.
	jobs  []*runningJob
	queue demandQueue
	// speed is the moving average of one worker's iterations per second, or 0 before the first sample.
	speed     float64
	isTicking bool
}

// NewServer returns a server that is ready for HandleMessage.
func NewServer(options ServerOptions) *Server {
	options.Workers = cmp.Or(options.Workers, runtime.NumCPU())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Server{options: options, metrics: newServerMetrics(options.Metrics, options.Workers)}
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
		handle = func() {
			if job := s.findJob(from.Name, message.GetJobId()); job != nil {
				job.isStopped.Store(true)
			}
		}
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
	if demand.GetDeclinesOffer() {
		s.queue.releaseOffer(node)
	}
	s.queue.setDemand(node, demand.GetAgeMicros(), s.options.Loop.Now())
	s.offerWorkers()
	s.options.Network.Send(node, s.buildReport(node))
}

func (s *Server) handleJob(node string, request *wire.ProofJob) {
	s.queue.releaseOffer(node)
	if s.findJob(node, request.GetId()) == nil {
		// A job whose offer has expired may take a worker that is reserved for another. Otherwise no job
		// would ever start on a network where every transfer outlasts offerTimeout.
		if len(s.jobs) >= s.options.Workers {
			s.metrics.rejections.Inc()
			s.sendResult(node, &wire.ProofResult{JobId: request.GetId(), Outcome: &wire.ProofResult_Busy{Busy: true}})
			return
		}
		if err := s.startJob(node, request); err != nil {
			s.refuseJob(node, request.GetId(), err)
			return
		}
	}
	s.options.Network.Send(node, s.buildReport(node))
}

func (s *Server) findJob(node string, id uint64) *runningJob {
	if index := slices.IndexFunc(s.jobs, func(job *runningJob) bool { return job.id == id && job.node == node }); index >= 0 {
		return s.jobs[index]
	}
	return nil
}

func (s *Server) countFreeWorkers() int {
	return max(s.options.Workers-len(s.jobs)-s.queue.countOffers(), 0)
}

func (s *Server) offerWorkers() {
	for range s.countFreeWorkers() {
		node, exists := s.queue.addOffer(s.options.Loop.Now())
		if !exists {
			return
		}
		s.options.Network.Send(node, &wire.WorkerOffer{})
	}
}

func (s *Server) refuseJob(node string, id uint64, err error) {
	s.options.Logger.Error("refused to prove an invalid block", "node", node, "error", err)
	s.metrics.refusals.Inc()
	s.sendResult(node, &wire.ProofResult{JobId: id, Outcome: &wire.ProofResult_Refusal{Refusal: err.Error()}})
}

func (s *Server) sendResult(node string, result *wire.ProofResult) {
	s.offerWorkers()
	result.Report = s.buildReport(node)
	s.options.Network.Send(node, result)
}

// buildReport returns the report for node and records that node's jobs as reported.
func (s *Server) buildReport(node string) *wire.ProverReport {
	report := &wire.ProverReport{
		PublicKey: s.options.Prover.PublicKey(), IterationsPerSecond: uint64(s.speed),
		WorkerCount: uint32(s.options.Workers), FreeWorkerCount: uint32(s.countFreeWorkers()),
	}
	for _, job := range s.jobs {
		if job.node == node && !job.isStopped.Load() {
			job.unreportedTicks = 0
			report.Jobs = append(report.Jobs, &wire.ProofProgress{JobId: job.id, Fraction: job.getProgress()})
		}
	}
	return report
}

// scheduleTick keeps a timer running while there are jobs or demands.
func (s *Server) scheduleTick() {
	if s.isTicking || len(s.jobs) == 0 && len(s.queue) == 0 {
		return
	}
	s.isTicking = true
	s.options.Loop.AfterFunc(tickInterval, func() {
		s.isTicking = false
		s.queue.removeExpired(s.options.Loop.Now())
		s.offerWorkers()
		for _, job := range s.jobs {
			s.sampleSpeed(job)
			job.unreportedTicks++
		}
		for _, job := range s.jobs {
			if job.unreportedTicks >= job.reportTicks {
				s.options.Network.Send(job.node, s.buildReport(job.node))
			}
		}
		s.scheduleTick()
	})
}
