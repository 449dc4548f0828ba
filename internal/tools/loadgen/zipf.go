package loadgen

import (
	"math"
	"math/rand/v2"
)

// exactZipfRanks is the number of ranks for which sampling corrects the continuous approximation.
// Beyond it the approximation's relative error is below 0.01% for exponents up to 2.
const exactZipfRanks = 64

// zipf samples rank k of 1..count with a probability proportional to k^-exponent, by rejection-inversion.
// math/rand's sampler needs an exponent above 1, which excludes the customary 0.99.
type zipf struct {
	count     uint64
	exponent  float64
	low, span float64
	// Rank k+1 is rejected if the drawn area is below thresholds[k].
	thresholds [exactZipfRanks]float64
}

func newZipf(count uint64, exponent float64) *zipf {
	z := &zipf{count: count, exponent: exponent}
	for index := range z.thresholds {
		rank := float64(index + 1)
		z.thresholds[index] = z.integrate(rank+0.5) - math.Pow(rank, -exponent)
	}
	z.low = z.thresholds[0]
	z.span = z.integrate(float64(count)+0.5) - z.low
	return z
}

// integrate returns the integral of x^-exponent from 1 to x.
func (z *zipf) integrate(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

// drawIndex returns a rank less one.
func (z *zipf) drawIndex(random *rand.Rand) uint64 {
	if z.exponent == 0 {
		return random.Uint64N(z.count)
	}
	for {
		area := z.low + z.span*random.Float64()
		logarithm := area
		if z.exponent != 1 {
			logarithm = math.Log1p(area*(1-z.exponent)) / (1 - z.exponent)
		}
		index := min(uint64(max(math.Exp(logarithm)-0.5, 0)), z.count-1)
		if index >= exactZipfRanks || area >= z.thresholds[index] {
			return index
		}
	}
}
