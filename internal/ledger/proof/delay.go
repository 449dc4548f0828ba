package proof

import (
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// This file is Wesolowski's verifiable delay function in the group (Z/N)* / {1, -1}. For an input x and
// T iterations, the output is y = x^(2^T). The challenge l is a prime derived from x, T and y, and the
// certificate is c = x^floor(2^T / l). The verifier checks that c^l * x^(2^T mod l) = y.

const (
	elementBytes   = 128
	challengeBytes = 16
	headBytes      = 8 + 2*elementBytes
	// stepIterations makes one step last about 2 ms, which bounds the delay of a cancellation.
	stepIterations = 2048
	// rsa1024 is the unfactored number RSA-1024 of the RSA Factoring Challenge.
	rsa1024 = "135066410865995223349603216278805969938881475605667027524485143851526510604859533833940287150571909441798" +
		"207282164471551373680419703964191743046496589274256239341020864383202110372958725762358509643110564073501" +
		"508187510676594629205563685529475213500852879416377328533906109750544334999811150056977236890927563"
)

var (
	modulus, _  = new(big.Int).SetString(rsa1024, 10)
	halfModulus = new(big.Int).Rsh(modulus, 1)
	one         = big.NewInt(1)
	two         = big.NewInt(2)
	fermatBases = []*big.Int{two, big.NewInt(3)}
)

// element is the smaller of v and N-v, in big-endian order.
type element [elementBytes]byte

func newElement(value *big.Int) (encoded element) {
	if value.Cmp(halfModulus) > 0 {
		value = new(big.Int).Sub(modulus, value)
	}
	value.FillBytes(encoded[:])
	return encoded
}

// delaySeed determines the input. It must commit to the iteration count.
type delaySeed [sha256.Size]byte

type delayResult struct {
	output, certificate element
	// challengeNonce spares the verifier the search for a prime.
	challengeNonce uint64
}

func (s delaySeed) deriveInput() *big.Int {
	// One byte less than the modulus needs no reduction.
	return new(big.Int).SetBytes(sha3.SumSHAKE256(s[:], elementBytes-1))
}

// deriveChallenge returns the challenge for the result's output and nonce, or nil if it is composite. The
// candidate is a hash, so a prover cannot choose a pseudoprime, and two fixed Fermat bases suffice.
func (s delaySeed) deriveChallenge(result *delayResult) *big.Int {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(append(s[:], result.output[:]...), result.challengeNonce))
	digest[0] |= 0x80
	digest[challengeBytes-1] |= 1
	candidate := new(big.Int).SetBytes(digest[:challengeBytes])
	for _, base := range fermatBases {
		if new(big.Int).Exp(base, candidate, candidate).Cmp(base) != 0 {
			return nil
		}
	}
	return candidate
}

func verifyDelay(seed delaySeed, iterations uint64, result *delayResult) error {
	certificate := new(big.Int).SetBytes(result.certificate[:])
	if certificate.Sign() == 0 || certificate.Cmp(halfModulus) > 0 {
		return errors.New("certificate is not a group element")
	}
	challenge := seed.deriveChallenge(result)
	if challenge == nil {
		return fmt.Errorf("challenge nonce %d does not give a prime", result.challengeNonce)
	}
	product := new(big.Int).Exp(seed.deriveInput(), computePowerOfTwo(iterations, challenge), modulus)
	multiplyByPower(product, certificate, challenge)
	if newElement(product) != result.output {
		return fmt.Errorf("output is not the result of %d iterations", iterations)
	}
	return nil
}

func computePowerOfTwo(exponent uint64, divisor *big.Int) *big.Int {
	return new(big.Int).Exp(two, new(big.Int).SetUint64(exponent), divisor)
}

func multiplyByPower(product, base, exponent *big.Int) {
	product.Mod(product.Mul(product, new(big.Int).Exp(base, exponent, modulus)), modulus)
}

