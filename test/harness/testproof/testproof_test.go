package testproof

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

func TestProofTakesTheProofTimeOnlyWithTheVariable(t *testing.T) {
	for value, expected := range map[string]time.Duration{"1": proof.MinProofTime, "": 0} {
		t.Setenv(SleepVariable, value)
		iterations, err := CountIterations(proof.MinProofTime, 50, proof.Calibrate)
		if err != nil {
			t.Fatal(err)
		}
		// The clock of synctest advances only during a sleep.
		synctest.Test(t, func(t *testing.T) {
			prover, hashes, start := Prover{proof.NewProver(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}, []block.Hash{{1}}, time.Now()
			first, second := prover.Begin(hashes, iterations), prover.Begin(hashes, iterations)
			for first.Step() < 0.5 {
			}
			if err := second.Resume(first.GetProgress()); err != nil {
				t.Fatal(err)
			}
			for second.Step() < 1 {
			}
			claim, err := proof.NewVerifier().Verify(hashes, second.Finish(0))
			if err != nil || claim.Iterations != iterations || time.Since(start) != expected {
				t.Errorf("with %s=%q, the proof slept %s and has %d iterations (error: %v), expected %s and %d",
					SleepVariable, value, time.Since(start), claim.Iterations, err, expected, iterations)
			}
		})
	}
}
