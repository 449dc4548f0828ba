// Package prover has the prover's server and a node's dispatcher, which pushes jobs to the least loaded prover.
package prover

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/proof"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// jobLease ends a job that its node no longer lists.
	jobLease = time.Second
	// maxQueuedJobs limits the jobs that wait for a worker.
	maxQueuedJobs = 256
)

// ServerOptions configure a Server.
type ServerOptions struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	ChainID block.Hash
	Prover  proof.Prover
	Workers int
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// RunStep runs one step of the delay function. The default is Loop.Go.
	RunStep func(work, done func())
}

// Server proves the jobs that nodes push to it, in the order of their arrival.
type Server struct {
	options ServerOptions
	// The first Workers jobs run.
	jobs       []*serverJob
	proofCount prometheus.Counter
}

type serverJob struct {
	node      string
	request   *wire.ProofJob
	renewedAt time.Time
	isRunning bool
}

// NewServer returns a running server.
func NewServer(options ServerOptions) *Server {
	if options.RunStep == nil {
		options.RunStep = options.Loop.Go
	}
	return &Server{options: options, proofCount: promauto.With(options.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "pollard_prover_proofs_total", Help: "Completed proofs.",
	})}
}

// HandleMessage implements wire.Handler.
func (s *Server) HandleMessage(from wire.Peer, message proto.Message) bool {
	if from.Role != wire.RoleNode {
		return false
	}
	switch message := message.(type) {
	case *wire.ProverPoll:
		s.options.Loop.Post(func() { s.handlePoll(from.Name, message) })
	case *wire.ProofJob:
		s.options.Loop.Post(func() {
			if len(s.jobs) < s.options.Workers+maxQueuedJobs {
				s.jobs = append(s.jobs, &serverJob{node: from.Name, request: message, renewedAt: s.options.Loop.Now()})
				s.startJobs()
			}
		})
	default:
		return false
	}
	return true
}

func (s *Server) handlePoll(node string, poll *wire.ProverPoll) {
	load := &wire.ProverLoad{WorkerCount: uint32(s.options.Workers)}
	for _, job := range s.jobs {
		if job.node == node && slices.Contains(poll.GetJobIds(), job.request.GetId()) {
			job.renewedAt, load.JobIds = s.options.Loop.Now(), append(load.JobIds, job.request.GetId())
		} else if job.node != node {
			load.OtherJobCount++
		}
	}
	s.options.Network.Send(node, load)
}

func (s *Server) startJobs() {
	for _, job := range s.jobs[:min(len(s.jobs), s.options.Workers)] {
		if job.isRunning {
			continue
		}
		job.isRunning = true
		var hashes []block.Hash
		var err error
		startTime := s.options.Loop.Now()
		s.options.Loop.Go(func() { hashes, err = s.verifyBlocks(job.request) }, func() {
			if err != nil {
				s.finishJob(job, &wire.ProofJobResult{Id: job.request.GetId(), Refusal: err.Error()})
			} else {
				s.runStep(job, s.options.Prover.Begin(hashes, job.request.GetIterations()), startTime)
			}
		})
	}
}

func (s *Server) verifyBlocks(request *wire.ProofJob) ([]block.Hash, error) {
	var hashes []block.Hash
	weight := 0
	for _, encoded := range request.GetBlocks() {
		var header block.Header
		reader := codec.NewReader(encoded.GetHeader())
		header.Decode(reader)
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("decode header: %w", err)
		}
		if weight += header.Weight; weight > block.MaxWeight || header.ChainID != s.options.ChainID {
			return nil, fmt.Errorf("weight %d is above %d, or chain %s is foreign", weight, block.MaxWeight, header.ChainID)
		}
		if err := ledger.VerifyBlock(&header, encoded.GetBody(), encoded.GetWitness()); err != nil {
			return nil, err
		}
		hashes = append(hashes, header.Hash())
	}
	if len(hashes) == 0 || len(hashes) > block.MaxRunBlocks {
		return nil, fmt.Errorf("block count is %d, expected 1 to %d", len(hashes), block.MaxRunBlocks)
	}
	return hashes, nil
}

func (s *Server) runStep(job *serverJob, evaluation proof.Evaluation, startTime time.Time) {
	var progress float64
	s.options.RunStep(func() { progress = evaluation.Step() }, func() {
		switch now := s.options.Loop.Now(); {
		case progress >= 1:
			s.proofCount.Inc()
			s.finishJob(job, &wire.ProofJobResult{Id: job.request.GetId(), Proof: evaluation.Finish(now.Sub(startTime))})
		case now.Sub(job.renewedAt) > jobLease:
			s.finishJob(job, nil)
		default:
			s.runStep(job, evaluation, startTime)
		}
	})
}

func (s *Server) finishJob(job *serverJob, result *wire.ProofJobResult) {
	if result != nil {
		s.options.Network.Send(job.node, result)
	}
	s.jobs = slices.DeleteFunc(s.jobs, func(other *serverJob) bool { return other == job })
	s.startJobs()
}
