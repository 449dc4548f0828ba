package proof

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testHashes = []block.Hash{{1}, {2}}

	calibrateOnce = sync.OnceValues(func() (uint64, error) { return Calibrate(MinProofTime) })
)

func TestModulusIsCompositeWithoutSmallFactors(t *testing.T) {
	factor := new(big.Int).GCD(nil, nil, modulus, new(big.Int).MulRange(2, 20000))
	if len(rsa1024) != 309 || modulus.BitLen() != 1024 || modulus.ProbablyPrime(4) || factor.Cmp(one) != 0 {
		t.Fatalf("modulus has %d digits, %d bits and the small factor %s", len(rsa1024), modulus.BitLen(), factor)
	}
}

func TestOutputEqualsRepeatedSquaring(t *testing.T) {
	for _, iterations := range []uint64{1, 127, 129, stepIterations - 1, stepIterations, stepIterations + 1, 3*stepIterations + 77} {
		encoded := Prove(testKey, testHashes, iterations)
		claim, err := NewVerifier().Verify(testHashes, encoded)
		if err != nil || claim.Iterations != iterations || !claim.PublicKey.Equal(testKey.Public()) {
			t.Fatalf("%d iterations: claim %v, error %v", iterations, claim, err)
		}
		decoded, _ := decodeProof(encoded)
		expected := decoded.computeSeed().deriveInput()
		for range iterations {
			expected.Mod(expected.Mul(expected, expected), modulus)
		}
		if decoded.output != newElement(expected) {
			t.Errorf("%d iterations: output differs from repeated squaring", iterations)
		}
	}
}

func TestVerifyRefusesChangedProofOrHeaders(t *testing.T) {
	encoded := Prove(testKey, testHashes, 300)
	for index := range encoded {
		changed := bytes.Clone(encoded)
		changed[index] ^= 1 << (index % 8)
		for _, candidate := range [][]byte{changed, encoded[:index]} {
			if _, err := NewVerifier().Verify(testHashes, candidate); err == nil {
				t.Fatalf("proof changed or truncated at byte %d verifies", index)
			}
		}
	}
	for _, hashes := range [][]block.Hash{nil, {{2}}, {{2}, {1}}, {{1}, {2}, {3}}} {
		if _, err := NewVerifier().Verify(hashes, encoded); err == nil {
			t.Errorf("proof verifies for headers %v", hashes)
		}
	}
}

func TestProofCoversEachPrefix(t *testing.T) {
	if claim, err := NewVerifier().Verify(testHashes[:1], Prove(testKey, testHashes, 300)); err != nil || claim.BlockCount != len(testHashes) {
		t.Errorf("claim is %+v and error is %v, expected a proof of %d blocks", claim, err, len(testHashes))
	}
}

func TestProofOfFormat1Verifies(t *testing.T) {
	encoded, err := os.ReadFile("testdata/format-1.proof")
	if err != nil {
		t.Fatal(err)
	}
	if claim, err := NewVerifier().Verify(testHashes, encoded); err != nil || encoded[0] != 1 || !claim.PublicKey.Equal(testKey.Public()) {
		t.Errorf("format %d: claim is %+v and error is %v", encoded[0], claim, err)
	}
}

func completeEvaluation(evaluation Evaluation) (stepCount int) {
	for ; evaluation.GetProgress().Fraction < 1; stepCount++ {
		evaluation.Step()
	}
	return stepCount
}

func TestAnotherProverResumesAfterEveryStep(t *testing.T) {
	const iterations, totalSteps = 2*stepIterations + 77, 6
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	first := NewProver(testKey).Begin(testHashes, iterations)
	states := []Progress{first.GetProgress()}
	for range totalSteps {
		first.Step()
		states = append(states, first.GetProgress())
	}
	for firstSteps, progress := range states {
		second := NewProver(otherKey).Begin(testHashes, iterations)
		if err := second.Resume(progress); err != nil {
			t.Fatal(err)
		}
		if secondSteps := completeEvaluation(second); firstSteps+secondSteps != totalSteps {
			t.Errorf("%d steps follow %d, expected %d in total", secondSteps, firstSteps, totalSteps)
		}
		if !bytes.Equal(second.Finish(0), Prove(otherKey, testHashes, iterations)) {
			t.Errorf("the proof that resumed after %d steps differs from an uninterrupted one", firstSteps)
		}
	}
}

func TestWrongProgressGivesNoValidProof(t *testing.T) {
	const iterations = 3 * stepIterations
	for name, change := range map[string]func(*Progress){
		"skipped step": func(p *Progress) { p.Head[0]++ },
		"excess steps": func(p *Progress) { p.Head[7]++ },
		"short head":   func(p *Progress) { p.Head = p.Head[1:] },
		"short log":    func(p *Progress) { p.Log = p.Log[elementBytes:] },
		"changed log":  func(p *Progress) { p.Log[50]++ },
		"zero values":  func(p *Progress) { clear(p.Head[8:]) },
		"large values": func(p *Progress) { copy(p.Head[8:], bytes.Repeat([]byte{0xff}, headBytes)) },
	} {
		first, second := NewProver(testKey).Begin(testHashes, iterations), NewProver(testKey).Begin(testHashes, iterations)
		for range 4 {
			first.Step()
		}
		progress := first.GetProgress()
		change(&progress)
		resumeErr := second.Resume(progress)
		completeEvaluation(second)
		if _, err := NewVerifier().Verify(testHashes, second.Finish(0)); (err == nil) != (resumeErr != nil) {
			t.Errorf("%s: Resume returned %v and Verify %v, expected exactly one error", name, resumeErr, err)
		}
	}
}

