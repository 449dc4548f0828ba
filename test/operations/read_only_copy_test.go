package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestReadOnlyCopyKeepsTLSAndStaysAtItsHeight(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	original := harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000, Provers: 1, Arguments: []string{"--tls"}})
	ledger := original.NewClient(t)
	waitForLedgerTime := func(after time.Time) time.Time {
		return waitForStatus(t, original, func(status *pollardv1.GetStatusResponse) bool { return status.GetLedgerTime().AsTime().After(after) }).GetLedgerTime().AsTime()
	}
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 3, Amount: 1})
	closedTime := waitForLedgerTime(time.Time{})
	waitForLedgerTime(closedTime.Add(time.Second))
	expiry := closedTime.Add(15 * time.Second)
	height := harness.RequireFinal(t, ledger, client.NewHold(1, 3, 500, expiry)).Height
	harness.RequireFinal(t, ledger, client.Transfer{From: 1, To: 3, Amount: 1})
	original.RunCommand(t, "cluster", "seal").RequireSuccess(t)
	original.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	sealedTime := waitForLedgerTime(time.Time{})
	original.RunCommand(t, "totals", "--until", sealedTime.Add(time.Second).Format(time.RFC3339Nano)).RequireFailure(t, "after the last block")
	original.Stop(t)

	readOnlyCopy := restoreCluster(t, location, "--read-only", fmt.Sprint("--height=", height))
	if endpoint := readOnlyCopy.ClientConfig.Endpoints[0]; !strings.HasPrefix(endpoint, "https://") {
		t.Errorf("the copy has the endpoint %s, expected TLS", endpoint)
	}
	status := waitForStatus(t, readOnlyCopy, func(status *pollardv1.GetStatusResponse) bool {
		return status.GetLedgerTime().AsTime().After(expiry.Add(3 * time.Second))
	})
	accounts, err := readOnlyCopy.NewClient(t).GetAccounts(t.Context(), 1)
	harness.RequireNoError(t, err)
	if status.GetHeight() != height || accounts[0].Held != 500 {
		t.Errorf("after the hold's expiry the copy has %+v at height %d, expected 500 held at height %d", accounts, status.GetHeight(), height)
	}
	readOnlyCopy.RunCommand(t, "status").RequireSuccess(t)
	readOnlyCopy.RunCommand(t, "totals", "--until", closedTime.Format(time.RFC3339Nano)).RequireSuccess(t)
	readOnlyCopy.RunCommand(t, "totals", "--until", expiry.Format(time.RFC3339Nano)).RequireFailure(t, "after the last block")
}
