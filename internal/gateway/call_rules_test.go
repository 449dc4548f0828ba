package gateway

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

func TestWriteToACancelledCallCountsAsCanceled(t *testing.T) {
	g := newFixtureWithoutServer(t, new(fakeNode)).gateway
	p := g.policies[pollardv1connect.LedgerServiceWatchTransfersProcedure]
	_ = g.recordFailure(p, new(admission.Call), fmt.Errorf("write message: %w", callserver.ErrCanceled), 0, false)
	if count := testutil.ToFloat64(g.metrics.errors.WithLabelValues(p.method, "canceled")); count != 1 {
		t.Errorf("%v calls count as canceled, expected 1", count)
	}
}
