// Package latency defines the buckets that all latency histograms share, so that their quantiles can be compared.
package latency

// preferredNumbers is the R20 series of ISO 3, in hundredths. It divides a decade into steps of about 12%.
var preferredNumbers = []int{100, 112, 125, 140, 160, 180, 200, 224, 250, 280, 315, 355, 400, 450, 500, 560, 630, 710, 800, 900}

// The bounds are in microseconds. From firstFineBound to lastFineBound, where a payment's latency lies, buckets are half as wide.
const (
	firstBound     = 100
	firstFineBound = 100_000
	lastFineBound  = 10_000_000
	lastBound      = 40_000_000
)

// ListBuckets returns upper bounds in seconds from 0.1 ms to 40 s. They are about 12% apart from 0.1 to 10 s, and otherwise 26%.
func ListBuckets() (bounds []float64) {
	for decade := firstBound; decade <= lastBound; decade *= 10 {
		for index, hundredths := range preferredNumbers {
			bound := decade / 100 * hundredths
			if bound <= lastBound && (index%2 == 0 || firstFineBound <= bound && bound <= lastFineBound) {
				bounds = append(bounds, float64(bound)/1e6)
			}
		}
	}
	return bounds
}
