package simulation

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/worker"
)

// iterationTime is the simulated time of one iteration of the delay function. Proofs are real, but have so
// few iterations that they cost almost no CPU.
const iterationTime = 20 * time.Millisecond

func setProofTime(config *wire.Config, proofTime time.Duration) {
	config.ProofIterations, config.ProofTimeMicros = uint64(proofTime/iterationTime), uint64(proofTime.Microseconds())
}

func (s *simulation) startProver(m *machine, endpoint *simulator.Endpoint) {
	loop := m.process.NewLoop("prover")
	m.prover = worker.NewServer(worker.Options{
		Name: m.name, Loop: loop, Network: endpoint, ChainID: s.chainID, Workers: s.workerCount,
		Prover: steppedProver{proof.NewProver(deriveProverKey(m.name))}, Logger: s.logger.With("process", m.name),
		RunStep: func(work, done func()) {
			delay := s.DrawDuration(iterationTime*8/10, iterationTime*12/10)
			if m.isSlow {
				delay *= 10
			}
			loop.AfterFunc(delay+m.stepDelay, func() {
				work()
				done()
			})
		},
	})
	endpoint.Handler = m.prover.HandleMessage
}

// steppedProver takes one step for each iteration.
type steppedProver struct{ proof.Prover }

type steppedEvaluation struct {
	proof.Evaluation
	stepCount, iterations uint64
}

func (p steppedProver) Begin(headerHashes []block.Hash, iterations uint64) proof.Evaluation {
	return &steppedEvaluation{Evaluation: p.Prover.Begin(headerHashes, iterations), iterations: iterations}
}

// GetProgress implements proof.Evaluation. The real evaluation runs in the last step, and can be repeated in no simulated time.
func (e *steppedEvaluation) GetProgress() proof.Progress {
	return proof.Progress{Fraction: float64(e.stepCount) / float64(e.iterations), Log: make([]byte, e.stepCount)}
}

func (e *steppedEvaluation) Resume(progress proof.Progress) error {
	e.stepCount = min(uint64(len(progress.Log)), e.iterations-1)
	return nil
}

func (e *steppedEvaluation) Step() float64 {
	e.stepCount++
	if e.stepCount < e.iterations {
		return float64(e.stepCount) / float64(e.iterations)
	}
	for {
		if fraction := e.Evaluation.Step(); fraction == 1 {
			return fraction
		}
	}
}

// cachingVerifier lets the five orderers share one verification of each proof.
type cachingVerifier struct {
	proof.Verifier
	claims map[string]proof.Claim
}

func newCachingVerifier() *cachingVerifier {
	return &cachingVerifier{proof.NewVerifier(), map[string]proof.Claim{}}
}

func (v *cachingVerifier) Verify(headerHashes []block.Hash, encoded []byte) (proof.Claim, error) {
	key := fmt.Sprint(headerHashes) + string(encoded)
	if claim, isCached := v.claims[key]; isCached {
		return claim, nil
	}
	claim, err := v.Verifier.Verify(headerHashes, encoded)
	if err == nil {
		v.claims[key] = claim
	}
	return claim, err
}
