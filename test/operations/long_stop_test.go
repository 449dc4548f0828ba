package operations

import (
	"regexp"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

// The fixture's cluster stopped more than an hour ago, so its ledger time resumes from its last block.
func TestStatusNamesThePendingStepAfterALongStop(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	cluster := harness.Open(t, openReleaseFixture(t).directory)
	status, err := cluster.NewClient(t).GetStatus(t.Context())
	harness.RequireNoError(t, err)
	ledgerTime := status.GetLedgerTime().AsTime()
	if gap := ledgerTime.Sub(status.GetOrderedAt().AsTime()); gap < 0 || gap > time.Hour {
		t.Errorf("the ledger time is %v after the last block, expected less than an hour", gap)
	}
	waitForStatus(t, cluster, func(status *pollardv1.GetStatusResponse) bool {
		return slices.ContainsFunc(status.GetProblems(), regexp.MustCompile(`^the orderers' clocks are .* ledger time`).MatchString)
	})
	// Later blocks will have times before this one, whatever the command's own clock shows.
	cluster.RunCommand(t, "export", "--until", ledgerTime.Add(30*time.Minute).Format(time.RFC3339)).RequireFailure(t, "has not passed")
}
