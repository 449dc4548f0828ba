package proof

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Prover creates proofs. It is safe for concurrent use.
type Prover interface {
	PublicKey() ed25519.PublicKey
	// Begin prepares a proof and returns at once. iterations must be between 1 and MaxIterations.
	Begin(headerHashes []block.Hash, iterations uint64) Evaluation
}

// Evaluation is one proof in progress. To cancel it, stop calling Step.
type Evaluation interface {
	// Step computes for a few milliseconds and returns the completed fraction. It must not be called
	// again after it has returned 1.
	Step() float64
	// GetProgress returns the state after the last step. Later steps do not modify it.
	GetProgress() Progress
	// Resume, before the first Step, continues from the progress of any prover's evaluation of the same headers and
	// iteration count. After an error the evaluation is unchanged. Wrong values give a proof that does not verify.
	Resume(progress Progress) error
	// Finish signs the completed evaluation and returns the proof, which records elapsed.
	Finish(elapsed time.Duration) []byte
}

// Progress holds the intermediate values of an evaluation. It is the same for every prover.
type Progress struct {
	// Fraction is the last result of Step.
	Fraction float64
	// Log only grows from step to step, so it can be sent in increments.
	Log []byte
	// Head is the rest of the state, which is small.
	Head []byte
}

// NewProver returns a Prover that evaluates the delay function and signs with key.
func NewProver(key ed25519.PrivateKey) Prover { return delayProver{key} }

// Prove computes a whole proof, with a recorded duration of 0.
func Prove(key ed25519.PrivateKey, headerHashes []block.Hash, iterations uint64) []byte {
	evaluation := NewProver(key).Begin(headerHashes, iterations)
	for evaluation.Step() < 1 {
	}
	return evaluation.Finish(0)
}

type delayProver struct{ key ed25519.PrivateKey }

func (p delayProver) PublicKey() ed25519.PublicKey { return p.key.Public().(ed25519.PublicKey) }

func (p delayProver) Begin(headerHashes []block.Hash, iterations uint64) Evaluation {
	if iterations == 0 || iterations > MaxIterations {
		panic(fmt.Sprintf("iterations is %d, expected 1 to %d", iterations, MaxIterations))
	}
	description := Description{Claim: Claim{p.PublicKey(), iterations, len(headerHashes)}, HeaderHashes: headerHashes, version: formatVersion}
	return &signingEvaluation{newDelayEvaluation(description.computeSeed(), iterations), p.key, description}
}

type signingEvaluation struct {
	*delayEvaluation
	key         ed25519.PrivateKey
	description Description
}

func (e *signingEvaluation) Finish(elapsed time.Duration) []byte {
	e.description.Duration = elapsed
	return encodeProof(e.key, &e.description, &e.result)
}
