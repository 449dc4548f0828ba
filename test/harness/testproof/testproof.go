// Package testproof sets the work of proofs in the binaries that package harness builds. No source file of the product
// imports it: the harness adds the import with a build overlay, so a released binary does not contain it.
package testproof

import (
	"os"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

const (
	// SleepVariable names an environment variable. If it is not empty, a new chain gets sleeping proofs: valid proofs of few
	// iterations, for which a prover sleeps the proof time. The iteration count tells the provers, so the chain keeps the choice.
	SleepVariable = "POLLARD_TEST_SLEEPING_PROOFS"

	// sleepPerIteration is about 500 times the computation of one iteration.
	sleepPerIteration = 500 * time.Microsecond
	// MaxSleepingIterations is the count of the longest sleeping proof, and far below that of the shortest computed one.
	MaxSleepingIterations = uint64(proof.MaxProofTime / sleepPerIteration)
	// maxStepSleep bounds the interval between two progress updates.
	maxStepSleep = 5 * time.Millisecond
)

// CountIterations replaces calibrate with a count that is independent of the machine and its load. A proofTime out of range
// still reaches calibrate's check.
func CountIterations(proofTime time.Duration, iterationsPerMillisecond uint64, calibrate func(time.Duration) (uint64, error)) (uint64, error) {
	switch {
	case proofTime < proof.MinProofTime || proofTime > proof.MaxProofTime:
		return calibrate(proofTime)
	case os.Getenv(SleepVariable) != "":
		return uint64(proofTime / sleepPerIteration), nil
	}
	return uint64(proofTime.Milliseconds()) * iterationsPerMillisecond, nil
}

// Prover sleeps during proofs of at most MaxSleepingIterations, and leaves all others unchanged.
type Prover struct{ proof.Prover }

// Begin implements proof.Prover.
func (p Prover) Begin(headerHashes []block.Hash, iterations uint64) proof.Evaluation {
	evaluation := p.Prover.Begin(headerHashes, iterations)
	if iterations > MaxSleepingIterations {
		return evaluation
	}
	return &sleepingEvaluation{Evaluation: evaluation, proofTime: time.Duration(iterations) * sleepPerIteration}
}

// sleepingEvaluation computes the whole proof in its last step.
type sleepingEvaluation struct {
	proof.Evaluation
	proofTime time.Duration
	// Invariant: sleptTime <= proofTime.
	sleptTime time.Duration
}

func (e *sleepingEvaluation) Step() float64 {
	start := time.Now()
	time.Sleep(min(maxStepSleep, e.proofTime-e.sleptTime))
	e.sleptTime = min(e.sleptTime+time.Since(start), e.proofTime)
	if e.sleptTime == e.proofTime {
		for e.Evaluation.Step() < 1 {
		}
	}
	return e.getFraction()
}

func (e *sleepingEvaluation) getFraction() float64 {
	return float64(e.sleptTime) / float64(e.proofTime)
}

func (e *sleepingEvaluation) GetProgress() proof.Progress {
	progress := e.Evaluation.GetProgress()
	progress.Fraction = e.getFraction()
	return progress
}

func (e *sleepingEvaluation) Resume(progress proof.Progress) error {
	if err := e.Evaluation.Resume(progress); err != nil {
		return err
	}
	e.sleptTime = time.Duration(progress.Fraction * float64(e.proofTime))
	return nil
}
