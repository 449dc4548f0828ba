package loadgen

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the largest value that a histogram distinguishes.
const maxLatency = time.Hour

// histogram holds durations with three significant digits. The zero value is empty.
type histogram struct{ microseconds *hdrhistogram.Histogram }

func (h *histogram) getValues() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxLatency.Microseconds(), 3)
	}
	return h.microseconds
}

func (h *histogram) record(latency time.Duration) {
	_ = h.getValues().RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
}

func (h *histogram) merge(other *histogram) {
	if other.microseconds != nil {
		h.getValues().Merge(other.microseconds)
	}
}

func (h *histogram) getCount() int64 { return h.getValues().TotalCount() }

// getPercentile returns milliseconds, or 0 for an empty histogram.
func (h *histogram) getPercentile(percentile float64) float64 {
	return float64(h.getValues().ValueAtPercentile(percentile)) / 1000
}

// MarshalText returns HdrHistogram's compressed encoding.
func (h histogram) MarshalText() ([]byte, error) {
	if h.microseconds == nil {
		return nil, nil
	}
	return h.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText is the inverse of MarshalText.
func (h *histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.microseconds, err = hdrhistogram.Decode(text)
	}
	return err
}

// histogramParts are encoded histograms that together form one, such as those of several generators.
type histogramParts []string

func (p histogramParts) decode() (sum histogram, err error) {
	for _, encoded := range p {
		var part histogram
		if err := part.UnmarshalText([]byte(encoded)); err != nil {
			return histogram{}, err
		}
		sum.merge(&part)
	}
	return sum, nil
}