// delayEvaluation computes a delayResult in two phases of equal cost. The first squares the input, one
// segment of stepIterations per step. The second divides 2^T by the challenge, from the last segment to
// the first, and raises each segment's start value to that segment's bits of the quotient.
type delayEvaluation struct {
	seed       delaySeed
	iterations uint64
	stepCount  uint64
	// log holds the start value of each squared segment: x^(2^(i*stepIterations)) at offset i*elementBytes.
	log []byte
	// value is the partial output in the first phase and the partial certificate in the second.
	value                *big.Int
	challenge, remainder *big.Int
	result               delayResult
}

func newDelayEvaluation(seed delaySeed, iterations uint64) *delayEvaluation {
	return &delayEvaluation{seed: seed, iterations: iterations, value: seed.deriveInput()}
}

// Step implements Evaluation.
func (e *delayEvaluation) Step() float64 {
	segmentCount := e.countSegments()
	if e.stepCount < segmentCount {
		e.squareSegment(e.stepCount)
	} else {
		e.certifySegment(2*segmentCount - 1 - e.stepCount)
	}
	e.stepCount++
	if e.stepCount == segmentCount {
		e.findChallenge()
	}
	return e.getFraction()
}

func (e *delayEvaluation) countSegments() uint64 {
	return (e.iterations + stepIterations - 1) / stepIterations
}

func (e *delayEvaluation) getFraction() float64 {
	return float64(e.stepCount) / float64(2*e.countSegments())
}

// GetProgress implements Evaluation. The head is the step count, the output, which is zero in the first phase, and the value.
func (e *delayEvaluation) GetProgress() Progress {
	head := append(binary.LittleEndian.AppendUint64(make([]byte, 0, headBytes), e.stepCount), e.result.output[:]...)
	return Progress{Fraction: e.getFraction(), Log: slices.Clip(e.log), Head: appendValue(head, e.value)}
}

// Resume implements Evaluation.
func (e *delayEvaluation) Resume(progress Progress) error {
	if len(progress.Head) != headBytes {
		return fmt.Errorf("head has %d bytes, expected %d", len(progress.Head), headBytes)
	}
	stepCount, segmentCount := binary.LittleEndian.Uint64(progress.Head), e.countSegments()
	if stepCount > 2*segmentCount || uint64(len(progress.Log)) != min(stepCount, segmentCount)*elementBytes {
		return fmt.Errorf("log has %d bytes, which does not match step %d of %d", len(progress.Log), stepCount, 2*segmentCount)
	}
	output, value := progress.Head[8:][:elementBytes], new(big.Int).SetBytes(progress.Head[8+elementBytes:])
	e.stepCount, e.log = stepCount, slices.Clone(progress.Log)
	if stepCount >= segmentCount {
		e.value = new(big.Int).SetBytes(output)
		e.findChallenge()
		certifiedIterations := e.iterations - min((2*segmentCount-stepCount)*stepIterations, e.iterations)
		e.remainder, e.result.certificate = computePowerOfTwo(certifiedIterations, e.challenge), newElement(value)
	}
	e.value = value
	return nil
}

func appendValue(buffer []byte, value *big.Int) []byte {
	var encoded [elementBytes]byte
	return append(buffer, value.FillBytes(encoded[:])...)
}

func (e *delayEvaluation) countIterations(segment uint64) uint {
	return uint(min(stepIterations, e.iterations-segment*stepIterations))
}

func (e *delayEvaluation) squareSegment(segment uint64) {
	e.log = appendValue(e.log, e.value)
	e.value = new(big.Int).Exp(e.value, new(big.Int).Lsh(one, e.countIterations(segment)), modulus)
}

func (e *delayEvaluation) findChallenge() {
	e.result.output = newElement(e.value)
	for e.challenge == nil {
		e.result.challengeNonce++
		e.challenge = e.seed.deriveChallenge(&e.result)
	}
	e.value, e.remainder = big.NewInt(1), big.NewInt(1)
}

func (e *delayEvaluation) certifySegment(segment uint64) {
	dividend := new(big.Int).Lsh(e.remainder, e.countIterations(segment))
	quotient, _ := new(big.Int).QuoRem(dividend, e.challenge, e.remainder)
	multiplyByPower(e.value, new(big.Int).SetBytes(e.log[segment*elementBytes:][:elementBytes]), quotient)
	e.result.certificate = newElement(e.value)
}
