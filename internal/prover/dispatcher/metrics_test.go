package dispatcher

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

// On busy machines, the median proof takes almost twice the configured time.
func TestProofHistogramCoversSlowProofs(t *testing.T) {
	registry, duration := prometheus.NewRegistry(), 2*proof.MaxProofTime
	newDispatcherMetrics(registry).proofSeconds.Observe(duration.Seconds())
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == "pollard_dispatcher_proof_seconds" {
			buckets := family.GetMetric()[0].GetHistogram().GetBucket()
			if last := buckets[len(buckets)-1]; last.GetCumulativeCount() == 0 {
				t.Errorf("a proof of %s is above the last bucket, which ends at %.1f s", duration, last.GetUpperBound())
			}
			return
		}
	}
	t.Error("pollard_dispatcher_proof_seconds is not registered")
}
