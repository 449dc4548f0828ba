package faults

import (
	"context"

	"github.com/pollard-pay/pollard/test/harness"
)

// recordOrderCases injects no fault: a request can overtake an earlier one without any.
func recordOrderCases(c *testCluster) {
	ctx, cancel := context.WithTimeout(c.t.Context(), *waitTimeout)
	defer cancel()
	harness.RequireNoError(c.t, c.workload.RecordOrderCases(ctx))
}
