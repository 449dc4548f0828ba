package wallet

import (
	"context"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// From 16 shards on, the workload of historycheck has its largest set of accounts, which one split cannot fund.
func TestHistoryWorkloadPassesOnSixteenShards(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	cluster := harness.Start(t, harness.Options{Shards: 16})
	config, err := history.LoadConfig(cluster.GetClientConfigPath())
	harness.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	workload, err := history.Start(ctx, config, 1)
	harness.RequireNoError(t, err)
	record, err := workload.Finish(ctx)
	harness.RequireNoError(t, err)
	if verdict := history.Check(record); len(verdict.Violations) > 0 {
		t.Error(verdict)
	}
}