func TestKeyHolderCannotSkipTheWork(t *testing.T) {
	for name, change := range map[string]func(*signedProof){
		"more iterations": func(p *signedProof) { p.Iterations++ },
		"other headers":   func(p *signedProof) { p.HeaderHashes[0][5]++ },
		"other nonce":     func(p *signedProof) { p.challengeNonce++ },
		"zero elements":   func(p *signedProof) { p.output, p.certificate = element{}, element{} },
		"other output":    func(p *signedProof) { p.output[100]++ },
		"negated certificate": func(p *signedProof) {
			new(big.Int).Sub(modulus, new(big.Int).SetBytes(p.certificate[:])).FillBytes(p.certificate[:])
		},
	} {
		forged, _ := decodeProof(Prove(testKey, testHashes, 300))
		change(forged)
		for forged.computeSeed().deriveChallenge(&forged.delayResult) == nil {
			forged.challengeNonce++
		}
		if _, err := NewVerifier().Verify(forged.HeaderHashes, encodeProof(testKey, &forged.Description, &forged.delayResult)); err == nil {
			t.Errorf("%s: proof verifies", name)
		}
	}
}

func TestLargestProofFitsAndRecordsDuration(t *testing.T) {
	hashes := make([]block.Hash, block.MaxRunBlocks)
	evaluation := NewProver(testKey).Begin(hashes, 1)
	for evaluation.Step() < 1 {
	}
	encoded := evaluation.Finish(time.Second)
	description, err := Describe(encoded)
	if err != nil || description.Duration != time.Second || !slices.Equal(description.HeaderHashes, hashes) || len(encoded) > block.MaxProofBytes {
		t.Fatalf("proof has %d bytes and duration %s, error %v", len(encoded), description.Duration, err)
	}
}

func TestCalibrationUsesFastestSample(t *testing.T) {
	samples := slices.Repeat([]calibrationSample{{probeTime: 80 * time.Microsecond, stepTime: 2 * time.Millisecond}}, 50)
	samples[7].probeTime = 40 * time.Microsecond
	samples[8].stepTime, samples[9].probeTime = time.Second, time.Second
	if stepTime := estimateIdleStepTime(samples); stepTime != time.Millisecond {
		t.Errorf("step time is %s, expected 1ms", stepTime)
	}
}

func TestCalibrationRepeatsIfEveryProbeWasDisturbed(t *testing.T) {
	for _, test := range []struct {
		fastest, median time.Duration
		expected        bool
	}{{500, 505, true}, {500, 690, true}, {630, 690, false}} {
		samples := []calibrationSample{{probeTime: time.Second}, {probeTime: test.fastest}, {probeTime: test.median}}
		if hasUndisturbedProbe(samples) != test.expected {
			t.Errorf("fastest probe %s, median %s: expected %t", test.fastest, test.median, test.expected)
		}
	}
}

func TestCalibrateReturnsAValidCount(t *testing.T) {
	if iterations, err := calibrateOnce(); err != nil || iterations <= 1 || iterations > MaxIterations {
		t.Errorf("the count is %d with error %v, expected 2 to %d", iterations, err, MaxIterations)
	}
}

func TestCalibrateRefusesProofTimeOutOfRange(t *testing.T) {
	for _, proofTime := range []time.Duration{-1, 0, MinProofTime - 1, MaxProofTime + 1} {
		if _, err := Calibrate(proofTime); err == nil {
			t.Errorf("proof time %s is accepted", proofTime)
		}
	}
}

func FuzzVerify(f *testing.F) {
	valid := Prove(testKey, testHashes, 300)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := NewVerifier().Verify(testHashes, encoded); (err == nil) != bytes.Equal(encoded, valid) {
			t.Fatalf("error is %v for proof %x", err, encoded)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	encoded := Prove(testKey, testHashes, 100_000)
	for b.Loop() {
		if _, err := NewVerifier().Verify(testHashes, encoded); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkCalibratedProof should report about MinProofTime per operation.
func BenchmarkCalibratedProof(b *testing.B) {
	iterations, _ := Calibrate(MinProofTime)
	for b.Loop() {
		Prove(testKey, testHashes, iterations)
	}
	b.ReportMetric(float64(iterations), "iterations")
}

// BenchmarkConcurrentProofs runs one proof per thread, so -cpu 1,8,32 shows how busy cores slow each other.
func BenchmarkConcurrentProofs(b *testing.B) {
	iterations, _ := calibrateOnce()
	threadCount := runtime.GOMAXPROCS(0)
	var threads sync.WaitGroup
	var totalMicros atomic.Int64
	b.ResetTimer()
	for range threadCount {
		threads.Go(func() {
			start := time.Now()
			for range b.N {
				Prove(testKey, testHashes, iterations)
			}
			totalMicros.Add(time.Since(start).Microseconds())
		})
	}
	threads.Wait()
	proofMillis := float64(totalMicros.Load()) / float64(1000*threadCount*b.N)
	b.ReportMetric(proofMillis, "ms/proof")
	b.ReportMetric(float64(1000*threadCount)/proofMillis, "proofs/s")
}
