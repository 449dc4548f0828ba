package main

import "math"

// overflowBound replaces the last bucket's infinite bound, which JSON cannot hold.
const overflowBound = math.MaxFloat64

type bucket struct{ UpperSeconds, CumulativeCount float64 }

// histogram has ascending buckets.
type histogram []bucket

// add returns h plus factor times other. h is nil, or has the bounds of other.
func (h histogram) add(other histogram, factor float64) histogram {
	sum := make(histogram, len(other))
	copy(sum, h)
	for index, addend := range other {
		sum[index] = bucket{addend.UpperSeconds, sum[index].CumulativeCount + factor*addend.CumulativeCount}
	}
	return sum
}

func (h histogram) getCount() float64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].CumulativeCount
}

// getQuantile interpolates within a bucket. It returns infinity for a quantile above the last finite bound. h must not be empty.
func (h histogram) getQuantile(quantile float64) float64 {
	rank, previous := quantile*h.getCount(), bucket{}
	for _, current := range h {
		if current.CumulativeCount >= rank && current.UpperSeconds != overflowBound {
			fraction := (rank - previous.CumulativeCount) / (current.CumulativeCount - previous.CumulativeCount)
			return previous.UpperSeconds + fraction*(current.UpperSeconds-previous.UpperSeconds)
		}
		previous = current
	}
	return math.Inf(1)
}
