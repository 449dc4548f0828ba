package latency

import "testing"

func TestBucketsAreNarrowAndReach30Seconds(t *testing.T) {
	bounds := ListBuckets()
	if first, last := bounds[0], bounds[len(bounds)-1]; first > 0.000125 || last < 30 {
		t.Errorf("bounds span %g to %g s, expected at least 0.000125 to 30", first, last)
	}
	for index, upper := range bounds[1:] {
		lower, maxRatio := bounds[index], 1.3
		if lower >= 0.1 && upper <= 10 {
			maxRatio = 1.15
		}
		if upper <= lower || upper > maxRatio*lower {
			t.Errorf("bound %g s follows %g s, expected a ratio above 1 and at most %g", upper, lower, maxRatio)
		}
	}
}
