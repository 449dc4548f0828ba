package dispatcher

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// On busy machines, the median proof takes almost twice the configured time.
func TestKnownBugProofHistogramCoversSlowProofs(t *testing.T) {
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
				err = fmt.Errorf("a proof of %s is above the last bucket, which ends at %.1f s", duration, last.GetUpperBound())
			}
		}
	}
	knownbug.ExpectFailure(t, "above the last bucket", err)
}
